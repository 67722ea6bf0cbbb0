package org.larkspur.planner.masked;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SafeRange;
import org.larkspur.algebra.catalog.FederationMap;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.planner.rewrite.Factors;
import org.larkspur.planner.rewrite.SiteGroups;

/** Writes {@code sum(y * z)}, where the two are at different sites, as {@code t(y) %*% z}, which can be masked. */
public final class SplitFactors {
    private SplitFactors() {}

    /** Anything else is returned as it is. */
    public static Fragment apply(Fragment fragment, SiteGroups groups) {
        if (!(fragment instanceof Fragment.Sums(Cohort cohort, RowExpr input)) || input.cols() > 1) {
            return fragment;
        }
        List<RowExpr> factors = Conjuncts.of(Factors.of(input), groups);
        if (groups.together(input.datasets())
                || (factors.stream().anyMatch(Factors::isExtremeConstant) && !staysInRange(factors))
                || !factors.stream().allMatch(factor -> groups.together(factor.datasets()))) {
            return fragment;
        }
        FederationMap first = groups.of(Collections.min(input.datasets()));
        Map<Boolean, List<RowExpr>> sides = factors.stream()
                .collect(Collectors.partitioningBy(
                        factor -> factor.datasets().stream().allMatch(dataset -> groups.of(dataset) == first)));
        return new Fragment.Cross(cohort, Factors.product(sides.get(true)), Factors.product(sides.get(false)));
    }

    /** Whether no order leaves the range of doubles, given the premise that the factors which vary by row are in the safe range. */
    private static boolean staysInRange(List<RowExpr> factors) {
        double orders = 0;
        for (RowExpr factor : factors) {
            if (factor.op() instanceof RowOp.Constant(Matrix row)) {
                orders += Math.abs(Math.getExponent(row.get(0, 0))) + 1;
            } else {
                orders += factor.variesByRow() ? Math.getExponent(SafeRange.LARGEST) : Double.POSITIVE_INFINITY;
            }
        }
        return orders < -Double.MIN_EXPONENT;
    }
}
