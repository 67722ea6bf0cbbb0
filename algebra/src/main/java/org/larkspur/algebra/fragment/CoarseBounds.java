package org.larkspur.algebra.fragment;

import java.util.Arrays;

/** Rounds up, to a few fixed values, the quantities of a proof that may rest on few rows and so must not leave as they are. */
public final class CoarseBounds {
    private static final int STEPS_IN_A_DOUBLING = 16;
    private static final int WINDOW = 4;
    private static final double LEAST_SHARE = 0x1p-26;

    /** Covers the rounding of the sums that are bounded. */
    private static final double SLACK = 1 + 0x1p-30;

    /** Covers a plain sum over any number of batches, and the error of a slope beside the least share. */
    private static final double DRIFT_SLACK = 1 + 0x1p-16;

    private CoarseBounds() {}

    /** The least power of 2^(1/16) that is safely above a sum. Zero, and what is not finite, stay as they are. */
    public static double above(double sum) {
        if (sum == 0 || !Double.isFinite(sum * SLACK)) {
            return sum * SLACK;
        }
        double least = Math.max(sum * SLACK, Double.MIN_NORMAL);
        double bound = 0;
        for (int step = 0; bound < least; step++) {
            bound = Math.scalb(StrictMath.pow(2, (double) step / STEPS_IN_A_DOUBLING), Math.getExponent(least));
        }
        return bound;
    }

    /** By how much a row's slope has risen from one point to the next, beyond the factor that counts as steady. */
    public static double rise(double slopeBefore, double slope, double steadyRatio) {
        return Math.max(0, slope - slopeBefore / steadyRatio);
    }

    public static double fall(double slopeBefore, double slope) {
        return Math.max(0, slopeBefore - slope);
    }

    /**
     * A bound on each point's drift. As a share of the trace it is a power of two of at least 2^-26, never rises along
     * the path, and is the same at points 0 to 3, 4 to 7 and so on, except that point 0 has no drift.
     *
     * @param drifts for each point, the sum over rows of weight * |x|^2 * its {@link #rise}, or its {@link #fall}
     * @param trace the sum over rows of weight * |x|^2
     */
    public static double[] driftSchedule(double[] drifts, double trace) {
        double[] schedule = new double[drifts.length];
        double share = LEAST_SHARE;
        for (int first = (drifts.length - 1) / WINDOW * WINDOW; first >= 0; first -= WINDOW) {
            int end = Math.min(drifts.length, first + WINDOW);
            for (int point = first; point < end; point++) {
                while (share < 1 && share * trace < drifts[point] * DRIFT_SLACK) {
                    share *= 2;
                }
            }
            Arrays.fill(schedule, Math.max(1, first), end, share * above(trace));
        }
        return schedule;
    }
}
