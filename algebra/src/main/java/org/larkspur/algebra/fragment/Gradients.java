package org.larkspur.algebra.fragment;

import java.util.List;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * Tells the sums that a fit may drive to zero. For those a site tells the likely size of the terms, and the accuracy check decides how
 * much of it to apply. For all others it tells the size to apply.
 */
public final class Gradients {
    private static final int STEPS_OF_A_SHORT_RECIPE = 128;

    private Gradients() {}

    /** A fit's gradient rests on a score, or on a recipe that its loop has made long. */
    public static boolean mayBeSummedBy(Fragment sum) {
        int[] visits = {0};
        List<RowExpr> steps = RowExpr.inputsFirst(sum.operands(), _ -> ++visits[0] > STEPS_OF_A_SHORT_RECIPE);
        return visits[0] > STEPS_OF_A_SHORT_RECIPE
                || steps.stream().anyMatch(step -> step.op().unperturbed() instanceof RowOp.Product);
    }
}
