package org.larkspur.algebra.bounds;

import java.util.List;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;

/**
 * All that the cells of a value can be. The ends may be infinite, and the value may then be infinite too. Where it may be
 * NaN, the ends are NaN.
 */
public record Interval(double low, double high) {
    public static final Interval UNKNOWN = new Interval(Double.NaN, Double.NaN);
    public static final Interval ZERO = new Interval(0, 0);
    private static final Interval TRUTH = new Interval(0, 1);

    /** Room for sums that are taken in any order. */
    private static final double SLACK = 1 + 0x1p-30;

    /** The smallest interval around the values. */
    public static Interval around(double... values) {
        double low = Double.POSITIVE_INFINITY;
        double high = Double.NEGATIVE_INFINITY;
        for (double value : values) {
            low = Math.min(low, value);
            high = Math.max(high, value);
        }
        return new Interval(low, high);
    }

    /** The values of at most this size, with room for rounding. Terms that overflow may add up to NaN. */
    public static Interval upTo(double size) {
        return Double.isFinite(size * SLACK) ? around(-size * SLACK, size * SLACK) : UNKNOWN;
    }

    /** A step's interval, given those of its inputs. Nothing is known of a dataset. */
    public static Interval of(RowExpr node, List<Interval> inputs) {
        return switch (node.op()) {
            case RowOp.Source _, RowOp.Recall _ -> UNKNOWN;
            case RowOp.Constant(Matrix row) -> around(row.values());
            case RowOp.Perturbed perturbed -> {
                Interval plain = of(RowExpr.of(perturbed.op(), node.inputs()), inputs);
                yield plain.or(around(plain.low * SLACK, plain.high * SLACK, plain.low / SLACK, plain.high / SLACK));
            }
            case RowOp.HeldBy _ -> TRUTH;
            case RowOp.RandomFold fold -> new Interval(1, fold.count());
            case RowOp.Select _, RowOp.Keep _ -> inputs.getFirst();
            case RowOp.Concat _ -> inputs.stream().reduce(Interval::or).orElseThrow();
            case RowOp.Unary(UnaryOp function) -> inputs.getFirst().map(function);
            case RowOp.Binary(BinaryOp function) -> inputs.get(0).zip(function, inputs.get(1));
            case RowOp.Choose _
            when fillsMissing(node) -> inputs.get(1).or(inputs.get(2).wherePresent());
            case RowOp.Choose _ ->
                inputs.get(0).isZero() ? inputs.get(2) : inputs.get(1).or(inputs.get(2));
            case RowOp.Product(Matrix factor) -> upTo(inputs.getFirst().size() * mass(factor));
            case RowOp.Fold(RowFold function) ->
                inputs.getFirst().fold(function, node.input(0).cols());
        };
    }

    /** Whether the step gives its second input where its third is NaN, and its third elsewhere. */
    public static boolean fillsMissing(RowExpr choice) {
        return choice.op() instanceof RowOp.Choose
                && choice.input(0).equals(choice.input(2).map(UnaryOp.IS_NAN));
    }

    /** Of the cells that are not NaN. */
    private Interval wherePresent() {
        return Double.isNaN(size()) ? around(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY) : this;
    }

    /** The greatest magnitude, or NaN. */
    public double size() {
        return Math.max(Math.abs(low), Math.abs(high));
    }

    public boolean isFinite() {
        return Double.isFinite(size());
    }

    public boolean isZero() {
        return size() == 0;
    }

    public Interval or(Interval other) {
        return around(low, high, other.low, other.high);
    }

    Interval map(UnaryOp function) {
        return switch (function) {
            case NOT, IS_NAN, IS_INFINITE -> TRUTH;
            // Each is monotone wherever it is defined, and that is on one interval.
            case NEGATE, SIGN, SQRT, EXP, LOG, SIGMOID, ROUND, FLOOR, CEIL, ASIN, ACOS, ATAN, SINH, TANH ->
                around(function.apply(low), function.apply(high));
            case ABS, COSH -> around(function.apply(hasZero() ? 0 : nearestZero()), function.apply(size()));
            case SIN, COS -> isFinite() ? around(-1, 1) : UNKNOWN;
            case TAN -> UNKNOWN;
        };
    }

    Interval zip(BinaryOp function, Interval right) {
        return switch (function) {
            case ADD, SUBTRACT, MIN, MAX -> corners(function, right);
            case MULTIPLY ->
                (hasZero() && !right.isFinite()) || (right.hasZero() && !isFinite())
                        ? UNKNOWN
                        : corners(function, right);
            case DIVIDE, INTEGER_DIVIDE -> right.hasZero() ? UNKNOWN : corners(function, right);
            case POWER -> power(right);
            case MODULO -> UNKNOWN;
            case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, EQUAL, NOT_EQUAL, AND, OR, XOR -> TRUTH;
        };
    }

    private Interval power(Interval exponent) {
        if (exponent.low == 2 && exponent.high == 2) {
            return map(UnaryOp.ABS).corners(BinaryOp.POWER, exponent);
        } else if (exponent.isFinite() && (low > 0 || (low == 0 && exponent.low > 0))) {
            return corners(BinaryOp.POWER, exponent);
        }
        boolean natural = exponent.low == exponent.high && exponent.low > 0 && exponent.low % 1 == 0;
        return natural ? upTo(Math.pow(size(), exponent.low)) : UNKNOWN;
    }

    private Interval fold(RowFold function, int cols) {
        return switch (function) {
            case SUM -> low >= 0 ? around(low, high * cols * SLACK) : upTo(size() * cols);
            case PRODUCT -> upTo(Math.pow(Math.max(1, size()), cols));
            case MIN, MAX -> this;
            case INDEX_OF_MIN, INDEX_OF_MAX -> around(1, cols);
        };
    }

    private Interval corners(BinaryOp function, Interval right) {
        return around(
                function.apply(low, right.low),
                function.apply(low, right.high),
                function.apply(high, right.low),
                function.apply(high, right.high));
    }

    private boolean hasZero() {
        return low <= 0 && high >= 0;
    }

    private double nearestZero() {
        return Math.min(Math.abs(low), Math.abs(high));
    }

    private static double mass(Matrix factor) {
        double sum = 0;
        for (double weight : factor.values()) {
            sum += Math.abs(weight);
        }
        return sum;
    }
}
