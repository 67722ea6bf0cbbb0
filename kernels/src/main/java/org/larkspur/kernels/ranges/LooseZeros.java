package org.larkspur.kernels.ranges;

import java.util.Arrays;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;

/**
 * Follows the zeros whose sign rounding decides, such as zero times a residual, up to a division by them. A range takes
 * such a zero for exact, and so would take the infinity that it gives for exact too.
 */
public final class LooseZeros {
    private LooseZeros() {}

    public static boolean ariseIn(Object operator, RangedMatrix[] inputs, Matrix result) {
        boolean keepsSign = operator == BinaryOp.MULTIPLY
                || operator == BinaryOp.DIVIDE
                || operator == UnaryOp.ROUND
                || operator == UnaryOp.CEIL;
        for (int cell = 0; keepsSign && cell < result.values().length; cell++) {
            for (int i = 0; result.values()[cell] == 0 && i < inputs.length; i++) {
                int at = inputs[i].repeatedAt(cell / result.cols(), cell % result.cols());
                Range range = inputs[i].full().get(at);
                if (range.holds(0) && range.low() < 0) {
                    return true;
                }
            }
        }
        return false;
    }

    public static boolean passThrough(Object operator, Matrix result) {
        boolean dropsSign = operator == UnaryOp.ABS || (operator instanceof BinaryOp test && test.isLogical());
        return !dropsSign && Arrays.stream(result.values()).anyMatch(cell -> cell == 0);
    }

    /** The position of the operand whose zero is a pole, or -1. */
    public static int divisorOf(Object operator) {
        return operator == BinaryOp.DIVIDE ? 1 : operator == BinaryOp.POWER ? 0 : -1;
    }

    /** The ranges of a quotient by a value with such a zero. */
    public static RangedMatrix dividedBy(RangedMatrix quotient) {
        double[] values = quotient.value().values();
        if (Arrays.stream(values).noneMatch(Double::isInfinite)) {
            return quotient;
        }
        RangedMatrix.Builder ranges = new RangedMatrix.Builder(quotient.value());
        for (int cell = 0; cell < values.length; cell++) {
            if (Double.isInfinite(values[cell])) {
                ranges.both(cell, Range.ANYTHING);
            } else {
                ranges.copy(cell, quotient, cell);
            }
        }
        return ranges.build();
    }
}
