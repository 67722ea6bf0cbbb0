package org.larkspur.accuracy.ranges;

import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;

/** The values that one perturbed run computed in loops and used after them, such as a fit's coefficients. */
public final class LoopResults {

    private final Map<Object, Set<Matrix>> results = new IdentityHashMap<>();
    private long cells;

    public void note(Object instruction, Matrix value) {
        if (results.computeIfAbsent(instruction, _ -> new LinkedHashSet<>()).add(value)) {
            cells += value.values().length;
        }
    }

    /** What this run had in place of a value of the script's own run. A function's loop has a result for each call. */
    Optional<Matrix> counterpart(Object instruction, Matrix own) {
        return results.getOrDefault(instruction, Set.of()).stream()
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
