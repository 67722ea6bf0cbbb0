package org.larkspur.algebra.fragment;

import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.rows.RowOp;

/**
 * The question that a script's {@code probe} asks: would the gates count these rows? A centralized run has no gates, so
 * there is nothing for the answer to agree with, and the accuracy check takes it as given. It still checks each count that
 * the script then takes. To a gate a probe is a maximum like any other.
 */
public final class GateProbe {
    /** The most rows that a probe can demand of each part of a site. */
    public static final int MOST_PER_PART = 50;

    private static final double MARK = 0x1.5p-300;

    private GateProbe() {}

    /** A probe is the maximum of a condition joined by {@code &} to this number, which counts as true. */
    public static double mark(int perPart) {
        return MARK * perPart;
    }

    public static boolean is(Fragment fragment) {
        return perPart(fragment) > 0;
    }

    /** How many rows the probe demands of each part of a site that has any. Zero if the fragment is no probe. */
    public static int perPart(Fragment fragment) {
        if (fragment instanceof Fragment.Extremes probe
                && probe.input().op() instanceof RowOp.Binary(BinaryOp function)
                && function == BinaryOp.AND
                && probe.input().input(1).op() instanceof RowOp.Constant(Matrix given)
                && given.cols() == 1) {
            int rows = Math.clamp((long) (given.get(0, 0) / MARK), 1, MOST_PER_PART);
            return mark(rows) == given.get(0, 0) ? rows : 0;
        }
        return 0;
    }
}
