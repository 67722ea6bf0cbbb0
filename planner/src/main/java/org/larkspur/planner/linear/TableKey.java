package org.larkspur.planner.linear;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;

/** Names the table of moments of two atoms, whichever of their columns it covers. The wider atom is on the left. */
public record TableKey(Cohort cohort, RowExpr left, RowExpr right, RowExpr weight) {
    private static final Comparator<RowExpr> LEFT_FIRST = Comparator.<RowExpr, Boolean>comparing(RowExpr.ONE::equals)
            .thenComparing(Comparator.comparingInt(RowExpr::cols).reversed())
            .thenComparing(RowExpr::lineage);

    static TableKey of(Cohort cohort, RowExpr one, RowExpr other, RowExpr weight) {
        return LEFT_FIRST.compare(one, other) <= 0
                ? new TableKey(cohort, one, other, weight)
                : new TableKey(cohort, other, one, weight);
    }

    /** Whether only an atom's sums are wanted. Its {@link #square} has them too. */
    public boolean isMargin() {
        return right.equals(RowExpr.ONE);
    }

    public Set<DatasetName> datasets() {
        List<RowExpr> roots = new ArrayList<>(cohort.filters());
        Collections.addAll(roots, left, right, weight);
        return RowExpr.datasetsOf(roots);
    }

    public TableKey square() {
        return new TableKey(cohort, left, left, weight);
    }

    // The base dataset only says where to count the rows, so it matters only to a table that reads no dataset.
    @Override
    public boolean equals(Object other) {
        return other instanceof TableKey that
                && left.equals(that.left)
                && right.equals(that.right)
                && weight.equals(that.weight)
                && cohort.filters().equals(that.cohort.filters())
                && (!left.datasets().isEmpty()
                        || cohort.base().equals(that.cohort.base())
                        || !datasets().isEmpty());
    }

    @Override
    public int hashCode() {
        return Objects.hash(left, right, weight, cohort.filters());
    }
}
