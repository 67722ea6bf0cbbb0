package org.larkspur.site.policy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.DoubleStream;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * Names a sum of a model's scores by all but the sizes of its weights. Unless a score is tested, the part rule asks only which weights
 * are zero. So the iterations of a fit have one name, and are judged once.
 */
final class ScoreShape {
    private ScoreShape() {}

    /** Empty if the fragment has no score, if a test or a filter rests on one, or if its judgement depends on what is released. */
    static Optional<Lineage> of(Fragment fragment) {
        Fragment sum = fragment instanceof Fragment.KeptGramProduct product ? product.asCross() : fragment;
        if (!(sum instanceof Fragment.Sums || sum instanceof Fragment.Cross)) {
            return Optional.empty();
        }
        Map<RowExpr, RowExpr> shapes = new HashMap<>();
        for (RowExpr step : RowExpr.inputsFirst(sum.roots())) {
            List<RowExpr> inputs = step.inputs().stream()
                    .map(input -> shapes.getOrDefault(input, input))
                    .toList();
            if (step.op() instanceof RowOp.Product(Matrix factor)) {
                shapes.put(step, inputs.getFirst().times(onesWhereNonZero(factor)));
            } else if (step.inputs().stream().anyMatch(shapes::containsKey)) {
                if (step.op().isLogical()) {
                    return Optional.empty();
                }
                shapes.put(step, step.with(inputs));
            }
        }
        if (shapes.isEmpty() || sum.cohort().filters().stream().anyMatch(shapes::containsKey)) {
            return Optional.empty();
        }
        List<RowExpr> operands = sum.operands().stream()
                .map(operand -> shapes.getOrDefault(operand, operand))
                .toList();
        return Optional.of(Lineage.of(fragment.getClass().getName())
                .add(sum.with(sum.cohort(), operands).lineage())
                .build());
    }

    private static Matrix onesWhereNonZero(Matrix factor) {
        return new Matrix(
                factor.rows(),
                factor.cols(),
                DoubleStream.of(factor.values())
                        .map(weight -> weight == 0 ? 0 : 1)
                        .toArray());
    }
}
