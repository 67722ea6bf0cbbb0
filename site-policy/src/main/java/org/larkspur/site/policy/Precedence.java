package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.site.store.Snapshot;

/**
 * The order in which some borrowers' columns keep their bins where two nearly coincide: declared segments, flags, texts with the most
 * levels first, counts and codes, and other numbers. A number loses only an edge by giving way, where a flag would be lost whole.
 */
final class Precedence {
    private static final int WIDEST_CODE = 64;

    /** @param cuts if there are any, it stands for the column's declared segments and not for its bins */
    record Entry(StoredColumn column, List<Double> cuts, double rank) {}

    private final List<Entry> inOrder = new ArrayList<>();

    Precedence(List<StoredColumn> columns, Snapshot snapshot, Segments segments) {
        for (StoredColumn column : columns) {
            inOrder.add(new Entry(column, List.of(), rankOf(column, snapshot, segments)));
            if (!column.hasLevelsIn(snapshot)
                    && !segments.cutsOf(column.recipe()).isEmpty()) {
                inOrder.add(new Entry(column, segments.cutsOf(column.recipe()), 0));
            }
        }
        inOrder.sort(Comparator.comparingDouble(Entry::rank));
    }

    /** Those to which a value that is made of these columns gives way. */
    List<Entry> before(Set<StoredColumn> read) {
        return inOrder.stream()
                .takeWhile(entry -> !entry.cuts.isEmpty() || !read.equals(Set.of(entry.column)))
                .filter(entry -> !read.contains(entry.column))
                .toList();
    }

    /** A code is known by its range, since to be sure would take a pass. */
    private static double rankOf(StoredColumn column, Snapshot snapshot, Segments segments) {
        if (column.hasLevelsIn(snapshot)) {
            int levels = column.declarationIn(snapshot).levels().size();
            return segments.isDeclared(column) ? 0 : levels <= 2 ? 1 : 2 + 1.0 / levels;
        }
        ColumnStatistics cells = column.tableIn(snapshot).statistics(column.index());
        return cells.min() % 1 == 0 && cells.max() % 1 == 0 && cells.max() - cells.min() < WIDEST_CODE ? 3 : 4;
    }
}
