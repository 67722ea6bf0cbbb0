package org.larkspur.kernels.scan;

import static org.larkspur.kernels.scan.Lanes.LANES;
import static org.larkspur.kernels.scan.Lanes.SPECIES;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorOperators;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;

/**
 * {@link UnaryOp} and {@link BinaryOp} over {@link Lanes#padded} arrays. The common functions are vectorized, and agree
 * with their definitions to a few units in the last place. Each case stores its own result, so that no vector is boxed.
 */
public final class VectorFunctions {
    /** {@link #map} or {@link #mapByDefinition}. */
    public interface Library {
        void map(UnaryOp function, double[] in, double[] out, int count);
    }

    private VectorFunctions() {}

    public static void map(UnaryOp function, double[] in, double[] out, int count) {
        switch (function) {
            case NEGATE, ABS, SQRT -> algebraic(function, in, out, count);
            case EXP -> exp(in, out, count);
            case LOG -> log(in, out, count);
            case SIN -> sin(in, out, count);
            case COS -> cos(in, out, count);
            case TANH -> tanh(in, out, count);
            case SIGMOID -> sigmoid(in, out, count);
            case NOT, SIGN -> classify(function, in, out, count);
            case IS_NAN -> isNaN(in, out, count);
            default -> mapByDefinition(function, in, out, count);
        }
    }

    /** Whether {@link #map} gives the same bits as {@link #mapByDefinition}. */
    public static boolean isExact(UnaryOp function) {
        return switch (function) {
            case EXP, LOG, SIN, COS, TANH, SIGMOID -> false;
            default -> true;
        };
    }

    /** The index of the first value from {@code from} on that is infinite or under {@code least} in magnitude, or {@code count}. */
    public static int nextOutside(double[] values, int from, int count, double least) {
        int i = from;
        for (; i + LANES <= count; i += LANES) {
            DoubleVector size = at(values, i).abs();
            if (size.lt(least).or(size.eq(Double.POSITIVE_INFINITY)).anyTrue()) {
                break;
            }
        }
        while (i < count && !(Math.abs(values[i]) < least || Double.isInfinite(values[i]))) {
            i++;
        }
        return i;
    }

    /** Gives the same bits every time. The last bits of the vector functions change once they have been compiled. */
    public static void mapByDefinition(UnaryOp function, double[] in, double[] out, int count) {
        for (int i = 0; i < count; i++) {
            out[i] = function.apply(in[i]);
        }
    }

    public static void zip(BinaryOp function, double[] left, double[] right, double[] out, int count) {
        switch (function) {
            case ADD -> add(left, right, out, count);
            case SUBTRACT -> subtract(left, right, out, count);
            case MULTIPLY -> multiply(left, right, out, count);
            case DIVIDE -> divide(left, right, out, count);
            case MIN -> min(left, right, out, count);
            case MAX -> max(left, right, out, count);

            case LESS, LESS_OR_EQUAL, EQUAL, NOT_EQUAL -> compare(function, left, right, out, count);
            case GREATER -> compare(BinaryOp.LESS, right, left, out, count);
            case GREATER_OR_EQUAL -> compare(BinaryOp.LESS_OR_EQUAL, right, left, out, count);
            case AND, OR -> connect(function, left, right, out, count);
            case POWER -> power(left, right, out, count);
            default -> zipByDefinition(function, left, right, out, 0, count);
        }
    }

    private static void zipByDefinition(
            BinaryOp function, double[] left, double[] right, double[] out, int from, int to) {
        for (int i = from; i < to; i++) {
            out[i] = function.apply(left[i], right[i]);
        }
    }

    public static void shift(double[] in, double offset, double[] out, int count) {
        for (int i = 0; i < count; i += LANES) {
            at(in, i).add(offset).intoArray(out, i);
        }
    }

    /** {@code scale * (cell - shift)}. */
    public static void standardize(double[] in, double shift, double scale, double[] out, int count) {
        for (int i = 0; i < count; i += LANES) {
            at(in, i).sub(shift).mul(scale).intoArray(out, i);
        }
    }

    /** Turns one row, which starts at {@code from} and needs no padding, into {@code scale * (cell - shift)}. */
    public static void standardize(double[] cells, int from, double[] shifts, double[] scales) {
        int whole = SPECIES.loopBound(shifts.length);
        for (int j = 0; j < whole; j += LANES) {
            at(cells, from + j).sub(at(shifts, j)).mul(at(scales, j)).intoArray(cells, from + j);
        }
        for (int j = whole; j < shifts.length; j++) {
            cells[from + j] = (cells[from + j] - shifts[j]) * scales[j];
        }
    }

    /** {@code ifTrue} where the condition is not zero, and {@code ifFalse} elsewhere. */
    public static void choose(double[] condition, double[] ifTrue, double[] ifFalse, double[] out, int count) {
        for (int i = 0; i < count; i += LANES) {
            at(ifTrue, i).blend(at(ifFalse, i), at(condition, i).eq(0)).intoArray(out, i);
        }
    }

    /** {@code filling} where a tested cell is NaN, and {@code otherwise} elsewhere. */
    public static void fillGaps(double[] tested, double[] filling, double[] otherwise, double[] out, int count) {
        for (int i = 0; i < count; i += LANES) {
            DoubleVector cell = at(tested, i);
            at(filling, i).blend(at(otherwise, i), cell.eq(cell)).intoArray(out, i);
        }
    }

    private static void isNaN(double[] in, double[] out, int count) {
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector one = DoubleVector.broadcast(SPECIES, 1.0);
        for (int i = 0; i < count; i += LANES) {
            DoubleVector x = at(in, i);
            one.blend(zero, x.eq(x)).intoArray(out, i);
        }
    }

    private static void algebraic(UnaryOp function, double[] in, double[] out, int count) {
        for (int i = 0; i < count; i += LANES) {
            switch (function) {
                case NEGATE -> at(in, i).neg().intoArray(out, i);
                case ABS -> at(in, i).abs().intoArray(out, i);
                default -> at(in, i).sqrt().intoArray(out, i);
            }
        }
    }

    private static void exp(double[] in, double[] out, int count) {
        for (int i = 0; i < count; i += LANES) {
            at(in, i).lanewise(VectorOperators.EXP).intoArray(out, i);
        }
    }

    private static void log(double[] in, double[] out, int count) {
        for (int i = 0; i < count; i += LANES) {
            at(in, i).lanewise(VectorOperators.LOG).intoArray(out, i);
        }
    }

    private static void sin(double[] in, double[] out, int count) {
        for (int i = 0; i < count; i += LANES) {
            at(in, i).lanewise(VectorOperators.SIN).intoArray(out, i);
        }
    }

    private static void cos(double[] in, double[] out, int count) {
        for (int i = 0; i < count; i += LANES) {
            at(in, i).lanewise(VectorOperators.COS).intoArray(out, i);
        }
    }

    private static void tanh(double[] in, double[] out, int count) {
        for (int i = 0; i < count; i += LANES) {
            at(in, i).lanewise(VectorOperators.TANH).intoArray(out, i);
        }
    }

    private static void sigmoid(double[] in, double[] out, int count) {
        for (int i = 0; i < count; i += LANES) {
            DoubleVector exp = at(in, i).neg().lanewise(VectorOperators.EXP);
            DoubleVector one = DoubleVector.broadcast(SPECIES, 1.0);
            one.div(exp.add(one)).intoArray(out, i);
        }
    }

    private static void classify(UnaryOp function, double[] in, double[] out, int count) {
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector one = DoubleVector.broadcast(SPECIES, 1.0);
        for (int i = 0; i < count; i += LANES) {
            DoubleVector x = at(in, i);
            switch (function) {
                case NOT -> zero.blend(one, x.eq(zero)).intoArray(out, i);
                default -> x.blend(one, zero.lt(x)).blend(one.neg(), x.lt(zero)).intoArray(out, i);
            }
        }
    }

    private static void connect(BinaryOp function, double[] left, double[] right, double[] out, int count) {
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector one = DoubleVector.broadcast(SPECIES, 1.0);
        for (int i = 0; i < count; i += LANES) {
            DoubleVector second = one.blend(zero, at(right, i).eq(zero));
            if (function == BinaryOp.AND) {
                second.blend(zero, at(left, i).eq(zero)).intoArray(out, i);
            } else {
                one.blend(second, at(left, i).eq(zero)).intoArray(out, i);
            }
        }
    }

    /** Only a reciprocal is vectorized. Other powers are exact where they can be, and the vector library's are not. */
    private static void power(double[] left, double[] right, double[] out, int count) {
        DoubleVector one = DoubleVector.broadcast(SPECIES, 1.0);
        for (int i = 0; i < count; i += LANES) {
            if (at(right, i).eq(one.neg()).allTrue()) {
                one.div(at(left, i)).intoArray(out, i);
            } else {
                zipByDefinition(BinaryOp.POWER, left, right, out, i, Math.min(count, i + LANES));
            }
        }
    }

    private static void add(double[] left, double[] right, double[] out, int count) {
        for (int i = 0; i < count; i += LANES) {
            at(left, i).add(at(right, i)).intoArray(out, i);
        }
    }

    private static void subtract(double[] left, double[] right, double[] out, int count) {
        for (int i = 0; i < count; i += LANES) {
            at(left, i).sub(at(right, i)).intoArray(out, i);
        }
    }

    private static void multiply(double[] left, double[] right, double[] out, int count) {
        for (int i = 0; i < count; i += LANES) {
            at(left, i).mul(at(right, i)).intoArray(out, i);
        }
    }

    private static void divide(double[] left, double[] right, double[] out, int count) {
        for (int i = 0; i < count; i += LANES) {
            at(left, i).div(at(right, i)).intoArray(out, i);
        }
    }

    private static void min(double[] left, double[] right, double[] out, int count) {
        for (int i = 0; i < count; i += LANES) {
            at(left, i).min(at(right, i)).intoArray(out, i);
        }
    }

    private static void max(double[] left, double[] right, double[] out, int count) {
        for (int i = 0; i < count; i += LANES) {
            at(left, i).max(at(right, i)).intoArray(out, i);
        }
    }

    private static void compare(BinaryOp function, double[] left, double[] right, double[] out, int count) {
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector one = DoubleVector.broadcast(SPECIES, 1.0);
        for (int i = 0; i < count; i += LANES) {
            DoubleVector x = at(left, i);
            DoubleVector y = at(right, i);
            switch (function) {
                case LESS -> zero.blend(one, x.lt(y)).intoArray(out, i);
                case LESS_OR_EQUAL ->
                    zero.blend(one, x.compare(VectorOperators.LE, y)).intoArray(out, i);
                case EQUAL -> zero.blend(one, x.eq(y)).intoArray(out, i);
                default -> one.blend(zero, x.eq(y)).intoArray(out, i);
            }
        }
    }

    private static DoubleVector at(double[] values, int i) {
        return DoubleVector.fromArray(SPECIES, values, i);
    }
}
