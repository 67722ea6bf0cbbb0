package org.larkspur.site.policy;

import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.survey.RowTest;

/**
 * Rows that one factor of a sum sets apart: a side of a flag, a test or a clip, a column's gaps, or the rows that have an amount. The rows
 * that two classes share are a <i>cell</i>.
 *
 * @param columns those that it reads
 * @param nonZero takes those of its rows in which its amount, if it has one, is not 0
 * @param isSecret whether a sum over its rows is more than a count, or is a count of an undeclared label
 * @param split if its rows are those up to an edge, or of some levels, and another job could take a few more
 * @param isValue whether its rows are those with one value of a number. Its cells are judged only where they select another amount
 */
record RowClass(
        Set<StoredColumn> columns,
        Set<RowTest> rows,
        Set<RowTest> nonZero,
        Optional<StoredColumn> amount,
        boolean isSecret,
        Optional<Split> split,
        boolean isValue) {
    static final RowClass ALL = of(Set.of(), Set.of(), false);

    static RowClass of(Set<StoredColumn> columns, Set<RowTest> rows, boolean isSecret) {
        return new RowClass(columns, rows, rows, Optional.empty(), isSecret, Optional.empty(), false);
    }

    static RowClass ofAmount(StoredColumn column, Snapshot snapshot) {
        Set<RowTest> known = column.gapsIn(snapshot) > 0 ? Set.of(RowTest.known(column.recipe())) : Set.of();
        Set<RowTest> nonZero = column.hasZerosIn(snapshot) ? Set.of(RowTest.nonZero(column.recipe())) : Set.of();
        return new RowClass(
                Set.of(column), known, union(known, nonZero), Optional.of(column), true, Optional.empty(), false);
    }

    static RowClass ofValue(StoredColumn column, double value) {
        Set<RowTest> rows = Set.of(RowTest.between(column.recipe(), value, value));
        return new RowClass(Set.of(column), rows, rows, Optional.empty(), false, Optional.empty(), true);
    }

    /** Whether it has an amount in only some of the known rows. */
    boolean hasSelectedAmount() {
        return amount.isPresent() && nonZero.stream().anyMatch(test -> !test.equals(RowTest.known(test.value())));
    }

    RowClass at(Split own) {
        return new RowClass(columns, rows, nonZero, amount, isSecret, Optional.of(own), isValue);
    }

    /** The cell over which this one's amount is summed, in a product with the other. */
    RowClass within(RowClass other) {
        return new RowClass(
                union(columns, other.columns),
                union(rows, other.nonZero),
                union(nonZero, other.nonZero),
                amount,
                isSecret || other.isSecret,
                Optional.empty(),
                false);
    }

    /** Takes about half of the rows that have an amount, and all or none of those that have one value. */
    Set<RowTest> half(Snapshot snapshot) {
        return amount.map(column -> {
                    ColumnStatistics cells = column.tableIn(snapshot).statistics(column.index());
                    return union(nonZero, Set.of(RowTest.halving(column.recipe(), cells.min(), cells.max())));
                })
                .orElse(nonZero);
    }

    /** What one column alone sets apart is for the gate and the certified groups to judge. */
    boolean readsOneColumnWith(RowClass other) {
        return columns.size() + other.columns.size() < 2 || (columns.size() == 1 && columns.equals(other.columns));
    }

    static <T> Set<T> union(Set<T> some, Set<T> more) {
        return Stream.concat(some.stream(), more.stream()).collect(Collectors.toUnmodifiableSet());
    }
}
