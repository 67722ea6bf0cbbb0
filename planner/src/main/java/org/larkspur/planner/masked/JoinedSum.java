package org.larkspur.planner.masked;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.MaskedTerms;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.LogitGradient;
import org.larkspur.algebra.fragment.LogitHessian;
import org.larkspur.algebra.fragment.ScoreWaves;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.planner.rewrite.SiteGroups;

/**
 * A logistic gradient over the lenders' columns and then one partner's, which each lender works out with the partner and a dealer.
 * The label, the weight and the filters are the lenders'.
 *
 * @param rows the product of the same two sets of columns, which says whose rows meet which. The lenders are its callers
 * @param harmonics if not 0, it is the {@link ScoreWaves} of the gradient's score that are worked out
 * @param hessian if present, it is these columns of the whole gradient's derivative
 */
public record JoinedSum(
        MaskedProduct rows,
        LogitGradient lenders,
        LogitGradient partners,
        int harmonics,
        Optional<LogitHessian> hessian) {
    /** Empty unless the fragment is a {@link LogitGradient} of two sets of columns that lie so, their fit, their waves or their Hessian. It asks for no opt-in. */
    public static Optional<JoinedSum> of(Fragment fragment, SiteGroups groups) {
        Optional<ScoreWaves> waves = ScoreWaves.of(fragment);
        Optional<LogitHessian> hessian = LogitHessian.of(fragment);
        return (fragment instanceof Fragment.LogitFit fit
                        ? Optional.of(fit.gradientAt(fit.start()))
                        : waves.map(ScoreWaves::gradient)
                                .or(() -> hessian.map(LogitHessian::gradient))
                                .or(() -> LogitGradient.of(fragment)))
                .filter(whole -> whole.columns().op() instanceof RowOp.Concat
                        && whole.columns().inputs().size() == 2
                        && !groups.together(RowExpr.datasetsOf(fragment.roots())))
                .flatMap(whole -> of(whole, waves.map(ScoreWaves::harmonics).orElse(0), hessian, groups));
    }

    private static Optional<JoinedSum> of(
            LogitGradient whole, int harmonics, Optional<LogitHessian> hessian, SiteGroups groups) {
        RowExpr own = whole.columns().input(0);
        RowExpr theirs = whole.columns().input(1);
        double[] coefficients = whole.coefficients().values();
        return MaskedProduct.of(new Fragment.Moments(whole.cohort(), own, theirs, RowExpr.ONE), groups)
                .filter(rows -> rows.callerSide().left().equals(own)
                        && rows.hostSide().left().equals(theirs)
                        && rows.hostSide().cohort().filters().isEmpty()
                        && RowExpr.datasetsOf(List.of(whole.label(), whole.weight())).stream()
                                .allMatch(dataset -> groups.of(dataset).equals(rows.callers())))
                .map(rows -> new JoinedSum(
                        rows,
                        new LogitGradient(
                                rows.callerSide().cohort(),
                                own,
                                Matrix.column(Arrays.copyOf(coefficients, own.cols())),
                                whole.label(),
                                whole.weight()),
                        new LogitGradient(
                                rows.hostSide().cohort(),
                                theirs,
                                Matrix.column(Arrays.copyOfRange(coefficients, own.cols(), coefficients.length)),
                                RowExpr.constant(0)),
                        harmonics,
                        hessian));
    }

    /** Those that both the lender and the partner name, in the order in which that lender tries them. */
    public List<SiteId> dealersOf(SiteId lender, Map<SiteId, MaskedTerms> optIns) {
        if (!optIns.containsKey(lender) || !optIns.containsKey(rows.host())) {
            return List.of();
        }
        List<SiteId> common = new ArrayList<>(optIns.get(lender).dealers());
        common.retainAll(optIns.get(rows.host()).dealers());
        common.removeAll(List.of(lender, rows.host()));
        common.sort(null);
        // The lenders spread over the dealers' links.
        Collections.rotate(common, -rows.callers().sites().indexOf(lender));
        return common;
    }

    /** The sites that stand in the way: as of a masked product, or because they have no dealer in common. */
    public SortedSet<SiteId> holdouts(Map<SiteId, MaskedTerms> optIns) {
        SortedSet<SiteId> holdouts = new TreeSet<>(rows.holdouts(optIns));
        for (SiteId lender : rows.callers().sites()) {
            if (dealersOf(lender, optIns).isEmpty()) {
                List<SiteId> both = List.of(lender, rows.host());
                List<SiteId> without = both.stream()
                        .filter(site -> !optIns.containsKey(site)
                                || optIns.get(site).dealers().isEmpty())
                        .toList();
                holdouts.addAll(without.isEmpty() ? both : without);
            }
        }
        return holdouts;
    }

    /** What sites are sent in its place, for their policies to judge: each side's columns and label, and its own gradient. */
    public List<Fragment> sides() {
        return List.of(lenders.streamed(), lenders.fragment(), partners.streamed(), partners.fragment());
    }

    /** All that decides its stream. */
    public List<Fragment> columns() {
        return List.of(lenders.streamed(), partners.streamed());
    }
}
