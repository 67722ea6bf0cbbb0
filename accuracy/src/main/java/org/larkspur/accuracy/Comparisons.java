package org.larkspur.accuracy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.language.Rounding;

/**
 * How near one run's comparisons of two numbers came to going the other way. A perturbed run is one draw, and seldom meets the
 * rare rounding that ends a loop in another iteration. But it shows how far the compared values wander, and so which
 * comparisons were close calls.
 */
final class Comparisons {
    /** Another computation's values may wander this much further than a perturbed run's did. */
    private static final double SAFETY = 3;

    /**
     * Values that have drifted wholly apart are still of the size that their loop has reached. They may be this many
     * times larger or smaller where the perturbed runs have used up all the tolerance, and less in proportion.
     */
    private static final double WIDEST_RATIO = 1e4;

    /** Runs that end within this share of the tolerance, although their values drifted apart, had converged by then. */
    private static final double SETTLED = 0.03;

    /** Values that are this close have not drifted apart. Their loop may be making progress whatever the perturbed runs say. */
    private static final double IN_STEP = 0.01;

    /** Values that have wandered by the same amount all along, within this factor, do so for the rounding of others. */
    private static final double STEADY = 16;

    /** Two runs that have drifted apart can meet again by chance, but hardly so many times running. */
    private static final int TURNS_COMPARED = 3;

    /** A value that is only rounding is zero, or else hardly ever this much smaller than its usual wander. */
    private static final double FAR_BELOW = 0x1p-20;

    /** Of a later close call's ratio. No engine is that far off while the runs have never differed by this share of it. */
    private static final double NOT_YET_PARTED = 0x1p-20;

    private static final int TURNS_AHEAD = 8;
    private static final int CELLS_OF_A_TURN = 5;
    private static final Turn SKIPPED = new Turn(Double.NaN, Double.NaN);

    private record Turn(double left, double right) {
        /** It is not finite unless they have the same sign. */
        double ratio() {
            return Math.log(left / right);
        }

        double difference() {
            return left - right;
        }
    }

    /** For each test, those of each call of {@code lapply}. */
    private final Map<Rounding.Test, Map<Long, List<Turn>>> turns = new HashMap<>();

    private long cells;

    void note(Rounding.Test test, double left, double right) {
        cells += CELLS_OF_A_TURN;
        turnsOf(test).add(new Turn(left, right));
    }

    /** Keeps the place of a turn that tells nothing, so that the runs' later turns stay in step. */
    void skip(Rounding.Test test) {
        cells++;
        turnsOf(test).add(SKIPPED);
    }

    private List<Turn> turnsOf(Rounding.Test test) {
        return turns.computeIfAbsent(test.inAnyCall(), _ -> new LinkedHashMap<>())
                .computeIfAbsent(test.items(), _ -> new ArrayList<>());
    }

    /** Its memory, in doubles. */
    long cells() {
        return cells;
    }

    /**
     * The tests that had a close call, each with how far rounding might have moved it.
     *
     * @param used the share of the tolerance that the perturbed runs' results have used up
     */
    Map<Rounding.Test, RoundingRange> closeCalls(List<Comparisons> perturbed, double used) {
        Map<Rounding.Test, RoundingRange> reaches = new HashMap<>();
        turns.forEach((test, byCall) -> {
            for (Comparisons run : perturbed) {
                List<Turn> own = new ArrayList<>();
                List<Turn> other = new ArrayList<>();
                byCall.forEach((items, ours) -> {
                    List<Turn> theirs = run.turns.getOrDefault(test, Map.of()).getOrDefault(items, List.of());
                    int both = Math.min(ours.size(), theirs.size());
                    own.addAll(ours.subList(0, both));
                    other.addAll(theirs.subList(0, both));
                });
                RoundingRange ratio = ratioReached(own, other, used);
                RoundingRange reach = new RoundingRange(
                        ratio.ratio(), distanceReached(own, other), byCall.size() > 1 ? 0 : ratio.from());
                if (reach.ratio() > 0 || reach.distance() > 0) {
                    reaches.merge(test, reach, RoundingRange::or);
                }
            }
        });
        return reaches;
    }

    /** An inner loop may wander widely in its last call, and not at all in its first. So the ratio applies only once the runs part. */
    private static RoundingRange ratioReached(List<Turn> own, List<Turn> other, double used) {
        double[] wanders = wanders(own, other, Turn::ratio);
        double reached = 0;
        int from = wanders.length;
        for (int turn = 0; turn < wanders.length; turn++) {
            double widest = used > SETTLED ? Math.log(WIDEST_RATIO * used) : wanders[turn] < IN_STEP ? 1 : 0;
            double reach = Math.min(widest, SAFETY * wanders[turn]);
            if (margin(own.get(turn), other.get(turn), Turn::ratio) < reach) {
                reached = Math.max(reached, reach);
                from = Math.min(from, turn);
            }
        }
        int agreed = 0;
        while (agreed < from && wanders[agreed] < NOT_YET_PARTED * reached) {
            agreed++;
        }
        return new RoundingRange(reached, 0, agreed - TURNS_COMPARED);
    }

    /** A loss that no longer falls is such a value. The residual of conjugate gradient is not, since it shrinks. */
    private static double distanceReached(List<Turn> own, List<Turn> other) {
        double[] wanders = wanders(own, other, Turn::difference);
        double[] sorted =
                Arrays.stream(wanders).filter(wander -> wander > 0).sorted().toArray();
        if (sorted.length == 0 || sorted[3 * sorted.length / 4] > STEADY * sorted[sorted.length / 4]) {
            return 0;
        }
        double usual = sorted[3 * sorted.length / 4];
        for (int turn = 0; turn < wanders.length; turn++) {
            boolean stillSo = wanders[turn] == 0 || wanders[turn] * STEADY >= usual;
            if (stillSo
                    && !shrinksAfter(turn, own, other, usual)
                    && margin(own.get(turn), other.get(turn), Turn::difference) < SAFETY * usual) {
                return SAFETY * usual;
            }
        }
        return 0;
    }

    /** Conjugate gradient ends in a few steep steps. Its next residuals show that the usual wander was no floor. */
    private static boolean shrinksAfter(int turn, List<Turn> own, List<Turn> other, double usual) {
        return IntStream.range(turn + 1, Math.min(turn + TURNS_AHEAD, Math.min(own.size(), other.size())))
                .anyMatch(later -> Stream.of(own, other)
                        .mapToDouble(run -> Math.abs(run.get(later).left()))
                        .allMatch(value -> value > 0 && value < FAR_BELOW * usual));
    }

    private static double margin(Turn own, Turn other, ToDoubleFunction<Turn> gap) {
        return Math.min(Math.abs(gap.applyAsDouble(own)), Math.abs(gap.applyAsDouble(other)));
    }

    /** For each turn that both runs took, how far apart their gaps have lately been. */
    private static double[] wanders(List<Turn> own, List<Turn> other, ToDoubleFunction<Turn> gap) {
        double[] wanders = new double[Math.min(own.size(), other.size())];
        for (int turn = 0; turn < wanders.length; turn++) {
            double apart = Math.abs(gap.applyAsDouble(own.get(turn)) - gap.applyAsDouble(other.get(turn)));
            for (int later = turn; later < Math.min(wanders.length, turn + TURNS_COMPARED); later++) {
                wanders[later] = apart > wanders[later] ? apart : wanders[later];
            }
        }
        return wanders;
    }
}
