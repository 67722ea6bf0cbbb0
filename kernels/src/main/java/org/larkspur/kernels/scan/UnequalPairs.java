package org.larkspur.kernels.scan;

import static org.larkspur.kernels.scan.Lanes.LANES;
import static org.larkspur.kernels.scan.Lanes.SPECIES;

import jdk.incubator.vector.DoubleVector;

/** Pairs rows off, and counts for each column the pairs whose terms {@code (cell - shift) * weight} clearly differ. */
public final class UnequalPairs {
    /** Terms closer than this, relatively, might be equal if they were rounded in another order. */
    public static final double CLEARLY = 0x1p-40;

    private UnequalPairs() {}

    /** Row {@code i} of the first half goes with row {@code i} of the second. */
    public static void count(RowPanel panel, int[] rows, int count, double[] shifts, double[] weights, double[] pairs) {
        for (int col = 0; col < panel.cols(); col += LANES) {
            count(panel, rows, count / 2, col, shifts, weights, pairs);
        }
    }

    private static void count(
            RowPanel panel, int[] rows, int half, int col, double[] shifts, double[] weights, double[] pairs) {
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector one = DoubleVector.broadcast(SPECIES, 1.0);
        DoubleVector shift = DoubleVector.fromArray(SPECIES, shifts, col);
        DoubleVector found = DoubleVector.fromArray(SPECIES, pairs, col);
        for (int i = 0; i < half; i++) {
            DoubleVector first = Lanes.load(panel.cells(), panel.offsetOf(rows[i]), col)
                    .sub(shift)
                    .mul(weights[i]);
            DoubleVector second = Lanes.load(panel.cells(), panel.offsetOf(rows[half + i]), col)
                    .sub(shift)
                    .mul(weights[half + i]);
            found = found.add(zero.blend(
                    one, first.abs().mul(CLEARLY).lt(first.sub(second).abs())));
        }
        found.intoArray(pairs, col);
    }
}
