package org.larkspur.kernels.ranges;

import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;

/** The ranges of the functions that go cell by cell. Each is given the result that this engine has computed. */
public final class CellRanges {
    /** Libraries differ by up to two last places. */
    private static final double LIBRARY = 0x1p-51;

    private CellRanges() {}

    public static RangedMatrix unary(UnaryOp function, RangedMatrix input, Matrix result) {
        if (input.isExact() && !function.isTranscendental()) {
            return RangedMatrix.exact(result);
        }
        RangedMatrix.Builder ranges = new RangedMatrix.Builder(result);
        for (int cell = 0; cell < input.size(); cell++) {
            Range x = input.full().get(cell);
            double value = result.values()[cell];
            Range full = x.isOpen() ? CellRules.of(function, x) : Range.of(value);
            if (function.isTranscendental() && (x.isOpen() || !isShort(value))) {
                full = ofLibrary(function, x, full);
            }
            if (full.isUnbounded() || (x.isOpen() && CellRules.bends(function, x))) {
                ranges.both(cell, full);
            } else {
                ranges.full(cell, full);
                if (input.kink().get(cell).isOpen()) {
                    ranges.kink(cell, CellRules.of(function, input.kink().get(cell)));
                }
            }
        }
        return ranges.build();
    }

    private static Range ofLibrary(UnaryOp function, Range x, Range result) {
        if (result.isAnything() || result.isNaN()) {
            return result;
        }
        Range wider = result.widened(LIBRARY);
        return switch (function) {
            // Far out it is exactly one, whatever the last places of the exponential.
            case SIGMOID ->
                new Range(1 / (1 + Math.exp(-x.low()) * (1 + LIBRARY)), 1 / (1 + Math.exp(-x.high()) * (1 - LIBRARY)));
            case SIN, COS, TANH -> new Range(Math.max(-1, wider.low()), Math.min(1, wider.high()));
            case COSH -> new Range(Math.max(1, wider.low()), wider.high());
            default -> wider;
        };
    }

    /** The result is one of the operands, the very object, if it is that value in every engine. */
    @SuppressWarnings("ReferenceEquality")
    public static RangedMatrix binary(BinaryOp function, RangedMatrix left, RangedMatrix right, Matrix result) {
        if (left.isExact() && right.isExact() && function != BinaryOp.POWER) {
            return RangedMatrix.exact(result);
        } else if (isKept(function, left, right, result)) {
            return left;
        } else if (function != BinaryOp.DIVIDE && isKept(function, right, left, result)) {
            return right;
        } else if (left == right && function == BinaryOp.MULTIPLY) {
            return binary(BinaryOp.POWER, left, RangedMatrix.exact(Matrix.scalar(2)), result);
        } else if (left == right && cancels(function)) {
            return withItself(function, left, result);
        }
        RangedMatrix.Builder ranges = new RangedMatrix.Builder(result);
        boolean kinked = !left.kink().arePoints() || !right.kink().arePoints();
        for (int row = 0, cell = 0; row < result.rows(); row++) {
            for (int col = 0; col < result.cols(); col++, cell++) {
                int i = left.repeatedAt(row, col);
                int j = right.repeatedAt(row, col);
                Range x = left.full().get(i);
                Range y = right.full().get(j);
                boolean open = x.isOpen() || y.isOpen();
                double value = result.values()[cell];
                Range full = open ? CellRules.of(function, x, y) : Range.of(value);
                if (function == BinaryOp.POWER && powerRounds(x, y, value)) {
                    full = full.widened(LIBRARY);
                }
                if (full.isUnbounded() || (open && CellRules.bends(function, x, y))) {
                    ranges.both(cell, full);
                } else {
                    ranges.full(cell, full);
                    if (kinked) {
                        ranges.kink(
                                cell,
                                CellRules.of(
                                        function,
                                        left.kink().get(i),
                                        right.kink().get(j)));
                    }
                }
            }
        }
        return ranges.build();
    }

    private static boolean powerRounds(Range base, Range exponent, double result) {
        double power = exponent.isOpen() ? Double.NaN : exponent.low();
        if (power == 2 || power == 1 || power == 0 || power == -1) {
            return false;
        }
        boolean whole = result == Math.rint(result) && Math.abs(result) < 0x1p53 && base.low() == Math.rint(base.low());
        return base.isOpen() || exponent.isOpen() || !(whole || isShort(result));
    }

    private static boolean cancels(BinaryOp function) {
        return switch (function) {
            case SUBTRACT, DIVIDE, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, EQUAL, NOT_EQUAL, XOR -> true;
            case ADD, MULTIPLY, POWER, MODULO, INTEGER_DIVIDE, MIN, MAX, AND, OR -> false;
        };
    }

    private static RangedMatrix withItself(BinaryOp function, RangedMatrix operand, Matrix result) {
        RangedMatrix.Builder ranges = new RangedMatrix.Builder(result);
        for (int cell = 0; cell < operand.size(); cell++) {
            Range x = operand.full().get(cell);
            if (function.isLogical() && x.isAnything()) {
                ranges.both(cell, Range.truth(false, true));
            } else if (!function.isLogical() && (x.isUnbounded() || (function == BinaryOp.DIVIDE && x.holds(0)))) {
                ranges.both(cell, Range.ANYTHING);
            }
        }
        return ranges.build();
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean isKept(BinaryOp function, RangedMatrix kept, RangedMatrix other, Matrix result) {
        boolean picks = function == BinaryOp.MIN || function == BinaryOp.MAX;
        boolean scales = function == BinaryOp.MULTIPLY || function == BinaryOp.DIVIDE;
        if (kept.rows() != result.rows() || kept.cols() != result.cols() || !(picks || scales)) {
            return false;
        }
        for (int row = 0; row < result.rows(); row++) {
            for (int col = 0; col < result.cols(); col++) {
                Range x = kept.full().get(kept.repeatedAt(row, col));
                Range y = other.full().get(other.repeatedAt(row, col));
                boolean idle = scales
                        ? y.low() == 1 && y.high() == 1
                        : kept == other || (function == BinaryOp.MAX ? x.low() > y.high() : x.high() < y.low());
                if (!idle) {
                    return false;
                }
            }
        }
        return true;
    }

    public static RangedMatrix choice(RangedMatrix test, RangedMatrix ifTrue, RangedMatrix ifFalse, Matrix result) {
        if (test.isExact() && ifTrue.isExact() && ifFalse.isExact()) {
            return RangedMatrix.exact(result);
        }
        RangedMatrix.Builder ranges = new RangedMatrix.Builder(result);
        for (int row = 0, cell = 0; row < result.rows(); row++) {
            for (int col = 0; col < result.cols(); col++, cell++) {
                Range condition = test.full().get(test.repeatedAt(row, col));
                int i = ifTrue.repeatedAt(row, col);
                int j = ifFalse.repeatedAt(row, col);
                Range full = CellRules.choice(
                        condition, ifTrue.full().get(i), ifFalse.full().get(j));
                ranges.full(cell, full);
                ranges.kink(
                        cell,
                        condition.holds(0)
                                ? full
                                : CellRules.choice(
                                        condition,
                                        ifTrue.kink().get(i),
                                        ifFalse.kink().get(j)));
            }
        }
        return ranges.build();
    }

    /** A result of at most 21 significant bits, such as exp(0), is the same in every library. */
    private static boolean isShort(double value) {
        return ((int) Double.doubleToRawLongBits(value) == 0 || Double.isNaN(value))
                && !(value != 0 && Math.abs(value) < Double.MIN_NORMAL);
    }
}
