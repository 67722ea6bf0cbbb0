package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * Makes recipes small enough to remember. The {@link PartRule} computes only what a test rests on. Of any other product it reads
 * which weights are zero, and the powers of two of the least and the largest column. An <i>outline</i> has weights that agree with
 * the true ones in just that, so that all the turns of a loop can share a few matrices.
 */
final class RecipeOutlines {
    private static final int FEWEST_WEIGHTS = 64;

    /** An outlined product is multiplied by this value, which no site holds, so that nothing can compute it. */
    private static final RowExpr UNKNOWN =
            RowExpr.of(new RowOp.Recall(Lineage.of("outlined").build(), 1), List.of());

    private RecipeOutlines() {}

    /** The steps whose values the rule may have to compute: all beneath a filter, a comparison or another jump. */
    static Set<RowExpr> testedIn(Collection<RowExpr> recipes, Collection<RowExpr> filters) {
        List<RowExpr> tests = new ArrayList<>(filters);
        RowExpr.inputsFirst(recipes).stream().filter(RecipeOutlines::jumps).forEach(tests::add);
        return new HashSet<>(RowExpr.inputsFirst(tests));
    }

    static boolean anyAmong(Set<RowExpr> steps) {
        return steps.contains(UNKNOWN);
    }

    /** Gives each of the recipes, by identity, its outline. */
    static Map<RowExpr, RowExpr> of(Collection<RowExpr> recipes, Set<RowExpr> tested) {
        Map<RowExpr, RowExpr> outlines = new IdentityHashMap<>();
        Map<RowExpr, RowExpr> distinct = new HashMap<>();
        Map<Lineage, Matrix> weights = new HashMap<>();
        for (RowExpr step : RowExpr.inputsFirst(recipes)) {
            List<RowExpr> inputs = step.inputs().stream().map(outlines::get).toList();
            RowExpr outline = step.with(inputs);
            if (step.op() instanceof RowOp.Product(Matrix factor)
                    && factor.values().length >= FEWEST_WEIGHTS
                    && !tested.contains(step)) {
                Matrix rough = outlineOf(factor);
                if (Arrays.equals(rough.values(), factor.values())) {
                    weights.putIfAbsent(factor.lineage(), factor);
                } else {
                    RowExpr product = inputs.getFirst().times(weights.computeIfAbsent(rough.lineage(), _ -> rough));
                    outline = product.zip(BinaryOp.MULTIPLY, UNKNOWN);
                }
            }
            outlines.put(step, shared(outline, distinct));
        }
        return outlines;
    }

    /** Equal lineages are not enough, since a value equals its recall. */
    @SuppressWarnings("ReferenceEquality")
    private static RowExpr shared(RowExpr step, Map<RowExpr, RowExpr> distinct) {
        RowExpr first = distinct.computeIfAbsent(step, _ -> step);
        return first.op().getClass() == step.op().getClass() && first.with(step.inputs()) == first ? first : step;
    }

    /** An outline is its own outline. So are weights at the ends of the range. */
    private static Matrix outlineOf(Matrix factor) {
        int cols = factor.cols();
        double[] cells = factor.values().clone();
        double[] sizes = new double[cols];
        int[] terms = new int[cols];
        for (int i = 0; i < cells.length; i++) {
            sizes[i % cols] += Math.abs(cells[i]);
            terms[i % cols] += cells[i] == 0 ? 0 : 1;
        }
        IntSummaryStatistics exponents = Arrays.stream(sizes)
                .filter(size -> size != 0)
                .mapToInt(Math::getExponent)
                .summaryStatistics();
        if (exponents.getMin() < Double.MIN_EXPONENT || exponents.getMax() > Double.MAX_EXPONENT) {
            return factor;
        }
        int exponent = exponents.getMax();
        for (int col = 0; col < cols; col++) {
            if (terms[col] > 0) {
                sizes[col] = Math.scalb(1.5, exponent);
                exponent = exponents.getMin();
            }
        }
        Arrays.setAll(cells, i -> cells[i] == 0 ? 0 : sizes[i % cols] / terms[i % cols]);
        return new Matrix(factor.rows(), cols, cells);
    }

    private static boolean jumps(RowExpr step) {
        return step.op().isLogical()
                || (step.op() instanceof RowOp.Unary(UnaryOp unary) && unary.jumps())
                || (step.op() instanceof RowOp.Binary(BinaryOp binary) && binary.jumps());
    }
}
