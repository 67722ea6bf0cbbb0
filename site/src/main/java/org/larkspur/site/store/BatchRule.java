package org.larkspur.site.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.gate.PartRules;
import org.larkspur.ingest.ImportException;
import org.larkspur.site.store.Publication.Part;

/**
 * Records where each new table differs from the last, so that the site can judge the new rows of every sum by themselves. Under
 * approvals it holds back a version that has too few of them, since the site could then answer nothing.
 */
record BatchRule(StoreSettings settings, TableDirectory directory, TableRestorer restorer) {
    /** @param known the parts of earlier versions. A table that is published again gives the answers that it gave before */
    Publication withHistories(Publication next, Optional<Publication> last, List<Part> known) throws IOException {
        List<Part> parts = new ArrayList<>();
        for (Part part : next.parts()) {
            Optional<Part> served = last.flatMap(version -> version.part(part.dataset()));
            Optional<Part> same = Stream.concat(served.stream(), known.stream())
                    .filter(old ->
                            old.dataset().equals(part.dataset()) && old.table().equals(part.table()))
                    .findFirst();
            if (same.isPresent() || served.isEmpty() || part.people().isList()) {
                parts.add(part.with(
                        same.map(old -> RowHistory.parse(old.history())).orElse(RowHistory.FIRST)));
            } else {
                parts.add(
                        part.with(historyAfter(served.get(), last.orElseThrow(), directory.table(part.table()), next)));
            }
        }
        Publication recorded = new Publication(next.version(), List.copyOf(parts));
        if (last.isPresent() && settings.needsApprovals().getAsBoolean()) {
            requireRowsForColumns(recorded, last.get());
        }
        return recorded;
    }

    /** Further columns, in any dataset with the same keys, raise the number of new rows that an earlier change needs. */
    private void requireRowsForColumns(Publication next, Publication last) throws ImportException {
        for (Part part : next.parts()) {
            if (hasTooFewNewRows(part, next)
                    && last.part(part.dataset())
                            .filter(served -> !hasTooFewNewRows(served, last))
                            .isPresent()) {
                throw new ImportException(
                        "TOO_FEW_ROWS: dataset '%1$s' last had only %2$d new rows, too few for the columns that its borrowers would now have, so every job on it would be denied. Publish this together with, or after, a batch of at least %3$d new rows of '%1$s'"
                                .formatted(
                                        part.dataset(),
                                        latestNewRows(part).orElseThrow(),
                                        leastBatch(directory.table(part.table()), next)));
            }
        }
    }

    private boolean hasTooFewNewRows(Part part, Publication version) {
        return latestNewRows(part).orElse(Long.MAX_VALUE) < leastBatch(directory.table(part.table()), version);
    }

    private OptionalLong latestNewRows(Part part) {
        return RowHistory.parse(part.history())
                .latestNewRows(directory.table(part.table()).rows());
    }

    /**
     * Without a record, the tables that rule 7 remembers tell where the batches began. A last batch that would be held back today
     * counts as old, since it has been served and the site could otherwise answer nothing.
     */
    RowHistory historyOf(Part part, Publication version) throws IOException {
        if (!part.history().isEmpty()) {
            return RowHistory.parse(part.history());
        }
        SegmentedTable table = directory.table(part.table());
        List<Long> starts = new ArrayList<>();
        for (SegmentList old : restorer.rememberedLists(part.dataset())) {
            if (old.rows() > 0 && old.rows() < table.rows()) {
                starts.add(firstRowAfter(old, table, part.dataset()));
            }
        }
        int least = leastBatch(table, version);
        starts.removeIf(row -> table.rows() - row < least);
        return RowHistory.FIRST.withBatchesFrom(starts);
    }

    /** That is the older table's size only if no row has gone since. It is 0 if the rows have no keys, and have moved. */
    private long firstRowAfter(SegmentList old, SegmentedTable table, DatasetName dataset) throws IOException {
        if (!table.hasKeys()) {
            Segment first = old.segments().getFirst();
            boolean hasMoved = !first.equals(table.list().segments().getFirst())
                    && restorer.hasFingerprints(first)
                    && Fingerprints.changes(
                                            restorer.fingerprintsOf(List.of(first), dataset),
                                            restorer.fingerprintsOf(
                                                    table.list().segments().subList(0, 1), dataset))
                                    .altered()
                            > first.rows() / 2;
            return hasMoved ? 0 : old.rows();
        }
        long lastKey = old.segments().getLast().lastKey();
        long low = 0;
        for (long high = table.rows(); low < high; ) {
            long middle = (low + high) / 2;
            try (StoredRows.Cursor row = new StoredRows(table.files()).from(middle)) {
                if (row.hasRow() && row.key() <= lastKey) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
        }
        // The oldest lists have 0 for their keys. If new keys lie among the old, those at the end are no batch by
        // themselves.
        return lastKey == 0 ? old.rows() : low <= old.rows() ? low : 0;
    }

    private RowHistory historyAfter(Part served, Publication last, SegmentedTable after, Publication next)
            throws IOException {
        SegmentedTable before = directory.table(served.table());
        if (!settings.needsApprovals().getAsBoolean() && !after.beginsWith(before)) {
            // Any script could read the rows that have changed, so there is nothing left to hide.
            return RowHistory.FIRST;
        }
        RowHistory earlier = historyOf(served, last);
        Optional<RowHistory> history = RowChanges.historyOf(after, before, earlier);
        int least = leastBatch(after, next);
        if (!settings.needsApprovals().getAsBoolean()
                || history.filter(own -> own.equals(earlier) || own.equals(RowHistory.FIRST))
                        .isPresent()) {
            return history.orElseThrow();
        }
        boolean isAppend = history.filter(own -> own.batches().size() > 1).isPresent();
        long newRows =
                history.map(own -> own.latestNewRows(after.rows()).orElse(0)).orElse(0L);
        if (newRows < least) {
            throw new ImportException(
                    "TOO_FEW_ROWS: dataset '%s' %s %d new rows, and answers before and after could be subtracted to show %s. Hold the change back until it brings at least %d new rows, and have any partner hold back the same keys"
                            .formatted(
                                    served.dataset(),
                                    isAppend ? "has only" : "drops, changes or moves rows but has only",
                                    newRows,
                                    isAppend ? "them" : "the others",
                                    least));
        }
        return history.orElseThrow();
    }

    private int leastBatch(SegmentedTable table, Publication version) {
        int columns = version.parts().stream()
                .map(part -> directory.table(part.table()))
                .filter(other -> other.keys().equals(table.keys()))
                .mapToInt(other -> other.schema().size())
                .sum();
        return new PartRules(settings.threshold().getAsInt()).leastPart(columns);
    }
}
