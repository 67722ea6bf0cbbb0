package org.larkspur.planner.rewrite;

import java.util.Arrays;
import java.util.List;
import java.util.function.DoublePredicate;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/** Tells whether a recipe can make an infinity of ordinary cells, as {@code 1 / x} and {@code log(x)} do of a zero. */
final class Poles {
    private final RowMemo<Boolean> found = new RowMemo<>(Poles::has);

    boolean in(RowExpr expr) {
        return found.of(expr);
    }

    private static boolean has(RowExpr node, List<Boolean> inputs) {
        boolean beneath = inputs.contains(true);
        return switch (node.op()) {
            case RowOp.Constant _ -> !isConstant(node, Double::isFinite);
            case RowOp.Unary(UnaryOp function) ->
                switch (function) {
                    case LOG, EXP, SINH, COSH -> true;
                    case SIGMOID, TANH, SIGN, NOT, IS_NAN, IS_INFINITE -> false;
                    default -> beneath;
                };
            case RowOp.Binary(BinaryOp function) ->
                switch (function) {
                    case DIVIDE, INTEGER_DIVIDE -> beneath || !isConstant(node.input(1), value -> value != 0);
                    case POWER -> beneath || !isConstant(node.input(1), value -> value >= 0);
                    default -> beneath && !function.isLogical();
                };
            default -> beneath;
        };
    }

    static boolean isConstant(RowExpr node, DoublePredicate test) {
        return node.op() instanceof RowOp.Constant(Matrix row)
                && Arrays.stream(row.values()).allMatch(test);
    }
}
