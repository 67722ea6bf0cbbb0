package org.larkspur.site.policy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.filter.Exemptions;

/**
 * Names a sum by all that the part rule reads of it. Of a weight that no test rests on, the rule asks only whether it is zero. So it does of an
 * approved script's shifts, scales, fills and caps. A fit's iterations and its perturbed runs thus have one name, and are judged once.
 */
final class SumShape {
    private SumShape() {}

    /** @param isProcedure its constants then count too, since a clip's limit is an edge */
    static Lineage of(Fragment fragment, boolean isProcedure) {
        Fragment sum = fragment instanceof Fragment.KeptGramProduct product ? product.asCross() : fragment;
        Set<RowExpr> tested =
                RecipeOutlines.testedIn(sum.operands(), sum.cohort().filters());
        Map<RowExpr, Lineage> shapes = new HashMap<>();
        for (RowExpr step : RowExpr.inputsFirst(sum.operands(), tested::contains)) {
            Lineage.Builder shape = Lineage.of("shape");
            switch (step.op()) {
                case RowOp.Product(Matrix factor) -> addKinds(factor, false, shape.add("product"));
                case RowOp.Constant(Matrix row) when !isProcedure -> addKinds(row, true, shape.add("constant"));
                case RowOp.Select(int[] columns) -> shape.add("select").add(columns);
                case RowOp.Unary _, RowOp.Binary _, RowOp.Choose _, RowOp.Concat _, RowOp.Fold _ ->
                    shape.add(step.op().toString());
                default -> shape.add(step.lineage());
            }
            step.inputs().forEach(input -> shape.add(shapes.getOrDefault(input, input.lineage())));
            shapes.put(step, shape.build());
        }
        Lineage.Builder name =
                Lineage.of(fragment.getClass().getName()).add(sum.cohort().lineage());
        List<RowExpr> operands = sum.operands();
        operands.forEach(operand -> name.add(shapes.getOrDefault(operand, operand.lineage())));
        if (!isProcedure && !tested.isEmpty()) {
            // Whether the pieces beside a comparison meet depends on their constants.
            Exemptions.jointsIn(operands).stream()
                    .map(RowExpr::lineage)
                    .sorted()
                    .forEach(name::add);
        }
        return name.build();
    }

    /** @param marksOnes since a term that is multiplied by one may be a count */
    private static void addKinds(Matrix numbers, boolean marksOnes, Lineage.Builder shape) {
        double[] values = numbers.values();
        shape.add(numbers.rows()).add(numbers.cols());
        long kinds = 0;
        for (int at = 0; at < values.length; at++) {
            kinds = kinds << 2 | (values[at] == 0 ? 0 : marksOnes && values[at] == 1 ? 1 : 2);
            if (at % (Long.SIZE / 2) == 0) {
                shape.add(kinds);
            }
        }
        shape.add(kinds);
    }
}
