package org.larkspur.accuracy;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Perturbation;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.planner.Question;
import org.larkspur.planner.rewrite.RowMemo;

/**
 * Makes a recipe's tests for equality and for zero, and its powers and absolute values of differences, take nearly equal values for equal. Another engine's rounding may make
 * a constant column equal to its mean, which random noise almost never does.
 */
record NearTies(Perturbation how, RowMemo<Exposure> exposures) {
    /** Of steps such as scaling, which leave a zero as it is, between a difference and its test. */
    private static final int MOST_STEPS = 6;

    /** @param form what a perturbed run has made of the script's {@code node} so far */
    RowExpr close(RowExpr node, RowExpr form) {
        int tested = switch (node.op()) {
            case RowOp.Binary(BinaryOp function)
            when function.equates()
                    || function == BinaryOp.AND
                    || function == BinaryOp.OR
                    || function == BinaryOp.XOR -> 2;
            case RowOp.Unary(UnaryOp function) when function == UnaryOp.NOT || function == UnaryOp.ABS -> 1;
            case RowOp.Binary(BinaryOp function) when function == BinaryOp.POWER -> 1;
            case RowOp.Choose _ -> 1;
            default -> 0;
        };
        if (tested == 0 || node.inputs().stream().map(exposures::of).noneMatch(Exposure::mayBeRounded)) {
            return form;
        }
        List<RowExpr> inputs = IntStream.range(0, form.inputs().size())
                .mapToObj(i -> i < tested && isTestForZero(node) ? zeroed(form.input(i), MOST_STEPS) : form.input(i))
                .toList();
        return equates(node) ? RowExpr.of(new RowOp.Perturbed(node.op(), how), inputs) : form.with(inputs);
    }

    /** Likewise for differences that are summed as they are. */
    Question close(Question sums) {
        Fragment fragment = sums.fragment();
        RowExpr terms = zeroed(fragment.operands().getFirst(), MOST_STEPS);
        return new Question(fragment.with(fragment.cohort(), List.of(terms)), sums.sites(), sums.origin());
    }

    private static boolean equates(RowExpr node) {
        return node.op() instanceof RowOp.Binary(BinaryOp function) && function.equates();
    }

    private static boolean isTestForZero(RowExpr node) {
        return !equates(node)
                || node.inputs().stream()
                        .anyMatch(side -> side.op() instanceof RowOp.Constant(Matrix row)
                                && Arrays.stream(row.values()).anyMatch(cell -> cell == 0));
    }

    private RowExpr zeroed(RowExpr value, int steps) {
        boolean keepsZeros = switch (value.op().unperturbed()) {
            case RowOp.Binary(BinaryOp function) ->
                function == BinaryOp.MULTIPLY || function == BinaryOp.DIVIDE || function == BinaryOp.POWER;
            case RowOp.Unary(UnaryOp function) -> function.apply(0) == 0 && !function.isLogical();
            case RowOp.Select _, RowOp.Concat _ -> true;
            default -> false;
        };
        if (value.op() instanceof RowOp.Binary(BinaryOp function) && function.adds()) {
            return RowExpr.of(new RowOp.Perturbed(value.op(), how), value.inputs());
        }
        return keepsZeros && steps > 0
                ? value.with(value.inputs().stream()
                        .map(input -> zeroed(input, steps - 1))
                        .toList())
                : value;
    }
}
