package org.larkspur.planner.masked;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.FederationMap;
import org.larkspur.algebra.catalog.MaskedTerms;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.planner.rewrite.Factors;
import org.larkspur.planner.rewrite.SiteGroups;

/**
 * A table of moments over two groups of sites, as the product of one operand from each. Each of the callers multiplies
 * its rows with the matching range of the host's. A side is the moments of its operand with ones, and carries those of
 * the table's filters and weights that its own sites can work out.
 */
public record MaskedProduct(
        FederationMap callers,
        FederationMap hosts,
        Fragment.Moments callerSide,
        Fragment.Moments hostSide,
        Reading reading) {
    /** The sites would refuse more. */
    static final int MOST_COLUMNS = 2048;

    private static final int MOST_CELLS = 1 << 18;

    /** Empty unless the table spans exactly two groups, of which one is a single site. It asks for no opt-in. */
    public static Optional<MaskedProduct> of(Fragment.Moments asked, SiteGroups groups) {
        Fragment.Moments table = new Fragment.Moments(
                new Cohort(asked.cohort().base(), Conjuncts.of(asked.cohort().filters(), groups)),
                asked.left(),
                asked.right(),
                asked.weight());
        List<RowExpr> parts = new ArrayList<>(Factors.of(table.weight()));
        parts.addAll(table.cohort().filters());
        Collections.addAll(parts, table.left(), table.right());
        List<FederationMap> spanned = RowExpr.datasetsOf(parts).stream()
                .map(groups::of)
                .distinct()
                .sorted(fitnessAsHost(groups.optIns()))
                .toList();
        if (spanned.size() != 2
                || spanned.getLast().sites().size() != 1
                || spanned.getFirst().sites().containsAll(spanned.getLast().sites())
                || !parts.stream().allMatch(part -> groups.together(part.datasets()))) {
            return Optional.empty();
        }
        return new Division(table, groups, spanned.getFirst(), spanned.getLast())
                .product()
                .filter(MaskedProduct::fits);
    }

    public SiteId host() {
        return hosts.sites().getFirst();
    }

    /** The sites that stand in the way: by their policy, or because the host has no port. */
    public SortedSet<SiteId> holdouts(Map<SiteId, MaskedTerms> optIns) {
        SortedSet<SiteId> holdouts = new TreeSet<>();
        SiteId host = host();
        MaskedTerms hosting = optIns.get(host);
        for (SiteId caller : callers.sites()) {
            if (!optIns.containsKey(caller) || !optIns.get(caller).admits(host)) {
                holdouts.add(caller);
            }
            if (hosting == null || !hosting.listens() || !hosting.admits(caller)) {
                holdouts.add(host);
            }
        }
        return holdouts;
    }

    public List<SiteId> sites() {
        return Stream.concat(callers.sites().stream(), Stream.of(host())).toList();
    }

    private boolean fits() {
        return Math.max(callerSide.resultRows(), hostSide.resultRows()) <= MOST_COLUMNS
                && callerSide.resultRows() * hostSide.resultRows() <= MOST_CELLS;
    }

    private static Comparator<FederationMap> fitnessAsHost(Map<SiteId, MaskedTerms> optIns) {
        return Comparator.<FederationMap, Boolean>comparing(
                        group -> group.sites().size() == 1)
                .thenComparing(
                        group -> Optional.ofNullable(optIns.get(group.sites().getFirst()))
                                .filter(MaskedTerms::listens)
                                .isPresent())
                .thenComparing(group -> group.sites().getFirst());
    }

    /** Deals a table's operands, weights and filters out to the two groups. */
    private record Division(Fragment.Moments table, SiteGroups groups, FederationMap callers, FederationMap hosts) {
        Optional<MaskedProduct> product() {
            RowExpr left = table.left();
            RowExpr right = table.right();
            boolean leftHosts = left.datasets().isEmpty() ? reads(right, callers) : reads(left, hosts);
            if (!reads(right, leftHosts ? hosts : callers)) {
                return Optional.of(with(leftHosts, left, right, new Reading.Direct(leftHosts)));
            }
            Reading.ColumnProducts reading =
                    new Reading.ColumnProducts(leftHosts, left.cols(), right.cols(), table.symmetric());
            return (long) left.cols() * right.cols() > 2 * MOST_COLUMNS
                    ? Optional.empty()
                    : Optional.of(with(leftHosts, reading.operand(left, right), RowExpr.ONE, reading));
        }

        private MaskedProduct with(boolean firstHosts, RowExpr first, RowExpr second, Reading reading) {
            return new MaskedProduct(
                    callers,
                    hosts,
                    side(firstHosts ? second : first, part -> !reads(part, hosts)),
                    side(firstHosts ? first : second, part -> reads(part, hosts)),
                    reading);
        }

        private Fragment.Moments side(RowExpr operand, Predicate<RowExpr> own) {
            Cohort cohort = new Cohort(
                    table.cohort().base(),
                    table.cohort().filters().stream().filter(own).toList());
            RowExpr weight = Factors.product(
                    Factors.of(table.weight()).stream().filter(own).toList());
            return (Fragment.Moments) groups.localize(new Fragment.Moments(cohort, operand, RowExpr.ONE, weight))
                    .orElseThrow();
        }

        private boolean reads(RowExpr part, FederationMap group) {
            return part.datasets().stream().anyMatch(dataset -> groups.of(dataset) == group);
        }
    }
}
