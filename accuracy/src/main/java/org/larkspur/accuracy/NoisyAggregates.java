package org.larkspur.accuracy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.larkspur.algebra.Matrix;

/**
 * Finds the cells of aggregates that are nothing but rounding, such as the variance of a constant column. A script that
 * divides by one gets the same result in every perturbed run, though another engine may find the cell to be zero. So one
 * more run is given zeros there.
 */
final class NoisyAggregates {
    /** A line with more aggregates of a size is in a long loop, whose residuals are meant to sink into rounding. */
    private static final int MOST_OF_A_LINE = 7;

    private static final long MOST_CELLS = 1 << 20;

    /** A cell is noise if a perturbed run moves it by this share. */
    private static final double MOVED = 1.0 / 16;

    private record Origin(int line, int cells) {}

    private final Map<Origin, List<Matrix>> values = new HashMap<>();
    private final Map<Origin, Integer> turns = new HashMap<>();
    private final Map<Origin, List<BitSet>> zeros = new HashMap<>();
    private long cells;

    /** Notes the run's next aggregate, and returns what the run is to take for it. */
    Matrix next(int line, Matrix value) {
        Origin origin = new Origin(line, value.values().length);
        int turn = turns.merge(origin, 1, Integer::sum) - 1;
        if (turn >= MOST_OF_A_LINE) {
            values.remove(origin);
        } else if (cells < MOST_CELLS) {
            cells += origin.cells;
            values.computeIfAbsent(origin, _ -> new ArrayList<>()).add(value);
        }
        List<BitSet> its = zeros.getOrDefault(origin, List.of());
        if (turn >= its.size()) {
            return value;
        }
        double[] kept = new double[origin.cells];
        Arrays.setAll(kept, i -> its.get(turn).get(i) ? 0 : value.values()[i]);
        return new Matrix(value.rows(), value.cols(), kept);
    }

    /** The aggregates of a run that is yet to start, with zeros where this run's differ from the others' by much. */
    NoisyAggregates zeroedWhereMovedBy(List<NoisyAggregates> perturbed) {
        NoisyAggregates zeroed = new NoisyAggregates();
        values.forEach((origin, own) -> {
            List<BitSet> noisy = own.stream().map(_ -> new BitSet()).toList();
            for (NoisyAggregates run : perturbed) {
                List<Matrix> theirs = run.values.getOrDefault(origin, List.of());
                for (int turn = 0; turn < Math.min(own.size(), theirs.size()); turn++) {
                    for (int i = 0; i < origin.cells; i++) {
                        double cell = own.get(turn).values()[i];
                        if (cell != 0 && Math.abs(theirs.get(turn).values()[i] - cell) > MOVED * Math.abs(cell)) {
                            noisy.get(turn).set(i);
                            zeroed.zeros.put(origin, noisy);
                        }
                    }
                }
            }
        });
        return zeroed;
    }

    boolean hasZeros() {
        return !zeros.isEmpty();
    }
}
