package org.larkspur.accuracy;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.larkspur.algebra.Matrix;
import org.larkspur.planner.physical.CallSite;

/**
 * Finds the cells of aggregates that are nothing but rounding, such as the variance of a constant column. A script that
 * divides by one gets the same result in every perturbed run, though another engine may find the cell to be zero. So one
 * more run is given zeros there. Only a call site's first aggregate counts, since a loop's residual is meant to sink.
 */
final class NoisyAggregates {
    private static final long MOST_CELLS = 1 << 20;

    /** A cell is noise if a perturbed run moves it by this share. */
    private static final double MOVED = 1.0 / 16;

    private final Map<CallSite, Matrix> firsts = new HashMap<>();
    private final Map<CallSite, BitSet> zeros = new HashMap<>();
    private long cells;

    /** Notes the run's next aggregate, and returns what the run is to take for it. */
    Matrix next(CallSite origin, Matrix value) {
        if (cells < MOST_CELLS && firsts.putIfAbsent(origin, value) == null) {
            cells += value.values().length;
        }
        BitSet noise = value.equals(firsts.get(origin)) ? zeros.get(origin) : null;
        if (noise == null) {
            return value;
        }
        double[] kept = value.values().clone();
        noise.stream().forEach(cell -> kept[cell] = 0);
        return new Matrix(value.rows(), value.cols(), kept);
    }

    /** For a run that is yet to start, with zeros where this run's cells differ from the others' by much. */
    NoisyAggregates zeroedWhereMovedBy(List<NoisyAggregates> perturbed) {
        NoisyAggregates zeroed = new NoisyAggregates();
        perturbed.forEach(run -> run.firsts.forEach((origin, theirs) -> {
            double[] own = firsts.getOrDefault(origin, theirs).values();
            for (int i = 0; i < own.length; i++) {
                if (own[i] != 0 && Math.abs(theirs.values()[i] - own[i]) > MOVED * Math.abs(own[i])) {
                    zeroed.zeros.computeIfAbsent(origin, _ -> new BitSet()).set(i);
                }
            }
        }));
        return zeroed;
    }

    boolean hasZeros() {
        return !zeros.isEmpty();
    }
}
