package org.larkspur.language.value;

import java.util.Set;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.kernels.ranges.Range;

/**
 * How one comparison of two numbers in a loop has come to a tie. A loop that converges closes in on one by design, and its cut
 * ranges are too wide to judge that. A tie that the script's structure makes comes at once, as when steps of 0.1 reach 1.
 */
final class Approach {
    /** Even Newton's method, which doubles its digits in a turn, comes from only 2^22 widths away. */
    private static final double FAR = 0x1p30;

    private static final Set<BinaryOp> CONNECTIVES = Set.of(BinaryOp.AND, BinaryOp.OR, BinaryOp.XOR);

    private double lastGap = Double.POSITIVE_INFINITY;

    static boolean isFollowedBy(Object operator, Matrix result) {
        return operator instanceof BinaryOp function
                && function.isLogical()
                && !CONNECTIVES.contains(function)
                && result.values().length == 1;
    }

    /** Hears of the two sides in each turn. Returns whether they tie, and were far apart when they last did not. */
    boolean tiesAtOnce(Range left, Range right) {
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
