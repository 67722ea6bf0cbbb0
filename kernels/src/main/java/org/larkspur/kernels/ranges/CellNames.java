package org.larkspur.kernels.ranges;

import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;

/**
 * Value numbering for cells. Two cells with one name hold one value in every engine, whichever value that is, so they are
 * equal although their ranges are open. A cell that is selected or copied keeps its name, and the same function of the same
 * names has the same name. A name is a hash in the form of a double, so that whatever moves cells can move names. A negated
 * value has the negated name.
 */
public final class CellNames {
    /** Of a cell that is not known to be any other. */
    public static final double NONE = 0;

    private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;
    private static final long EXACT = -1;
    private static final long UNARY = 1 << 8;
    private static final long CHOICE = 1 << 9;

    private CellNames() {}

    /** A new name, from 1 up to 2. */
    public static double of(long seed, long more) {
        long bits = (seed ^ (seed >>> 31)) * GOLDEN_RATIO;
        bits = (Long.rotateLeft(bits, 27) + more + 1) * GOLDEN_RATIO;
        bits = (bits ^ (bits >>> 29)) * GOLDEN_RATIO;
        return Double.longBitsToDouble(Double.doubleToRawLongBits(1) | (bits >>> 12));
    }

    static double ofExact(double value) {
        double name = of(EXACT, Double.doubleToLongBits(Math.abs(value)));
        return value < 0 ? -name : name;
    }

    static double of(UnaryOp function, double name, Range x) {
        if (function == UnaryOp.NEGATE || (function == UnaryOp.ABS && x.high() <= 0)) {
            return -name;
        } else if (function == UnaryOp.ABS && x.low() >= 0) {
            return name;
        }
        return mixed(UNARY + function.ordinal(), function == UnaryOp.ABS ? Math.abs(name) : name, 1);
    }

    static double of(BinaryOp function, double left, Range x, double right, Range y) {
        return switch (function) {
            case ADD -> ofSum(left, x, right, y);
            case SUBTRACT -> ofSum(left, x, -right, y);
            case MULTIPLY -> isUnit(x) ? x.low() * right : isUnit(y) ? y.low() * left : ofProduct(left, right);
            case DIVIDE ->
                isUnit(y)
                        ? y.low() * left
                        : Math.signum(left * right) * mixed(function.ordinal(), Math.abs(left), Math.abs(right));
            case POWER -> is(y, 1) ? left : is(y, 2) ? ofProduct(left, left) : mixed(function.ordinal(), left, right);
            case MIN, MAX -> {
                boolean greatest = function == BinaryOp.MAX;
                if (left == right || (greatest ? x.low() >= y.high() : x.high() <= y.low())) {
                    yield left;
                }
                yield (greatest ? y.low() >= x.high() : y.high() <= x.low())
                        ? right
                        : mixed(function.ordinal(), Math.min(left, right), Math.max(left, right));
            }
            default -> mixed(function.ordinal(), left, right);
        };
    }

    static double ofChoice(double test, Range x, double ifTrue, double ifFalse) {
        if (x.isSurelyTrue() || ifTrue == ifFalse) {
            return ifTrue;
        }
        return x.isPossiblyTrue() ? mixed(CHOICE, mixed(CHOICE, test, ifTrue), ifFalse) : ifFalse;
    }

    private static double ofSum(double left, Range x, double right, Range y) {
        if (vanishesBeside(x, y) || vanishesBeside(y, x)) {
            return vanishesBeside(x, y) ? right : left;
        }
        double first = Math.abs(left) < Math.abs(right) ? left : right;
        double second = Math.abs(left) < Math.abs(right) ? right : left;
        return Math.signum(first) * mixed(BinaryOp.ADD.ordinal(), Math.abs(first), Math.signum(first) * second);
    }

    /** Whether adding the term leaves the other as it is. Below a power of two, places are half as large. */
    private static boolean vanishesBeside(Range term, Range other) {
        double least = Math.min(Math.abs(other.low()), Math.abs(other.high()));
        return is(term, 0) || (other.isSurelyTrue() && term.size() < Math.ulp(least) / 4);
    }

    private static double ofProduct(double left, double right) {
        double x = Math.abs(left);
        double y = Math.abs(right);
        return Math.signum(left * right) * mixed(BinaryOp.MULTIPLY.ordinal(), Math.min(x, y), Math.max(x, y));
    }

    private static double mixed(long function, double one, double other) {
        return one == NONE || other == NONE
                ? NONE
                : of(
                        Double.doubleToRawLongBits(of(function, Double.doubleToRawLongBits(one))),
                        Double.doubleToRawLongBits(other));
    }

    private static boolean is(Range range, double value) {
        return range.low() == value && range.high() == value;
    }

    private static boolean isUnit(Range range) {
        return is(range, 1) || is(range, -1);
    }
}
