package org.larkspur.accuracy.ranges;

import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;

/** Knows a weighted sum of squares or of absolute values. Even if it is nothing but rounding, no engine makes it negative. */
final class Squares {
    private static final int DEPTH = 5;

    private Squares() {}

    static boolean areSummedBy(Fragment aggregate) {
        return aggregate.operands().stream().anyMatch(operand -> areSquares(operand, DEPTH));
    }

    static boolean areOnTheDiagonalOf(Fragment aggregate) {
        return aggregate instanceof Fragment.Cross cross && cross.left().equals(cross.right());
    }

    private static boolean areSquares(RowExpr value, int depth) {
        return depth > 0
                && switch (value.op()) {
                    case RowOp.Unary(UnaryOp function) -> function == UnaryOp.ABS || function == UnaryOp.SQRT;
                    case RowOp.Binary(BinaryOp function) ->
                        switch (function) {
                            case POWER -> RangeCheck.isSquare(value);
                            case MULTIPLY ->
                                value.input(0).equals(value.input(1))
                                        || areSquares(value.input(0), depth - 1)
                                        || areSquares(value.input(1), depth - 1);
                            case DIVIDE -> areSquares(value.input(0), depth - 1);
                            case ADD -> areSquares(value.input(0), depth - 1) && areSquares(value.input(1), depth - 1);
                            default -> false;
                        };
                    case RowOp.Fold(RowFold function) ->
                        function == RowFold.SUM && areSquares(value.input(0), depth - 1);
                    case RowOp.Select _ -> areSquares(value.input(0), depth - 1);
                    default -> false;
                };
    }
}
