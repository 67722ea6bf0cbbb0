package org.larkspur.language.value;

import java.util.Set;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.kernels.ranges.Range;
import org.larkspur.kernels.ranges.RangedMatrix;

/**
 * How one comparison of two numbers in a loop, or one rounding to a whole number, has come to a tie. A loop that converges closes
 * in on one by design, and its cut ranges are too wide to judge that. A tie that the script's structure makes comes at once, as
 * when steps of 0.1 reach 1.
 */
final class Approach {
    /** Even Newton's method, which doubles its digits in a turn, comes from only 2^22 widths away. */
    private static final double FAR = 0x1p30;

    private static final Set<BinaryOp> CONNECTIVES = Set.of(BinaryOp.AND, BinaryOp.OR, BinaryOp.XOR);

    private static final Set<Object> ROUNDINGS = Set.of(UnaryOp.FLOOR, UnaryOp.CEIL, UnaryOp.ROUND, "cast");

    private double lastGap = Double.POSITIVE_INFINITY;

    static boolean isFollowedBy(Object operator, Matrix result) {
        boolean compares =
                operator instanceof BinaryOp function && function.isLogical() && !CONNECTIVES.contains(function);
        return (compares || ROUNDINGS.contains(operator)) && result.values().length == 1;
    }

    /** Hears of the operands in each turn. Returns whether they tie, and were far from that when they last did not. */
    boolean tiesAtOnce(Object operator, RangedMatrix... operands) {
        RangedMatrix first = operands[0];
        if (operator instanceof BinaryOp) {
            return tiesAtOnce(first.full().get(0), operands[1].full().get(0));
        }
        double value = first.value().get(0, 0);
        double step = operator == UnaryOp.ROUND ? Math.floor(value) + 0.5 : Math.rint(value);
        Range range = first.full().get(0);
        // A wide range comes from an earlier jump, which has been judged there.
        return FAR * range.width() < Math.max(1, range.size()) && tiesAtOnce(range, Range.of(step));
    }

    private boolean tiesAtOnce(Range left, Range right) {
        double gap = Math.max(left.low() - right.high(), right.low() - left.high());
        if (!(gap <= 0)) {
            lastGap = gap;
            return false;
        }
        double width = left.width() + right.width();
        return width > 0 && (lastGap > FAR * width || (isWhole(left) && isWhole(right)));
    }

    /** As what an undecided jump has left is. */
    private static boolean isWhole(Range range) {
        return range.size() < FAR && range.low() == Math.rint(range.low()) && range.high() == Math.rint(range.high());
    }
}
