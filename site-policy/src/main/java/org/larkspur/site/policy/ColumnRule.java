package org.larkspur.site.policy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.gate.PartRules;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/** Refuses a sum of stored columns that differ in only a few of the site's rows. */
final class ColumnRule {
    private final Snapshot snapshot;
    private final Segments segments;
    private final PartRules rules;
    private final Function<Table, PartCounts> counts;
    private final Map<DatasetName, ColumnOrder> orders = new HashMap<>();
    private final Map<StoredColumn, Boolean> amounts = new HashMap<>();

    ColumnRule(Snapshot snapshot, Segments segments, PartRules rules, Function<Table, PartCounts> counts) {
        this.snapshot = snapshot;
        this.segments = segments;
        this.rules = rules;
        this.counts = counts;
    }

    /** Those beneath the roots that nearly repeat an earlier column. */
    Set<StoredColumn> nearCopiesIn(Fragment fragment, List<RecipeColumn> roots) {
        Table first = firstBeside(fragment.cohort().base());
        Set<StoredColumn> copies = new TreeSet<>(counts.apply(first).nearCopies(first, snapshot, rules));
        if (!copies.isEmpty()) {
            copies.retainAll(storedAmong(RecipeColumn.beneath(roots, _ -> false)));
        }
        return copies;
    }

    /** Of a table's borrowers. A near copy is left out unless cohorts may test it, since nobody can sum by it. */
    Precedence precedenceOf(Table table) {
        DatasetName dataset = table.holding().dataset();
        Table first = firstBeside(dataset);
        Set<StoredColumn> copies = counts.apply(first).nearCopies(first, snapshot, rules);
        return new Precedence(
                segments.columnsBeside(dataset).stream()
                        .filter(column -> !copies.contains(column) || segments.isDeclared(column))
                        .toList(),
                snapshot,
                segments);
    }

    boolean isAmount(StoredColumn column) {
        Table table = column.tableIn(snapshot);
        return amounts.computeIfAbsent(column, _ -> counts.apply(table).isAmount(column, snapshot));
    }

    /** The numbers that an amount must not nearly repeat in any part. Of two such columns, the earlier may be summed. */
    ColumnOrder.Earlier amountsBefore(StoredColumn column) {
        return isAmount(column) ? orderOf(column).numbersBefore(column) : ColumnOrder.Earlier.NONE;
    }

    private ColumnOrder orderOf(StoredColumn column) {
        return orders.computeIfAbsent(column.dataset(), dataset -> {
            Table first = firstBeside(dataset);
            return counts.apply(first).order(first, snapshot);
        });
    }

    private static Set<StoredColumn> storedAmong(Set<RecipeColumn> columns) {
        return columns.stream().flatMap(column -> column.stored().stream()).collect(Collectors.toSet());
    }

    /** What concerns all the datasets of some borrowers is remembered with the first of them. */
    private Table firstBeside(DatasetName dataset) {
        return snapshot.tables().get(segments.beside(dataset).getFirst().dataset());
    }
}
