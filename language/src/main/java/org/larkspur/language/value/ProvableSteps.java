package org.larkspur.language.value;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.kernels.ranges.Range;
import org.larkspur.kernels.ranges.RangedMatrix;

/**
 * The central steps that a proof may pass: those that move cells, and those whose rule is {@link RangeRule.Bounding}. Any other
 * ends the proof, so that a new operator cannot make one false. So does a rounded value that meets an infinity or NaN.
 */
final class ProvableSteps {
    /** Whether some step has made 0 or -0 of a rounded value. A range takes that for exact, but a division tells the two apart. */
    private boolean zeroMayHaveEitherSign;

    /** Hears of each step of a run in turn, once it has its value. */
    boolean allow(Lazy<?> node) {
        // No row is seen here, so any division in the rows may be by such a zero.
        return !(zeroMayHaveEitherSign
                && node.value instanceof RowExpr recipe
                && recipe.op() instanceof RowOp.Binary(BinaryOp function)
                && function.hasPole());
    }

    boolean allow(RangeRule.Ruled step, RangedMatrix[] inputs, RangedMatrix result) {
        if (!(step.rule() instanceof RangeRule.Bounding)) {
            return step.rule() == RangeRule.MOVES;
        }
        boolean rounded = !result.isExact() || !Arrays.stream(inputs).allMatch(RangedMatrix::isExact);
        boolean finite = result.isFinite() && Arrays.stream(inputs).allMatch(RangedMatrix::isFinite);
        if (rounded && !finite && !roundsOnlyFiniteCells(step.operator(), inputs, result)) {
            return false;
        }
        BinaryOp function = step.operator() instanceof BinaryOp binary ? binary : null;
        boolean zerosArePositive = (function != null && (function.isLogical() || function.adds()))
                || (step.operator() instanceof UnaryOp test && test.isLogical());
        zeroMayHaveEitherSign |= rounded && !zerosArePositive && hasExactZero(result);
        return !(function != null && function.hasPole() && hasInfinity(result.value()));
    }

    /** In a step that goes cell by cell, a missing cell does not meet the rounded ones beside it. Nor does an arm that is not taken. */
    private static boolean roundsOnlyFiniteCells(Object operator, RangedMatrix[] inputs, RangedMatrix result) {
        boolean chooses = operator.equals("ifelse");
        if (!(chooses || operator instanceof UnaryOp || operator instanceof BinaryOp)) {
            return false;
        }
        for (int cell = 0; cell < result.size(); cell++) {
            List<Range> ranges = new ArrayList<>();
            for (RangedMatrix input : inputs) {
                ranges.add(input.full().get(input.repeatedAt(cell / result.cols(), cell % result.cols())));
            }
            if (chooses && !ranges.getFirst().isOpen()) {
                ranges.clear();
            }
            ranges.add(result.full().get(cell));
            if (ranges.stream().anyMatch(Range::isOpen)
                    && !ranges.stream().allMatch(range -> Double.isFinite(range.size()))) {
                return false;
            }
        }
        return true;
    }

    private static boolean hasExactZero(RangedMatrix value) {
        return IntStream.range(0, value.size())
                .anyMatch(cell -> !value.full().get(cell).isPossiblyTrue());
    }

    private static boolean hasInfinity(Matrix value) {
        return Arrays.stream(value.values()).anyMatch(Double::isInfinite);
    }
}
