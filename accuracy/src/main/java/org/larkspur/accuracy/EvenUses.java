package org.larkspur.accuracy;

import java.util.List;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.planner.rewrite.RowMemo;

/**
 * Knows the aggregates that square a difference from a broadcast value, as a variance does. In a constant column that
 * difference is a few last places, and a lone perturbed run may only change its sign. A mirrored pair cannot both do so.
 */
final class EvenUses {
    private static final int SQUARED = 2;

    /** How many such differences are multiplied, up to two. */
    private final RowMemo<Integer> degrees = new RowMemo<>(EvenUses::degreeOf);

    boolean areIn(Fragment aggregate) {
        return aggregate.operands().stream().mapToInt(degrees::of).sum() >= SQUARED;
    }

    private static int degreeOf(RowExpr node, List<Integer> inputs) {
        int highest = inputs.stream().reduce(0, Math::max);
        if (!(node.op() instanceof RowOp.Binary(BinaryOp function))) {
            return highest;
        }
        boolean shifts =
                function.adds() && node.inputs().stream().anyMatch(input -> input.op() instanceof RowOp.Constant);
        return switch (function) {
            case MULTIPLY -> Math.min(SQUARED, inputs.getFirst() + inputs.getLast());
            case POWER -> highest == 0 ? 0 : SQUARED;
            default -> Math.max(highest, shifts ? 1 : 0);
        };
    }
}
