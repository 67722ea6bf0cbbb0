package org.larkspur.planner.rewrite;

import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/** Follows the sign of a zero through a recipe. It matters only once it reaches a divisor: {@code 1 / -0} is -Inf. */
final class ZeroSigns {
    private ZeroSigns() {}

    /** Whether the step may give another result if a zero among its inputs has the other sign. */
    static boolean passThrough(RowExpr step) {
        return switch (step.op()) {
            case RowOp.Unary(UnaryOp function) -> tellsApart(function::apply);
            case RowOp.Binary(BinaryOp function)
            when step.input(1).op() instanceof RowOp.Constant(Matrix row) ->
                Arrays.stream(row.values()).anyMatch(right -> tellsApart(zero -> function.apply(zero, right)));
            case RowOp.Binary(BinaryOp function)
            when step.input(0).op() instanceof RowOp.Constant(Matrix row) ->
                Arrays.stream(row.values()).anyMatch(left -> tellsApart(zero -> function.apply(left, zero)));
            default -> !(step.op() instanceof RowOp.Product);
        };
    }

    /** Whether the step may make an infinity of a zero in this input. */
    static boolean showIn(RowExpr step, int input) {
        return step.op() instanceof RowOp.Binary(BinaryOp function)
                && switch (function) {
                    case DIVIDE, INTEGER_DIVIDE -> input == 1;
                    case POWER -> input == 0 && !isNeverNegative(step.input(1));
                    default -> false;
                };
    }

    private static boolean tellsApart(DoubleUnaryOperator function) {
        return Double.compare(function.applyAsDouble(0.0), function.applyAsDouble(-0.0)) != 0;
    }

    private static boolean isNeverNegative(RowExpr exponent) {
        return exponent.op() instanceof RowOp.Constant(Matrix row)
                && Arrays.stream(row.values()).allMatch(cell -> cell >= 0);
    }
}
