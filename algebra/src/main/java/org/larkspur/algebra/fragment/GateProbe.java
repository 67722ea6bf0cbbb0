package org.larkspur.algebra.fragment;

import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * The question that a script's {@code probe} asks: would the gates count these rows? A centralized run has no gates, so
 * there is nothing for the answer to agree with, and the accuracy check takes it as given. It still checks each count that
 * the script then takes. To a site a probe is a maximum like any other.
 */
public final class GateProbe {
    /** A probe is the maximum of a condition joined by {@code &} to this number, which counts as true. */
    public static final double MARK = 0x1.5p-300;

    private static final RowExpr MARKED = RowExpr.constant(MARK);

    private GateProbe() {}

    public static boolean is(Fragment fragment) {
        if (!(fragment instanceof Fragment.Extremes)) {
            return false;
        }
        RowExpr condition = fragment.operands().getFirst();
        return condition.op() instanceof RowOp.Binary(BinaryOp function)
                && function == BinaryOp.AND
                && condition.input(1).equals(MARKED);
    }
}
