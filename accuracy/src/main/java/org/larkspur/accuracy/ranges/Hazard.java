package org.larkspur.accuracy.ranges;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.kernels.ranges.Range;

/** The worst that a recipe does to a rounded value, as far as can be told without its rows. */
enum Hazard {
    /** Sums and products, whose errors the perturbed runs measure well. */
    NONE,
    /** A curved function that has no pole or edge, and is harmless unless its argument has hardly a digit. */
    SMOOTH,
    /** Any other curved function. */
    CURVE,
    /** A bend, where the result does not jump. */
    CLAMP,
    /** A comparison, a rounding or a choice. */
    JUMP,
    /** A broadcast value has a kink already, wide enough to matter. */
    KINK;

    private static final double NEGLIGIBLE = 0x1p-36;
    private static final Set<UnaryOp> WITHOUT_POLES = Set.of(
            UnaryOp.EXP,
            UnaryOp.SIGMOID,
            UnaryOp.SIN,
            UnaryOp.COS,
            UnaryOp.ATAN,
            UnaryOp.SINH,
            UnaryOp.COSH,
            UnaryOp.TANH);

    static Hazard of(RangeCheck check) {
        return ofEachStep(check).max(Comparator.naturalOrder()).orElseThrow();
    }

    /** Whether the recipe gives a rounded value to a jump, whatever else it does. */
    static boolean jumps(RangeCheck check) {
        return ofEachStep(check).anyMatch(hazard -> hazard == JUMP);
    }

    /** Whether rounded values have given a cell that is not finite. Even sums and products jump there, and in all runs alike. */
    static boolean mayHaveOverflowed(RangeCheck check, Matrix answer) {
        if (Arrays.stream(answer.values()).allMatch(Double::isFinite)) {
            return false;
        }
        boolean[] rounded = check.rounded();
        return check.roots().stream().anyMatch(root -> rounded[root]);
    }

    private static Stream<Hazard> ofEachStep(RangeCheck check) {
        List<RowExpr> nodes = check.nodes();
        boolean[] rounded = check.rounded();
        int operands = check.fragment().operands().size();
        Hazard ofFilters = check.roots().stream().skip(operands).anyMatch(filter -> rounded[filter]) ? JUMP : NONE;
        return Stream.concat(
                Stream.of(ofFilters), IntStream.range(0, nodes.size()).mapToObj(at -> {
                    List<Integer> inputs = check.steps().get(at).inputs();
                    return ofStep(
                            nodes.get(at),
                            check.steps().get(at),
                            input -> rounded[inputs.get(input)],
                            () -> check.steps().get(inputs.getLast()));
                }));
    }

    /** @param rounded whether each of the node's inputs is */
    static Hazard ofStep(
            RowExpr node, RangeCheck.Step step, IntPredicate rounded, Supplier<RangeCheck.Step> lastInput) {
        if (step.hasKink()) {
            return isWide(step.ends()) ? KINK : CURVE;
        } else if (IntStream.range(0, node.inputs().size()).noneMatch(rounded)) {
            return NONE;
        }
        return switch (node.op()) {
            case RowOp.Unary(UnaryOp function) when function == UnaryOp.NEGATE -> NONE;
            case RowOp.Unary(UnaryOp function) when function == UnaryOp.ABS -> CLAMP;
            case RowOp.Unary(UnaryOp function) when WITHOUT_POLES.contains(function) -> SMOOTH;
            case RowOp.Unary(UnaryOp function) ->
                function.isTranscendental() || function == UnaryOp.SQRT ? CURVE : JUMP;
            case RowOp.Binary(BinaryOp function) ->
                switch (function) {
                    case ADD, SUBTRACT, MULTIPLY -> NONE;
                    case POWER -> RangeCheck.isSquare(node) && !rounded.test(1) ? NONE : CURVE;
                    case DIVIDE -> mayBeNoise(node.input(1), lastInput.get()) ? CURVE : NONE;
                    case MIN, MAX -> CLAMP;
                    default -> JUMP;
                };
            case RowOp.Choose _ -> rounded.test(0) ? JUMP : NONE;
            case RowOp.Fold(RowFold function) ->
                switch (function) {
                    case SUM, PRODUCT -> NONE;
                    case MIN, MAX -> CLAMP;
                    default -> JUMP;
                };
            default -> NONE;
        };
    }

    /** Or zero, for an exact divisor: it makes a pole of a dividend that is noise. */
    private static boolean mayBeNoise(RowExpr divisor, RangeCheck.Step step) {
        if (!(divisor.op() instanceof RowOp.Constant(Matrix row))) {
            return true;
        }
        Matrix ends = step.ends();
        return IntStream.range(0, row.cols())
                .anyMatch(cell -> row.get(0, cell) == 0
                        || (step.isRanged() && new Range(ends.get(0, cell), ends.get(1, cell)).isNoise()));
    }

    private static boolean isWide(Matrix ends) {
        double widest = 0;
        double largest = 0;
        for (int cell = 0; cell < ends.cols(); cell++) {
            Range kink = new Range(ends.get(2, cell), ends.get(3, cell));
            widest = Math.max(widest, kink.width());
            largest = Double.isFinite(kink.size()) ? Math.max(largest, kink.size()) : largest;
        }
        return widest > NEGLIGIBLE * largest;
    }
}
