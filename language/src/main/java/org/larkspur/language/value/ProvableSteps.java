package org.larkspur.language.value;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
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
        if (rounded && !(result.isFinite() && Arrays.stream(inputs).allMatch(RangedMatrix::isFinite))) {
            return false;
        }
        BinaryOp function = step.operator() instanceof BinaryOp binary ? binary : null;
        boolean zerosArePositive = function != null && (function.isLogical() || function.adds());
        zeroMayHaveEitherSign |= rounded && !zerosArePositive && hasExactZero(result);
        return !(function != null && function.hasPole() && hasInfinity(result.value()));
    }

    private static boolean hasExactZero(RangedMatrix value) {
        return IntStream.range(0, value.size())
                .anyMatch(cell -> !value.full().get(cell).isPossiblyTrue());
    }

    private static boolean hasInfinity(Matrix value) {
        return Arrays.stream(value.values()).anyMatch(Double::isInfinite);
    }
}
