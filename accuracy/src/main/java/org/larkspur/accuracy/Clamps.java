package org.larkspur.accuracy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.language.Rounding;

/**
 * What one run's central {@code min} and {@code max} cut off in loops. A clamp hides how far its operand has drifted, and the
 * ranges, which a loop cuts back, do not show that either. So all the runs may end beyond the bound by luck.
 */
final class Clamps {
    /** Another engine's operand may be this many times further off than a perturbed run's was. */
    private static final double MARGIN = 8;

    /** The ranges cover a drift of this share of a value. */
    private static final double COVERED = 0x1p-44;

    /** Of two runs that end in different turns, values so near are of a loop that has converged, and can be compared. */
    private static final double SETTLED = 0.01;

    /** For a clamp's first turns. Its last one is always kept. */
    private static final long CELLS_OF_A_CLAMP = 1 << 14;

    private static final long CELLS_OF_A_TURN = 12;

    private record Clamp(Object instruction, long items, BinaryOp function, int cells) {}

    /** The operand that the clamp takes, and the other, in each cell. */
    private record Turn(long number, double[] taken, double[] dropped) {}

    /** If that cell is dropped at a value from {@code low} to {@code high}, it may be {@code furthest} in another engine. */
    private record Reach(int cell, double low, double high, double furthest) {}

    private final Map<Clamp, SequencedMap<Long, Turn>> turns = new HashMap<>();
    private final Map<Clamp, List<Reach>> reaches = new HashMap<>();
    private long cells;

    /** Hears of a clamp's operands and its result, and returns the result that the run is to take. */
    Matrix next(Rounding.LoopStep step, BinaryOp function, Matrix left, Matrix right, Matrix result) {
        Clamp clamp = new Clamp(step.instruction(), step.items(), function, result.values().length);
        double[] dropped = Cellwise.zip(function == BinaryOp.MIN ? BinaryOp.MAX : BinaryOp.MIN, left, right)
                .values();
        if (!crossesAny()) {
            note(clamp, new Turn(step.turns(), result.values(), dropped));
            return result;
        }
        double[] taken = result.values().clone();
        for (Reach reach : reaches.getOrDefault(clamp, List.of())) {
            if (reach.low <= dropped[reach.cell] && dropped[reach.cell] <= reach.high) {
                taken[reach.cell] = function.apply(taken[reach.cell], reach.furthest);
            }
        }
        return new Matrix(result.rows(), result.cols(), taken);
    }

    private void note(Clamp clamp, Turn turn) {
        SequencedMap<Long, Turn> noted = turns.computeIfAbsent(clamp, _ -> new LinkedHashMap<>());
        long size = CELLS_OF_A_TURN + 2L * clamp.cells;
        cells -= noted.size() * size;
        if (noted.size() * size > CELLS_OF_A_CLAMP) {
            noted.pollLastEntry();
        }
        noted.putLast(turn.number, turn);
        cells += noted.size() * size;
    }

    /** For a run that takes each operand across its bound, if the perturbed runs' drift shows that another engine may. */
    Clamps crossedWithinReachOf(List<Clamps> perturbed) {
        Clamps crossed = new Clamps();
        turns.forEach((clamp, own) -> {
            List<SequencedMap<Long, Turn>> others = perturbed.stream()
                    .map(run -> run.turns.get(clamp))
                    .filter(Objects::nonNull)
                    .toList();
            long last = own.lastEntry().getKey();
            for (Turn turn : own.values()) {
                List<Turn> theirs = others.stream()
                        .map(other -> turn.number == last ? other.lastEntry().getValue() : other.get(turn.number))
                        .filter(Objects::nonNull)
                        .toList();
                for (int cell = 0; cell < clamp.cells; cell++) {
                    reachOf(clamp.function == BinaryOp.MIN ? -1 : 1, cell, turn, theirs)
                            .ifPresent(reach -> crossed.reaches
                                    .computeIfAbsent(clamp, _ -> new ArrayList<>())
                                    .add(reach));
                }
            }
        });
        return crossed;
    }

    /** @param side on which the bound lies */
    private static Optional<Reach> reachOf(int side, int cell, Turn own, List<Turn> others) {
        double ours = own.dropped[cell];
        double reach = 0;
        // A value that has one sign in all runs, as a norm has, shrinks towards zero but does not pass it.
        boolean shrinks = side * ours < 0;
        for (Turn other : others) {
            double drift = Math.abs(ours - other.dropped[cell]);
            if (own.number == other.number ? Double.isFinite(drift) : drift < SETTLED * Math.abs(ours)) {
                reach = Math.max(reach, MARGIN * drift);
                shrinks &= side * other.dropped[cell] < 0;
            }
        }
        double furthest = shrinks ? ours / (1 + reach / Math.abs(ours)) : ours + side * reach;
        return reach > COVERED * Math.abs(ours) && side * furthest > side * own.taken[cell]
                ? Optional.of(new Reach(cell, ours - reach, ours + reach, furthest))
                : Optional.empty();
    }

    boolean crossesAny() {
        return !reaches.isEmpty();
    }

    /** Its memory, in doubles. */
    long cells() {
        return cells;
    }
}
