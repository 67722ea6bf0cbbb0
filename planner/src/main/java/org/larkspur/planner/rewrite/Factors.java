package org.larkspur.planner.rewrite;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalDouble;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SafeRange;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/** An element-wise product as the list of its factors, so that their order and grouping in the script do not matter. */
public final class Factors {
    private static final int MOST = 8;

    /** The powers of two by which a sum over the rows may exceed its terms. */
    private static final int ORDERS_OF_A_SUM = 40;

    private static final int LEAST_ORDERS_OF_A_COLUMN = 32;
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
        if (factors.size() < 2) {
            return factors.isEmpty() ? RowExpr.ONE : factors.iterator().next();
        }
        return factors.stream()
                .sorted(Comparator.comparing(RowExpr::lineage))
                .reduce((left, right) -> left.zip(BinaryOp.MULTIPLY, right))
                .orElse(RowExpr.ONE);
    }

    /** Such a factor must stay where the script has it: in another place, other products would underflow or overflow. */
    public static boolean isExtremeConstant(RowExpr value) {
        return value.op() instanceof RowOp.Constant(Matrix row) && !SafeRange.containsAll(row);
    }

    /**
     * If the factors that vary by row lie between this and its inverse, no order of the product leaves the range of doubles.
     * Empty if the constants leave less room than ordinary columns need.
     */
    public static OptionalDouble largestHarmless(List<RowExpr> factors) {
        int orders = -Double.MIN_EXPONENT - ORDERS_OF_A_SUM;
        int varying = 0;
        for (RowExpr factor : factors) {
            if (factor.op() instanceof RowOp.Constant(Matrix row)) {
                orders -= Math.abs(Math.getExponent(row.get(0, 0))) + 1;
            } else if (factor.variesByRow()) {
                varying++;
            } else {
                return OptionalDouble.empty();
            }
        }
        int each = orders / Math.max(1, varying);
        return each < LEAST_ORDERS_OF_A_COLUMN
                ? OptionalDouble.empty()
                : OptionalDouble.of(Math.min(SafeRange.LARGEST, Math.scalb(1.0, each)));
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
