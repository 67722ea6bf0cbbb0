package org.larkspur.planner.physical;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.planner.rewrite.Factors;

/**
 * Recognizes {@code t(X) %*% (w * (X %*% p))}, which a site can answer from an X'X that never leaves it.
 *
 * <p>It is used only for an aggregate that {@code HoistGram} accepts, so the coefficients are in the safe range. A site
 * whose table is not, or whose product cancels, computes it from the rows by itself.
 */
public final class KeepGramAtSites {
    private KeepGramAtSites() {}

    /** The fragment, and whether its result is the transpose of the one that the script asked for. */
    public record Match(Fragment.KeptGramProduct fragment, boolean transposed) {}

    public static Optional<Match> apply(Fragment fragment) {
        if (!(fragment instanceof Fragment.Cross(Cohort cohort, RowExpr left, RowExpr right))) {
            return Optional.empty();
        }
        return match(cohort, left, right)
                .map(found -> new Match(found, false))
                .or(() -> match(cohort, right, left).map(found -> new Match(found, true)));
    }

    private static Optional<Fragment.KeptGramProduct> match(Cohort cohort, RowExpr left, RowExpr right) {
        List<RowExpr> weights = new ArrayList<>(Factors.of(left));
        List<RowExpr> views =
                weights.stream().filter(factor -> factor.cols() > 1).toList();
        List<RowExpr> products = Factors.of(right).stream()
                .filter(factor -> factor.op() instanceof RowOp.Product)
                .toList();
        if (views.size() != 1 || products.size() != 1) {
            return Optional.empty();
        }
        RowExpr product = products.getFirst();
        weights.addAll(Factors.of(right));
        weights.remove(views.getFirst());
        weights.remove(product);
        if (weights.stream().anyMatch(weight -> weight.cols() > 1) || product.cols() != right.cols()) {
            return Optional.empty();
        }
        Matrix factor = ((RowOp.Product) product.op()).factor();
        return Optional.of(new Fragment.KeptGramProduct(
                cohort, views.getFirst(), product.input(0), Factors.product(weights), factor));
    }
}
