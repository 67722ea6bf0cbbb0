package org.larkspur.site.policy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * Names a sum by all but the sizes of its scores' weights. Unless a score is tested, the part rule asks only which weights are zero.
 * So the iterations of a fit have one name, and are judged once.
 */
final class ScoreShape {
    private ScoreShape() {}

    static Lineage of(Fragment fragment) {
        Fragment sum = fragment instanceof Fragment.KeptGramProduct product ? product.asCross() : fragment;
        Map<RowExpr, RowExpr> shapes = new HashMap<>();
        for (RowExpr step : RowExpr.inputsFirst(sum.roots())) {
            List<RowExpr> inputs = step.inputs().stream()
                    .map(input -> shapes.getOrDefault(input, input))
                    .toList();
            if (step.op() instanceof RowOp.Product(Matrix factor)) {
                shapes.put(step, inputs.getFirst().times(onesWhereNonZero(factor)));
            } else if (step.inputs().stream().anyMatch(shapes::containsKey)) {
                if (step.op().isLogical()) {
                    return fragment.lineage();
                }
                shapes.put(step, step.with(inputs));
            }
        }
        if (sum.cohort().filters().stream().anyMatch(shapes::containsKey)) {
            return fragment.lineage();
        }
        Lineage.Builder name =
                Lineage.of(fragment.getClass().getName()).add(sum.cohort().lineage());
        sum.operands()
                .forEach(operand ->
                        name.add(shapes.getOrDefault(operand, operand).lineage()));
        return name.build();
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
