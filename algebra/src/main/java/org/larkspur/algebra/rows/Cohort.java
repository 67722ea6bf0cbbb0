package org.larkspur.algebra.rows;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;

/**
 * The rows that an aggregate runs over: those of {@code base} in which no filter is zero. Filters are single columns,
 * kept in the order of their lineages so that one cohort has one name. Rows outside the cohort are never evaluated,
 * except by the filters themselves.
 */
public record Cohort(DatasetName base, List<RowExpr> filters) {
    public Cohort {
        for (int i = 0; i < filters.size(); i++) {
            if (filters.get(i).cols() != 1) {
                throw new IllegalArgumentException("a filter has one column");
            }
        }
        filters = filters.size() < 2
                ? List.copyOf(filters)
                : filters.stream()
                        .distinct()
                        .sorted(Comparator.comparing(RowExpr::lineage))
                        .toList();
    }

    public static Cohort allOf(DatasetName base) {
        return new Cohort(base, List.of());
    }

    public Cohort and(Collection<RowExpr> more) {
        return more.isEmpty()
                ? this
                : new Cohort(
                        base, Stream.concat(filters.stream(), more.stream()).toList());
    }

    public Lineage lineage() {
        Lineage.Builder hash = Lineage.of("cohort").add(base.name());
        filters.forEach(filter -> hash.add(filter.lineage()));
        return hash.build();
    }

    /** Whether it takes only other sites' rows. */
    public boolean leavesOut(SiteId site) {
        return filters.stream()
                .anyMatch(filter -> filter.op() instanceof RowOp.HeldBy held
                        && !held.sites().contains(site));
    }
}
