package org.larkspur.gate;

import org.larkspur.kernels.scan.CompensatedColumnSums;

/**
 * Each shift as a coarse part that is taken off every cell, and a tiny rest that is taken off each batch's sum. A flag less
 * 0.7 has two terms, whose roundings in a plain sum lean one way and add up. Less the coarse part they add exactly.
 */
public record SplitShifts(double[] coarse, double[] rests) {
    /** Leaves room for a batch's sum to grow to 2^16 shifts. */
    private static final long COARSE_BITS = -1L << 16;

    /** A column that the script does not shift is left whole, so that a batch of its zeros still sums to zero. */
    static SplitShifts of(double[] shifts, double[] rawShifts) {
        double[] coarse = shifts.clone();
        double[] rests = new double[coarse.length];
        for (int col = 0; col < coarse.length; col++) {
            double shift = coarse[col];
            if (shift != rawShifts[col] && Double.isFinite(shift)) {
                coarse[col] = Double.longBitsToDouble(Double.doubleToRawLongBits(shift) & COARSE_BITS);
                rests[col] = shift - coarse[col];
            }
        }
        return new SplitShifts(coarse, rests);
    }

    /** @param weight the sum of the batch's weights */
    void takeRestsOff(double[] batch, double weight) {
        for (int col = 0; col < rests.length; col++) {
            batch[col] -= rests[col] * weight;
        }
    }

    void takeRestsOff(CompensatedColumnSums batch, double weight) {
        for (int col = 0; col < rests.length; col++) {
            batch.add(col, -rests[col] * weight);
        }
    }
}
