package org.larkspur.language.value;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;

/**
 * Computes {@code rowSums(X * t(w))} as the product {@code X %*% w}, which is planned and stacked with other jobs'. An
 * aggregate that has both spellings gets each as it was written. Other engines round the two apart, and as one product
 * their difference would be an exact zero that no perturbed run moves.
 */
public final class WeightedRowSums {
    /** The products that were written as row sums. Weak keys go by identity, which alone tells them from the others. */
    private final Cache<RowOp, Boolean> rewritten =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    /** @param weights one row */
    public RowExpr of(RowExpr cells, Matrix weights) {
        RowExpr product = cells.times(weights.transpose());
        // Fits start from zeros, and two such products are equal in every engine.
        if (Arrays.stream(weights.values()).anyMatch(weight -> weight != 0)) {
            rewritten.put(product.op(), true);
        }
        return product;
    }

    /** The aggregate, with a row sum in place of each product that it also has as {@code %*%}. */
    Fragment withSpellingsApart(Fragment aggregate) {
        if (rewritten.estimatedSize() == 0) {
            return aggregate;
        }
        List<RowExpr> steps = RowExpr.inputsFirst(aggregate.roots());
        Set<RowExpr> products = steps.stream()
                .filter(step -> step.op() instanceof RowOp.Product && !wasRowSum(step))
                .collect(Collectors.toSet());
        if (steps.stream().noneMatch(step -> products.contains(step) && wasRowSum(step))) {
            return aggregate;
        }
        Map<RowExpr, RowExpr> apart = new IdentityHashMap<>();
        for (RowExpr step : steps) {
            RowExpr same = step.with(step.inputs().stream().map(apart::get).toList());
            apart.put(step, products.contains(step) && wasRowSum(step) ? asRowSum(same) : same);
        }
        Cohort cohort = aggregate.cohort();
        return aggregate.with(
                new Cohort(
                        cohort.base(), cohort.filters().stream().map(apart::get).toList()),
                isGreatestGap(aggregate)
                        ? aggregate.operands()
                        : aggregate.operands().stream().map(apart::get).toList());
    }

    /**
     * {@code max(abs(a - b))} is how a script checks one spelling by the other. It stays the zero of exact arithmetic, since
     * the greatest rounding error is that of a few rows, which no site releases.
     */
    private static boolean isGreatestGap(Fragment aggregate) {
        RowExpr value = aggregate.operands().getFirst();
        RowExpr gap = value.op().equals(new RowOp.Unary(UnaryOp.ABS)) ? value.input(0) : value;
        return aggregate instanceof Fragment.Extremes
                && gap.op().equals(new RowOp.Binary(BinaryOp.SUBTRACT))
                && gap.input(0).op() instanceof RowOp.Product
                && gap.input(0).equals(gap.input(1));
    }

    private boolean wasRowSum(RowExpr step) {
        return rewritten.getIfPresent(step.op()) != null;
    }

    private static RowExpr asRowSum(RowExpr product) {
        Matrix weights = ((RowOp.Product) product.op()).factor().transpose();
        return product.input(0)
                .zip(BinaryOp.MULTIPLY, RowExpr.constant(weights))
                .fold(RowFold.SUM);
    }
}
