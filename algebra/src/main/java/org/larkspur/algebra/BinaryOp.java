package org.larkspur.algebra;

/** The element-wise functions of two arguments. {@link #apply} defines them; vector kernels must agree with it. */
public enum BinaryOp {
    ADD("+"),
    SUBTRACT("-"),
    MULTIPLY("*"),
    DIVIDE("/"),
    POWER("^"),
    MODULO("%%"),
    INTEGER_DIVIDE("%/%"),
    MIN("min"),
    MAX("max"),
    LESS("<"),
    LESS_OR_EQUAL("<="),
    GREATER(">"),
    GREATER_OR_EQUAL(">="),
    EQUAL("=="),
    NOT_EQUAL("!="),
    AND("&"),
    OR("|"),
    XOR("xor");

    /** Under this size, a whole number plus another is exact. */
    public static final double SURE_MULTIPLES = 0x1p52;

    private final String symbol;

    BinaryOp(String symbol) {
        this.symbol = symbol;
    }

    public String symbol() {
        return symbol;
    }

    public double apply(double x, double y) {
        return switch (this) {
            case ADD -> x + y;
            case SUBTRACT -> x - y;
            case MULTIPLY -> x * y;
            case DIVIDE -> x / y;
            case POWER -> y == 2 ? x * x : y == -1 ? 1 / x : Math.pow(x, y);
            case MODULO -> remainder(x, y);
            case INTEGER_DIVIDE -> Math.floor(x / y);
            case MIN -> Math.min(x, y);
            case MAX -> Math.max(x, y);
            case LESS -> x < y ? 1 : 0;
            case LESS_OR_EQUAL -> x <= y ? 1 : 0;
            case GREATER -> x > y ? 1 : 0;
            case GREATER_OR_EQUAL -> x >= y ? 1 : 0;
            case EQUAL -> x == y ? 1 : 0;
            case NOT_EQUAL -> x != y ? 1 : 0;
            case AND -> x != 0 && y != 0 ? 1 : 0;
            case OR -> x != 0 || y != 0 ? 1 : 0;
            case XOR -> (x != 0) != (y != 0) ? 1 : 0;
        };
    }

    /**
     * It goes with the rounded quotient, so that 0.9 is a multiple of 0.1, and lies between zero and its divisor. Where that
     * quotient's product with the divisor could lose whole units, it is exact instead.
     */
    private static double remainder(double x, double y) {
        double times = Math.floor(x / y);
        if (Math.max(Math.abs(x), Math.abs(times)) < SURE_MULTIPLES) {
            return Math.clamp(x - times * y, Math.min(0, y), Math.max(0, y));
        }
        double rest = x % y;
        return rest == 0 ? 0 : (rest < 0) == (y < 0) ? rest : rest + y;
    }

    /** Whether the last bit of an argument can move the result by far more. */
    public boolean jumps() {
        return switch (this) {
            case ADD, SUBTRACT, MULTIPLY, DIVIDE, POWER, MIN, MAX -> false;
            case MODULO, INTEGER_DIVIDE -> true;
            case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, EQUAL, NOT_EQUAL, AND, OR, XOR -> true;
        };
    }

    public boolean adds() {
        return this == ADD || this == SUBTRACT;
    }

    /** Whether an operand of zero can give an infinity, with that zero's sign. */
    public boolean hasPole() {
        return this == DIVIDE || this == INTEGER_DIVIDE || this == POWER;
    }

    public boolean equates() {
        return this == EQUAL || this == NOT_EQUAL;
    }

    /** Whether every result is 0 or 1. */
    public boolean isLogical() {
        return switch (this) {
            case ADD, SUBTRACT, MULTIPLY, DIVIDE, POWER, MODULO, INTEGER_DIVIDE, MIN, MAX -> false;
            case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, EQUAL, NOT_EQUAL, AND, OR, XOR -> true;
        };
    }
}
