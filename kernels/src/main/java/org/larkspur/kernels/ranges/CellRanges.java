package org.larkspur.kernels.ranges;

import java.util.Set;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;

/** The ranges of the functions that go cell by cell. Each is given the result that this engine has computed. */
public final class CellRanges {
    /** Libraries differ by up to two last places. */
    private static final double LIBRARY = 0x1p-51;

    private static final Set<BinaryOp> ORDERS =
            Set.of(BinaryOp.LESS, BinaryOp.LESS_OR_EQUAL, BinaryOp.GREATER, BinaryOp.GREATER_OR_EQUAL);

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
            if (function.isTranscendental()
                    && (full.isOpen() || !isTrivial(x.low(), function.offPeak(x.low(), value)))) {
                full = ofLibrary(function, x, full);
            }
            if (full.isOpen()) {
                ranges.name(cell, CellNames.of(function, input.name(cell), x));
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
        if ((left.isExact() && right.isExact() && function != BinaryOp.POWER)
                || isDecided(function, left, right, result)) {
            return RangedMatrix.exact(result);
        } else if (isKept(function, left, right, result)) {
            return left;
        } else if (function != BinaryOp.DIVIDE && isKept(function, right, left, result)) {
            return right;
        } else if (left == right && function == BinaryOp.MULTIPLY) {
            return binary(BinaryOp.POWER, left, RangedMatrix.exact(Matrix.scalar(2)), result);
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
                boolean same = open && (left == right || left.isSame(i, right, j));
                boolean opposite =
                        open && value == 0 && left.name(i) != CellNames.NONE && left.name(i) == -right.name(j);
                if (function == BinaryOp.ADD ? opposite : same && cancels(function)) {
                    ranges.both(cell, withItself(function, x, value));
                    continue;
                } else if (same && (function == BinaryOp.MIN || function == BinaryOp.MAX)) {
                    ranges.copy(cell, left, i);
                    continue;
                }
                Range full = !open
                        ? Range.of(value)
                        : same && function == BinaryOp.MULTIPLY
                                ? CellRules.of(BinaryOp.POWER, x, Range.of(2))
                                : CellRules.of(function, x, y);
                if (function == BinaryOp.POWER
                        && powerRounds(x, y, value)
                        && (open ? !x.equals(Range.of(1)) : !isShort(value))) {
                    full = full.widened(LIBRARY);
                }
                if (full.isOpen()) {
                    ranges.name(cell, CellNames.of(function, left.name(i), x, right.name(j), y));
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

    /** Whether it orders cells of which no two ranges meet, as a score and the edges of its bins nearly always are. */
    private static boolean isDecided(BinaryOp function, RangedMatrix left, RangedMatrix right, Matrix result) {
        boolean decided = ORDERS.contains(function);
        for (int row = 0; decided && row < result.rows(); row++) {
            for (int col = 0; col < result.cols(); col++) {
                int i = left.repeatedAt(row, col);
                int j = right.repeatedAt(row, col);
                decided &= left.full().high()[i] < right.full().low()[j]
                        || left.full().low()[i] > right.full().high()[j]
                        || left.full().get(i).isNaN();
            }
        }
        return decided;
    }

    private static boolean powerRounds(Range base, Range exponent, double result) {
        double power = exponent.isOpen() ? Double.NaN : exponent.low();
        if (power == 2 || power == 1 || power == 0) {
            return false;
        }
        boolean whole = result == Math.rint(result) && Math.abs(result) < 0x1p53 && base.low() == Math.rint(base.low());
        return base.isOpen() || exponent.isOpen() || !(whole || isShort(result));
    }

    private static boolean cancels(BinaryOp function) {
        return switch (function) {
            case ADD, MULTIPLY, POWER, MIN, MAX, AND, OR -> false;
            case SUBTRACT,
                    DIVIDE,
                    MODULO,
                    INTEGER_DIVIDE,
                    LESS,
                    LESS_OR_EQUAL,
                    GREATER,
                    GREATER_OR_EQUAL,
                    EQUAL,
                    NOT_EQUAL,
                    XOR -> true;
        };
    }

    private static Range withItself(BinaryOp function, Range x, double result) {
        if (function.isLogical()) {
            return x.isAnything() ? Range.truth(false, true) : Range.of(result);
        }
        return x.isUnbounded() || (!function.adds() && x.holds(0)) ? Range.ANYTHING : Range.of(result);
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
                if (full.isOpen()) {
                    double tested = test.name(test.repeatedAt(row, col));
                    ranges.name(cell, CellNames.ofChoice(tested, condition, ifTrue.name(i), ifFalse.name(j)));
                }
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

    /** Such as sigmoid(0), log(1) and tanh(40). A library that gives 0.5 for a sine has rounded, and another need not. */
    private static boolean isTrivial(double argument, double value) {
        return isShort(value) && (argument == 0 || value % 1 == 0 || !Double.isFinite(value));
    }

    /** A result of at most 21 significant bits, such as 2 ^ (-3), is the same in every library. */
    private static boolean isShort(double value) {
        return ((int) Double.doubleToRawLongBits(value) == 0 || Double.isNaN(value))
                && !(value != 0 && Math.abs(value) < Double.MIN_NORMAL);
    }
}
