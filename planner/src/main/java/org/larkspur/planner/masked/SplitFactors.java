package org.larkspur.planner.masked;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.catalog.FederationMap;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.planner.rewrite.Factors;
import org.larkspur.planner.rewrite.SiteGroups;

/**
 * Writes {@code sum(y * z)}, where the two are at different sites, as {@code t(y) %*% z}, which can be masked.
 *
 * @param scale multiplies the fragment's value. It holds the extreme constants, which would not fit a mask's fixed point
 */
public record SplitFactors(Fragment fragment, double scale) {
    /**
     * Writes {@code t(Z) %*% (w * y)}, where {@code w} lies with {@code Z} and {@code y} does not, as {@code t(Z * w) %*% y}.
     *
     * @param factors those of the fragment's right side
     */
    public static Optional<Fragment> weightMoved(Fragment fragment, List<RowExpr> factors, SiteGroups groups) {
        if (!(fragment instanceof Fragment.Cross(Cohort cohort, RowExpr left, RowExpr _)) || factors.size() != 2) {
            return Optional.empty();
        }
        return IntStream.range(0, 2)
                .<Fragment>mapToObj(weight -> new Fragment.Cross(
                        cohort, left.zip(BinaryOp.MULTIPLY, factors.get(weight)), factors.get(1 - weight)))
                .filter(moved -> groups.together(moved.operands().getFirst().datasets()))
                .findFirst();
    }

    /** Only a quotient of two operands is taken apart, since with more the order of the steps could matter. */
    private static List<RowExpr> quotientOrFactors(RowExpr input, SiteGroups groups) {
        boolean isQuotient = input.op().equals(new RowOp.Binary(BinaryOp.DIVIDE))
                && input.inputs().stream().allMatch(side -> side.variesByRow() && groups.together(side.datasets()));
        return isQuotient
                ? List.of(input.input(0), RowExpr.ONE.zip(BinaryOp.DIVIDE, input.input(1)))
                : Factors.of(input);
    }

    /** Anything else is returned as it is. */
    public static SplitFactors of(Fragment fragment, SiteGroups groups) {
        if (!(fragment instanceof Fragment.Sums(Cohort cohort, RowExpr input)) || input.cols() > 1) {
            return new SplitFactors(fragment, 1);
        }
        List<RowExpr> factors = Conjuncts.of(quotientOrFactors(input, groups), groups);
        if (groups.together(input.datasets())
                || (factors.stream().anyMatch(Factors::isExtremeConstant)
                        && Factors.largestHarmless(factors).isEmpty())
                || !factors.stream().allMatch(factor -> groups.together(factor.datasets()))) {
            return new SplitFactors(fragment, 1);
        }
        FederationMap first = groups.of(Collections.min(input.datasets()));
        Map<Boolean, List<RowExpr>> sides = factors.stream()
                .filter(factor -> !Factors.isExtremeConstant(factor))
                .collect(Collectors.partitioningBy(
                        factor -> factor.datasets().stream().allMatch(dataset -> groups.of(dataset) == first)));
        double scale = factors.stream()
                .filter(Factors::isExtremeConstant)
                .mapToDouble(factor -> ((RowOp.Constant) factor.op()).row().get(0, 0))
                .reduce(1, (product, factor) -> product * factor);
        return new SplitFactors(
                new Fragment.Cross(cohort, Factors.product(sides.get(true)), Factors.product(sides.get(false))), scale);
    }
}
