package org.larkspur.coordinator.driver;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.larkspur.language.Rounding;

/**
 * How near one run's comparisons of two numbers came to going the other way. A twin is one draw, and seldom meets the
 * rare rounding that ends a loop in another iteration. But it shows how far the compared values wander, and so which
 * comparisons were close calls.
 */
final class Comparisons {
    /** Another computation's values may wander this much further than a twin's did. */
    private static final double SAFETY = 3;

    /**
     * Values that have drifted wholly apart are still of the size that their loop has reached. They may be this many
     * times larger or smaller where the twins have used up all the tolerance, and less in proportion.
     */
    private static final double WIDEST_RATIO = 1e4;

    /** Two runs that have drifted apart can meet again by chance, but hardly so many times running. */
    private static final int TURNS_COMPARED = 3;

    private static final int MOST_NOTED = 1 << 15;

    private final Map<Rounding.Test, List<Double>> gaps = new HashMap<>();
    private int noted;

    /** The logarithm of their ratio. It is not finite unless they have the same sign. */
    static double gap(double left, double right) {
        return Math.log(left / right);
    }

    void note(Rounding.Test test, double left, double right) {
        if (noted < MOST_NOTED) {
            noted++;
            gaps.computeIfAbsent(test, _ -> new ArrayList<>()).add(gap(left, right));
        }
    }

    /**
     * The tests that had a close call, each with the gap within which rounding might have decided it.
     *
     * @param used the share of the tolerance that the twins' results have used up
     */
    Map<Rounding.Test, Double> closeCalls(List<Comparisons> twins, double used) {
        double widest = Math.log(WIDEST_RATIO * used);
        Map<Rounding.Test, Double> reaches = new HashMap<>();
        gaps.forEach((test, own) -> {
            for (Comparisons twin : twins) {
                List<Double> other = twin.gaps.getOrDefault(test, List.of());
                for (int turn = 0; turn < Math.min(own.size(), other.size()); turn++) {
                    double reach = Math.min(widest, SAFETY * wander(own, other, turn));
                    if (Math.min(Math.abs(own.get(turn)), Math.abs(other.get(turn))) < reach) {
                        reaches.merge(test, reach, Math::max);
                    }
                }
            }
        });
        return reaches;
    }

    private static double wander(List<Double> own, List<Double> other, int last) {
        double widest = 0;
        for (int turn = Math.max(0, last + 1 - TURNS_COMPARED); turn <= last; turn++) {
            double apart = Math.abs(own.get(turn) - other.get(turn));
            widest = apart > widest ? apart : widest;
        }
        return widest;
    }
}
