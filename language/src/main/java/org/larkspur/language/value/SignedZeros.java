package org.larkspur.language.value;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.kernels.ranges.RangedMatrix;

/** Zero times a value of either sign is 0 or -0. A range takes that for exact, but a division by it tells the two apart. */
final class SignedZeros {
    private boolean inDoubt;

    /** Hears of each step of a run in turn. No row is seen here, so any division in the rows may be by such a zero. */
    boolean mayBeToldApartBy(Lazy<?> node, RangedMatrix[] inputs) {
        if (node.value instanceof RowExpr recipe) {
            return inDoubt && recipe.op() instanceof RowOp.Binary(BinaryOp function) && function.hasPole();
        } else if (node.value instanceof Matrix result && node.recipe instanceof RangeRule.Ruled ruled) {
            inDoubt |= ruled.operator() == BinaryOp.MULTIPLY
                    && ((hasZero(inputs[0]) && mayChangeSign(inputs[1]))
                            || (hasZero(inputs[1]) && mayChangeSign(inputs[0])));
            return inDoubt
                    && ruled.operator() instanceof BinaryOp function
                    && function.hasPole()
                    && Arrays.stream(result.values()).anyMatch(Double::isInfinite);
        }
        return false;
    }

    private static boolean hasZero(RangedMatrix value) {
        return IntStream.range(0, value.size())
                .anyMatch(cell -> !value.full().get(cell).isPossiblyTrue());
    }

    private static boolean mayChangeSign(RangedMatrix value) {
        return IntStream.range(0, value.size())
                .anyMatch(cell -> value.full().get(cell).holds(0));
    }
}
