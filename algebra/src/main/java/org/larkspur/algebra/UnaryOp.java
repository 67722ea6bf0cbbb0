package org.larkspur.algebra;

/** The element-wise functions of one argument. {@link #apply} defines them; vector kernels must agree with it. */
public enum UnaryOp {
    NEGATE,
    NOT,
    ABS,
    SIGN,
    SQRT,
    EXP,
    LOG,
    SIGMOID,
    ROUND,
    FLOOR,
    CEIL,
    SIN,
    COS,
    TAN,
    ASIN,
    ACOS,
    ATAN,
    SINH,
    COSH,
    TANH,
    IS_NAN,
    IS_INFINITE;

    public double apply(double x) {
        return switch (this) {
            case NEGATE -> -x;
            case NOT -> x == 0 ? 1 : 0;
            case ABS -> Math.abs(x);
            case SIGN -> Math.signum(x);
            case SQRT -> Math.sqrt(x);
            case EXP -> Math.exp(x);
            case LOG -> Math.log(x);
            case SIGMOID -> 1 / (1 + Math.exp(-x));
            case ROUND -> Math.abs(x) < 0x1p52 ? Math.round(x) : x;
            case FLOOR -> Math.floor(x);
            case CEIL -> Math.ceil(x);
            case SIN -> Math.sin(x);
            case COS -> Math.cos(x);
            case TAN -> Math.tan(x);
            case ASIN -> Math.asin(x);
            case ACOS -> Math.acos(x);
            case ATAN -> Math.atan(x);
            case SINH -> Math.sinh(x);
            case COSH -> Math.cosh(x);
            case TANH -> Math.tanh(x);
            case IS_NAN -> Double.isNaN(x) ? 1 : 0;
            case IS_INFINITE -> Double.isInfinite(x) ? 1 : 0;
        };
    }

    /**
     * Whether the last bit of an argument can move the result by far more. A root is continuous, but at zero it makes
     * eight digits of an error in the sixteenth.
     */
    public boolean jumps() {
        return switch (this) {
            case NOT, SIGN, ROUND, FLOOR, CEIL, SQRT, IS_NAN, IS_INFINITE -> true;
            case NEGATE, ABS, EXP, LOG, SIGMOID, SIN, COS, TAN, ASIN, ACOS, ATAN, SINH, COSH, TANH -> false;
        };
    }

    /** Whether libraries round it differently. */
    public boolean isTranscendental() {
        return switch (this) {
            case EXP, LOG, SIGMOID, SIN, COS, TAN, ASIN, ACOS, ATAN, SINH, COSH, TANH -> true;
            case NEGATE, NOT, ABS, SIGN, SQRT, ROUND, FLOOR, CEIL, IS_NAN, IS_INFINITE -> false;
        };
    }

    /** Whether it is a sine or a cosine. */
    public boolean isWave() {
        return this == SIN || this == COS;
    }

    /**
     * The next double towards zero, if a wave's result of 1 or -1 misses its peak by so much that some libraries give that one.
     * Otherwise the result itself. A whole result would pass for exact.
     */
    public double offPeak(double x, double result) {
        boolean misses =
                isWave() && Math.abs(result) == 1 && Math.abs(this == SIN ? Math.cos(x) : Math.sin(x)) > 0x1p-30;
        return misses ? Math.nextAfter(result, 0) : result;
    }

    /** Whether every result is 0 or 1. */
    public boolean isLogical() {
        return this == NOT || this == IS_NAN || this == IS_INFINITE;
    }
}
