package org.larkspur.kernels.ranges;

import java.util.function.DoubleUnaryOperator;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;

/** For each function of cells: the range of its result, and whether it is far from linear over its operands' ranges. */
final class CellRules {
    private CellRules() {}

    static Range of(UnaryOp function, Range x) {
        if (x.isAnything()) {
            return function.isLogical() ? Range.truth(false, true) : Range.ANYTHING;
        }
        Range ends = Range.between(function.apply(x.low()), function.apply(x.high()));
        return switch (function) {
            case NOT, ABS, COSH -> x.holds(0) ? ends.with(function.apply(0)) : ends;
            case SIN, COS ->
                x.isUnbounded() ? Range.ANYTHING : x.width() > Range.BENT ? wideWave(function, ends, x) : wave(ends, x);
            case TAN -> x.width() > 1 || Math.tan(x.low()) > Math.tan(x.high()) ? Range.ANYTHING : ends;
            case ASIN, ACOS -> x.low() < -1 && x.high() > 1 ? Range.ANYTHING : ends;
            case NEGATE, SIGN, SQRT, EXP, LOG, SIGMOID, ROUND, FLOOR, CEIL, ATAN, SINH, TANH, IS_NAN, IS_INFINITE ->
                ends;
        };
    }

    /** Less than half a period holds a crest or a trough only if the slope changes its sign. */
    private static Range wideWave(UnaryOp function, Range ends, Range x) {
        if (x.width() > 3) {
            return new Range(-1, 1);
        }
        DoubleUnaryOperator slope = function == UnaryOp.SIN ? Math::cos : angle -> -Math.sin(angle);
        double first = slope.applyAsDouble(x.low());
        return first * slope.applyAsDouble(x.high()) < 0 ? ends.with(Math.signum(first)) : ends;
    }

    /** A crest between the two ends rises above them by less than the square of their distance. */
    private static Range wave(Range ends, Range x) {
        double rise = x.width() * x.width();
        return new Range(Math.max(-1, ends.low() - rise), Math.min(1, ends.high() + rise));
    }

    static boolean bends(UnaryOp function, Range x) {
        return switch (function) {
            case NEGATE -> false;
            case ABS -> x.holds(0);
            case SQRT, LOG -> x.isNoise();
            case NOT, SIGN, ROUND, FLOOR, CEIL, IS_NAN, IS_INFINITE -> true;
            case ASIN, ACOS -> x.width() > Range.BENT * (1 - x.size());
            case TAN -> x.width() > Range.BENT * Math.abs(Math.cos(x.low()));
            case EXP, SIGMOID, SIN, COS, ATAN, SINH, COSH, TANH -> x.width() > Range.BENT;
        };
    }

    static Range of(BinaryOp function, Range x, Range y) {
        return switch (function) {
            case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
                isLost(x, y)
                        ? Range.truth(false, true)
                        : Range.between(function.apply(x.low(), y.high()), function.apply(x.high(), y.low()));
            case EQUAL -> Range.truth(x.low() == y.high() && x.high() == y.low(), x.meets(y));
            case NOT_EQUAL -> Range.truth(!x.meets(y), !(x.low() == y.high() && x.high() == y.low()));
            case AND -> Range.truth(x.isSurelyTrue() && y.isSurelyTrue(), x.isPossiblyTrue() && y.isPossiblyTrue());
            case OR -> Range.truth(x.isSurelyTrue() || y.isSurelyTrue(), x.isPossiblyTrue() || y.isPossiblyTrue());
            case XOR -> of(BinaryOp.NOT_EQUAL, of(BinaryOp.AND, x, Range.of(1)), of(BinaryOp.AND, y, Range.of(1)));
            case ADD, SUBTRACT, MIN, MAX -> corners(function, x, y);
            case MULTIPLY ->
                (x.holds(0) && Double.isInfinite(y.size())) || (y.holds(0) && Double.isInfinite(x.size()))
                        ? Range.ANYTHING
                        : corners(function, x, y);
            case DIVIDE -> quotient(function, x, y);
            case POWER -> power(x, y);
            case INTEGER_DIVIDE -> quotient(function, x, y);
            case MODULO -> remainder(x, y);
        };
    }

    static boolean bends(BinaryOp function, Range x, Range y) {
        return switch (function) {
            case ADD, SUBTRACT -> false;
            case MULTIPLY -> x.isNoise() && y.isNoise();
            case DIVIDE -> y.isNoise();
            case POWER -> x.isNoise() || y.width() > Range.BENT || (y.holds(0) && !x.isSurelyTrue());
            case MIN, MAX -> x.meets(y);
            case MODULO -> of(BinaryOp.INTEGER_DIVIDE, x, y).isOpen();
            case INTEGER_DIVIDE, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, EQUAL, NOT_EQUAL, AND, OR, XOR -> true;
        };
    }

    /** Whether one may be NaN or not, and the other does not settle the matter. */
    private static boolean isLost(Range x, Range y) {
        return (x.isAnything() && !y.isNaN()) || (y.isAnything() && !x.isNaN());
    }

    private static Range corners(BinaryOp function, Range x, Range y) {
        if (isLost(x, y)) {
            return Range.ANYTHING;
        }
        Range first = Range.between(function.apply(x.low(), y.low()), function.apply(x.high(), y.high()));
        return x.isOpen() && y.isOpen()
                ? first.with(function.apply(x.low(), y.high())).with(function.apply(x.high(), y.low()))
                : first;
    }

    private static Range quotient(BinaryOp division, Range x, Range y) {
        boolean overPole = y.holds(0) && isNegative(y.low()) && !x.isNaN();
        boolean zeroByZero = !x.isSurelyTrue() && !y.isSurelyTrue() && (x.isOpen() || y.isOpen());
        return overPole || zeroByZero ? Range.ANYTHING : corners(division, x, y);
    }

    /** It is monotonic between two multiples of the divisor, and across one it may be anywhere up to the divisor. */
    private static Range remainder(Range x, Range y) {
        Range times = quotient(BinaryOp.INTEGER_DIVIDE, x, y);
        if (Double.isInfinite(times.size()) || Double.isInfinite(y.size())) {
            return Range.ANYTHING;
        }
        return times.isOpen() || Math.max(x.size(), times.size()) >= BinaryOp.SURE_MULTIPLES
                ? y.with(0)
                : corners(BinaryOp.MODULO, x, y);
    }

    /** At a pole, -0 counts as negative. */
    private static boolean isNegative(double end) {
        return Double.compare(end, 0) < 0;
    }

    private static Range power(Range base, Range exponent) {
        if (!exponent.isPossiblyTrue()) {
            return Range.of(1);
        }
        boolean overPole = !base.isSurelyTrue() && isNegative(base.low()) && exponent.low() < 0;
        boolean sometimesWhole = base.low() < 0 && exponent.isOpen() && Math.floor(exponent.high()) >= exponent.low();
        // NaN to the power of zero is one, one to an infinite power is NaN, and minus infinity has roots.
        boolean sometimesNaN = (base.isNaN() && exponent.holds(0))
                || (Double.isInfinite(exponent.size()) && (base.holds(1) || base.holds(-1)))
                || base.holds(Double.NEGATIVE_INFINITY);
        if (overPole || sometimesWhole || sometimesNaN) {
            return Range.ANYTHING;
        }
        Range ends = corners(BinaryOp.POWER, base, exponent);
        return base.holds(0) ? ends.with(Math.pow(0, exponent.low())).with(Math.pow(0, exponent.high())) : ends;
    }

    static Range choice(Range test, Range ifTrue, Range ifFalse) {
        return test.isSurelyTrue() ? ifTrue : test.isPossiblyTrue() ? ifTrue.with(ifFalse) : ifFalse;
    }
}
