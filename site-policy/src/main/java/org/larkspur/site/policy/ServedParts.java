package org.larkspur.site.policy;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.store.Changes;
import org.larkspur.site.store.ServedCuts;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/**
 * Which segments one version tells apart for one fragment, and by which changes each way of parting its rows is judged.
 *
 * @param onlyCounts see {@link ServedCuts#counted}
 */
record ServedParts(Snapshot snapshot, Fragment fragment, boolean onlyCounts) {
    static String viewBy(StoredColumn column, Snapshot snapshot) {
        return Changes.viewBy(column.dataset(), column.declarationIn(snapshot));
    }

    static Changes changesBy(StoredColumn column, Snapshot snapshot) {
        return column.tableIn(snapshot).changes(viewBy(column, snapshot));
    }

    /** Where a view waits, but serves the cuts that are tested, its other segments are pooled. Empty if it does not serve them. */
    Optional<Parts> pooling(Parts parts, Supplier<Parts> tested) {
        Parts pooled = parts;
        for (StoredColumn column : parts.starts().keySet()) {
            Changes own = changesBy(column, snapshot);
            if (!own.isServed()) {
                if (!own.cuts().serve(tested.get().starts().getOrDefault(column, List.of()), onlyCounts)) {
                    return Optional.empty();
                }
                pooled = pooled.cutOnlyAt(column, own.cuts().of(onlyCounts));
            }
        }
        return Optional.of(pooled);
    }

    /** Those of the first view that waits, if one does. */
    List<Changes> ofViewsIn(Parts parts) {
        return inEachTable(table -> parts.starts().keySet().stream()
                .map(column -> table.changes(viewBy(column, snapshot)))
                .filter(own -> parts.starts().size() == 1 || !own.isServed())
                .findFirst()
                .orElse(table.changes(Changes.WHOLE)));
    }

    /**
     * The changes since the newest version that told all these parts apart. A cohort on several columns has no record of its own, and is
     * held to the whole book's last step.
     *
     * @param parts as {@link #pooling} gives them
     */
    List<Changes> changesIn(Parts parts) {
        OptionalInt finest = finestFor(parts);
        if (finest.isPresent()) {
            return compared(parts, finest.getAsInt());
        }
        List<Changes> ofView = ofViewsIn(parts);
        return ofView.stream().allMatch(Changes::isServed) ? ofView : ofViewsIn(Parts.ONE);
    }

    /** The unions of these parts that newer versions told apart, the whole book among them, each with the changes since. */
    Map<Parts, List<Changes>> coarserThan(Parts parts) {
        Map<Parts, List<Changes>> coarser = new LinkedHashMap<>();
        if (!changesIn(parts).equals(ofViewsIn(Parts.ONE))) {
            coarser.put(Parts.ONE, ofViewsIn(Parts.ONE));
        }
        List<Changes> all = comparisonsIn(parts);
        for (int at = 0, end = finestFor(parts).orElse(all.size()); at < end; at++) {
            List<Double> cuts = all.get(at).cuts().of(onlyCounts);
            if (!cuts.isEmpty()) {
                coarser.putIfAbsent(
                        parts.withoutFolds().cutOnlyAt(parts.starts().firstKey(), cuts), compared(parts, at));
            }
        }
        return coarser;
    }

    private OptionalInt finestFor(Parts parts) {
        List<Changes> all = comparisonsIn(parts);
        return IntStream.range(0, all.size())
                .filter(at ->
                        all.get(at).cuts().serve(parts.starts().firstEntry().getValue(), onlyCounts))
                .findFirst();
    }

    private List<Changes> comparisonsIn(Parts parts) {
        return parts.starts().size() == 1
                ? changesBy(parts.starts().firstKey(), snapshot).comparisons()
                : List.of();
    }

    private List<Changes> compared(Parts parts, int number) {
        String view = viewBy(parts.starts().firstKey(), snapshot);
        return inEachTable(table -> table.changes(view).comparisons().stream()
                .skip(number)
                .findFirst()
                .orElse(table.changes(Changes.WHOLE)));
    }

    private List<Changes> inEachTable(Function<Table, Changes> changes) {
        return Stream.concat(Stream.of(fragment.cohort().base()), RowExpr.datasetsOf(fragment.roots()).stream())
                .distinct()
                .sorted()
                .map(snapshot.tables()::get)
                .map(changes)
                .distinct()
                .toList();
    }
}
