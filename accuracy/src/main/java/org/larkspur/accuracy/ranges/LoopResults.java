package org.larkspur.accuracy.ranges;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;

/** The values that one perturbed run computed in loops and used after them, such as a fit's coefficients. */
public final class LoopResults {
    private static final int MOST_CELLS = 1 << 16;
    private static final int MOST_OF_AN_INSTRUCTION = 64;

    private final Map<Object, List<Matrix>> results = new IdentityHashMap<>();
    private long cells;

    /** If there is no room, the instruction keeps no result at all, since another might be taken for the missing one. */
    public void note(Object instruction, Matrix value) {
        List<Matrix> earlier = results.get(instruction);
        if (earlier != null && (earlier.isEmpty() || earlier.contains(value))) {
            return;
        }
        List<Matrix> kept = results.computeIfAbsent(instruction, _ -> new ArrayList<>());
        if (kept.size() == MOST_OF_AN_INSTRUCTION || cells + value.values().length > MOST_CELLS) {
            kept.clear();
        } else {
            kept.add(value);
            cells += value.values().length;
        }
    }

    /** What this run had in place of a value of the script's own run. A function's loop has a result for each call. */
    Optional<Matrix> counterpart(Object instruction, Matrix own) {
        return results.getOrDefault(instruction, List.of()).stream()
                .filter(value -> value.rows() == own.rows() && value.cols() == own.cols())
                .min(Comparator.comparingDouble(value -> distance(own.values(), value.values())));
    }

    private static double distance(double[] one, double[] other) {
        return IntStream.range(0, one.length)
                .mapToDouble(cell -> Math.abs(one[cell] - other[cell]))
                .filter(Double::isFinite)
                .sum();
    }

    long cells() {
        return cells;
    }
}
