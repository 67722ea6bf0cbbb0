package org.larkspur.language.value;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.catalog.FederationMap;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;

/** A {@link Cohort} whose filters may still wait for their broadcast values. */
public record RowSet(FederationMap base, List<Lazy<RowExpr>> filters) {
    private static final int MAX_FILTERS = 64;

    public RowSet and(Lazy<RowExpr> filter) {
        if (filters.size() == MAX_FILTERS) {
            throw Errors.limit(
                    "the rows are filtered more than " + MAX_FILTERS + " times", "Combine the conditions with &.");
        }
        return new RowSet(
                base, Stream.concat(filters.stream(), Stream.of(filter)).toList());
    }

    /** An aggregate over these rows. The recipe runs once the filters and the operands are known. */
    public Central aggregate(
            Graph graph, int rows, int cols, Function<Cohort, Fragment> recipe, List<Lazy<RowExpr>> operands) {
        return aggregateIfWanted(graph, rows, cols, recipe.andThen(Optional::of), operands);
    }

    /** The same, but if the recipe gives no fragment the sites are not asked, and the result is all zeros. */
    public Central aggregateIfWanted(
            Graph graph,
            int rows,
            int cols,
            Function<Cohort, Optional<Fragment>> recipe,
            List<? extends Lazy<?>> operands) {
        List<Lazy<?>> inputs = new ArrayList<>(operands);
        inputs.addAll(filters);
        Lazy<Optional<Fragment>> fragment = graph.describe(
                () -> recipe.apply(new Cohort(base.dataset(), knownFilters())).map(graph.rowSums()::withSpellingsApart),
                inputs.toArray(Lazy<?>[]::new));
        return graph.aggregate(rows, cols, fragment);
    }

    /** The number of rows, which costs nothing unless they are filtered. */
    public Central count(Graph graph) {
        if (filters.isEmpty()) {
            return Central.integer(base.rows());
        }
        Central count = aggregate(graph, 1, 1, cohort -> new Fragment.Sums(cohort, RowExpr.ONE), List.of());
        graph.rememberCount(count, this);
        return count.as(Central.Type.INTEGER);
    }

    /** Whether both have the same filters, as far as can be told without waiting. */
    public boolean isFilteredLike(RowSet other) {
        if (filters.equals(other.filters)) {
            return true;
        }
        if (filters.isEmpty() || other.filters.isEmpty() || !bothFilters(other).allMatch(Lazy::isKnown)) {
            return false;
        }
        return bothFilters(other).anyMatch(Lazy::restsOnPlaceholder)
                || Set.copyOf(knownFilters()).equals(Set.copyOf(other.knownFilters()));
    }

    /** Fails unless row i of one set is, for every i, the same borrower as row i of the other. */
    public void requireSame(Graph graph, RowSet other) {
        if (!base.hasKeysOf(other.base)) {
            throw KeyMismatch.between(base, other.base);
        }
        if (filters.equals(other.filters)) {
            return;
        }
        String hint = "Apply removeEmpty with the same select to both.";
        if (filters.isEmpty() || other.filters.isEmpty()) {
            throw Errors.script("one operand has all the rows, and the other only some", hint);
        }
        bothFilters(other).forEach(graph::need);
        if (!isFilteredLike(other)) {
            throw new LarkspurException(
                    ErrorCode.ROW_DATA_RELEASE, "this pairs the rows of two different cohorts by position", hint);
        }
    }

    private Stream<Lazy<RowExpr>> bothFilters(RowSet other) {
        return Stream.concat(filters.stream(), other.filters.stream());
    }

    private List<RowExpr> knownFilters() {
        List<RowExpr> known = new ArrayList<>(filters.size());
        for (int i = 0; i < filters.size(); i++) {
            known.add(filters.get(i).get());
        }
        return known;
    }
}
