package org.larkspur.kernels.ranges;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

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

    /**
     * The steps of a recipe whose zero becomes a divisor with no sum on the way.
     *
     * @param steps each after its inputs
     */
    public static Set<RowExpr> reachingADivisor(List<RowExpr> steps) {
        Set<RowExpr> reaching = new HashSet<>();
        for (RowExpr step : steps.reversed()) {
            if (step.op().equals(new RowOp.Binary(BinaryOp.DIVIDE))) {
                reaching.add(step.input(1));
            } else if (step.op().equals(new RowOp.Binary(BinaryOp.POWER))
                    && step.input(1).op() instanceof RowOp.Constant(Matrix exponents)
                    && Arrays.stream(exponents.values()).anyMatch(exponent -> exponent < 0)) {
                reaching.add(step.input(0));
            }
            if (reaching.contains(step) && keepsAZero(step.op())) {
                reaching.addAll(step.inputs());
            }
        }
        return reaching;
    }

    private static boolean keepsAZero(RowOp op) {
        return switch (op) {
            case RowOp.Unary(UnaryOp function) -> Double.compare(function.apply(0.0), function.apply(-0.0)) != 0;
            case RowOp.Binary(BinaryOp function) -> function == BinaryOp.MULTIPLY || function == BinaryOp.DIVIDE;
            case RowOp.Select _, RowOp.Concat _, RowOp.Choose _ -> true;
            default -> false;
        };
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
