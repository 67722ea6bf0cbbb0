package org.larkspur.planner.loops;

import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * An aggregate that is a multiple of a model's gradient or of its loss.
 *
 * @param part of the gradient
 * @param scale that multiple, as a product of constants and their reciprocals
 * @param binaryLabel whether that holds only for labels of 0 and 1
 * @param mostScore beyond this size of a score, the script's spelling overflows or loses digits
 */
public record LogisticAggregate(
        LogisticModel model,
        Score score,
        boolean isLoss,
        Part part,
        RowExpr scale,
        boolean binaryLabel,
        double mostScore) {
    /** Only such a one makes a descent. The others are single sums, which a script may take of any scores. */
    public boolean isGradientOfColumns() {
        return !isLoss && part != Part.INTERCEPT;
    }

    public double multiple() {
        return valueOf(scale);
    }

    private static double valueOf(RowExpr number) {
        return number.op() instanceof RowOp.Binary(BinaryOp function)
                ? function.apply(valueOf(number.input(0)), valueOf(number.input(1)))
                : ((RowOp.Constant) number.op()).row().get(0, 0);
    }
}
