package org.larkspur.planner.rewrite;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SafeRange;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/** An element-wise product as the list of its factors, so that their order and grouping in the script do not matter. */
public final class Factors {
    private static final int MOST = 8;
    private static final RowExpr TWO = RowExpr.constant(2);

    private Factors() {}

    public static List<RowExpr> of(RowExpr expr) {
        List<RowExpr> factors = new ArrayList<>(List.of(expr));
        int next = 0;
        while (next < factors.size() && factors.size() < MOST) {
            List<RowExpr> parts = split(factors.get(next));
            if (parts.isEmpty()) {
                next++;
            } else {
                factors.remove(next);
                factors.addAll(next, parts);
            }
        }
        return factors;
    }

    /** The factors multiplied in the order of their lineages. */
    public static RowExpr product(Collection<RowExpr> factors) {
        return factors.stream()
                .sorted(Comparator.comparing(RowExpr::lineage))
                .reduce((left, right) -> left.zip(BinaryOp.MULTIPLY, right))
                .orElse(RowExpr.ONE);
    }

    /** Such a factor must stay where the script has it: in another place, other products would underflow or overflow. */
    public static boolean isExtremeConstant(RowExpr value) {
        return value.op() instanceof RowOp.Constant(Matrix row) && !SafeRange.containsAll(row);
    }

    private static List<RowExpr> split(RowExpr node) {
        if (!(node.op() instanceof RowOp.Binary(BinaryOp function))) {
            return List.of();
        }
        if (function == BinaryOp.POWER && node.input(1).equals(TWO)) {
            return List.of(node.input(0), node.input(0));
        }
        // A row of constants is a column's scale, and belongs to the view of X that it scales.
        boolean scalesColumns =
                node.inputs().stream().anyMatch(input -> input.op() instanceof RowOp.Constant && input.cols() > 1);
        return function == BinaryOp.MULTIPLY && !scalesColumns ? node.inputs() : List.of();
    }
}
