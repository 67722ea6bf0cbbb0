package org.larkspur.accuracy.ranges;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.kernels.ranges.Range;

/**
 * Tells a recipe that may divide by a difference which has cancelled, as {@code 1 / (x - m)} may, or take its logarithm, root or
 * power. Most fits have a pole that no row can meet, as in {@code 1 / (1 + exp(-z))}, and need no slow pass in each turn for that.
 */
final class Poles {
    private static final Set<UnaryOp> POSITIVE = Set.of(UnaryOp.EXP, UnaryOp.SIGMOID, UnaryOp.COSH);
    private static final Set<UnaryOp> NEVER_NEGATIVE = Set.of(UnaryOp.ABS, UnaryOp.SQRT);

    /** What is known of a step's sign without its rows, from the least to the most. */
    enum Sign {
        ANY,
        NEVER_NEGATIVE,
        POSITIVE
    }

    /**
     * @param mayCancel whether it may be zero but for rounding
     * @param isLink whether it has the exponential or sigmoid of a rounded value in it. So {@code 1 - p} is not taken to cancel.
     * @param carries whether it has a rounded broadcast value in it
     */
    record Shape(Sign sign, boolean mayCancel, boolean isLink, boolean carries) {}

    private Poles() {}

    static boolean mayBeMetIn(RangeCheck check) {
        List<RowExpr> nodes = check.nodes();
        boolean[] rounded = check.rounded();
        Shape[] shapes = new Shape[nodes.size()];
        for (int at = 0; at < shapes.length; at++) {
            RangeCheck.Step step = check.steps().get(at);
            List<Shape> inputs =
                    step.inputs().stream().map(input -> shapes[input]).toList();
            if (meetsPole(nodes.get(at), inputs)) {
                return true;
            }
            shapes[at] = shapeOf(nodes.get(at), step, inputs, rounded[at]);
        }
        return false;
    }

    static Shape shapeOf(RowExpr node, RangeCheck.Step step, List<Shape> inputs, boolean rounded) {
        boolean carries = step.isRanged() || inputs.stream().anyMatch(Shape::carries);
        Sign sign = signOf(node, inputs);
        boolean isLink = inputs.stream().anyMatch(Shape::isLink)
                || (carries && node.op() instanceof RowOp.Unary unary && POSITIVE.contains(unary.function()));
        boolean holdsZero = holdsZero(step);
        boolean cancels = holdsZero
                || (sign != Sign.POSITIVE
                        && (inputs.stream().anyMatch(Shape::mayCancel) || (sign == Sign.ANY && adds(node) && !isLink)));
        return new Shape(holdsZero ? Sign.ANY : sign, rounded && cancels, isLink, carries);
    }

    static boolean meetsPole(RowExpr node, List<Shape> inputs) {
        return switch (node.op()) {
            case RowOp.Unary(UnaryOp function) ->
                (function == UnaryOp.LOG || function == UnaryOp.SQRT) && inputs.getFirst().mayCancel;
            case RowOp.Binary(BinaryOp function) when function == BinaryOp.DIVIDE -> inputs.getLast().mayCancel;
            case RowOp.Binary(BinaryOp function)
            when function == BinaryOp.POWER -> inputs.getFirst().mayCancel && !isPolynomial(node);
            default -> false;
        };
    }

    private static boolean isPolynomial(RowExpr power) {
        return power.input(1).op() instanceof RowOp.Constant(Matrix exponents)
                && Arrays.stream(exponents.values()).allMatch(exponent -> exponent >= 0 && exponent % 1 == 0);
    }

    private static boolean adds(RowExpr node) {
        return node.op() instanceof RowOp.Product
                || node.op().equals(new RowOp.Fold(RowFold.SUM))
                || (node.op() instanceof RowOp.Binary(BinaryOp function) && function.adds());
    }

    private static boolean holdsZero(RangeCheck.Step step) {
        Matrix ends = step.ends();
        for (int cell = 0; cell < ends.cols(); cell++) {
            if (new Range(ends.get(0, cell), ends.get(1, cell)).holds(0)) {
                return true;
            }
        }
        return false;
    }

    private static Sign signOf(RowExpr node, List<Shape> inputs) {
        List<Sign> signs = inputs.stream().map(Shape::sign).sorted().toList();
        return switch (node.op()) {
            case RowOp.Constant(Matrix row) -> signOf(row);
            case RowOp.Unary(UnaryOp function) when POSITIVE.contains(function) -> Sign.POSITIVE;
            case RowOp.Unary(UnaryOp function)
            when NEVER_NEGATIVE.contains(function) ->
                signs.getFirst() == Sign.POSITIVE ? Sign.POSITIVE : Sign.NEVER_NEGATIVE;
            case RowOp.Binary _ when RangeCheck.isSquare(node) -> Sign.NEVER_NEGATIVE;
            case RowOp.Binary(BinaryOp function) ->
                switch (function) {
                    case ADD -> signs.getFirst() == Sign.ANY ? Sign.ANY : signs.getLast();
                    case MAX -> signs.getLast();
                    case MULTIPLY -> node.input(0).equals(node.input(1)) ? Sign.NEVER_NEGATIVE : signs.getFirst();
                    case DIVIDE, MIN -> signs.getFirst();
                    default -> Sign.ANY;
                };
            case RowOp.Fold(RowFold function) when function == RowFold.SUM -> signs.getFirst();
            case RowOp.Select _, RowOp.Concat _ -> signs.getFirst();
            default -> Sign.ANY;
        };
    }

    private static Sign signOf(Matrix cells) {
        boolean positive = cells.values().length > 0;
        for (double cell : cells.values()) {
            if (!(cell >= 0)) {
                return Sign.ANY;
            }
            positive &= cell > 0;
        }
        return positive ? Sign.POSITIVE : Sign.NEVER_NEGATIVE;
    }
}
