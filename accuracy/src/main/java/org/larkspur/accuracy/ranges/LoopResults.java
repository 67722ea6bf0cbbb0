package org.larkspur.accuracy.ranges;

import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.language.Rounding;

/** The values that one perturbed run computed in loops and used after them, such as a fit's coefficients. */
public final class LoopResults {

    /** An inner loop has a result in each turn of the outer one. Those of further turns are not kept. */
    private static final long CELLS_OF_AN_INSTRUCTION = 1 << 16;

    private static final long CELLS_OF_AN_ENTRY = 40;

    private final Map<Object, Map<Long, Set<Matrix>>> results = new IdentityHashMap<>();

    private long cells;

    public void note(Rounding.LoopStep step, Matrix value) {
        Map<Long, Set<Matrix>> byTurn = results.computeIfAbsent(step.instruction(), _ -> new HashMap<>());
        long size = CELLS_OF_AN_ENTRY + value.values().length;
        boolean hasRoom = byTurn.size() * size < CELLS_OF_AN_INSTRUCTION;
        if ((hasRoom || !step.isInLoop())
                && byTurn.computeIfAbsent(step.turns(), _ -> new LinkedHashSet<>())
                        .add(value)) {
            cells += size;
        }
    }

    /** What this run had in place of a value of the script's own run. A function's loop has a result for each call. */
    Optional<Matrix> counterpart(Rounding.LoopStep step, Matrix own) {
        return results.getOrDefault(step.instruction(), Map.of()).getOrDefault(step.turns(), Set.of()).stream()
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
