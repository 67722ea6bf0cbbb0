package org.larkspur.site.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.gate.PartRules;
import org.larkspur.site.store.Publication.Part;

/** Finds the batches of a table that a release published which kept no record of them. */
record UnrecordedBatches(StoreSettings settings, TableDirectory directory, TableRestorer restorer) {
    /**
     * Without a record, the tables that rule 7 remembers tell where the batches began. A last batch that would wait today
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

    private int leastBatch(SegmentedTable table, Publication version) {
        int columns = version.parts().stream()
                .map(part -> directory.table(part.table()))
                .filter(other -> other.keys().equals(table.keys()))
                .mapToInt(other -> other.schema().size())
                .sum();
        return new PartRules(settings.threshold().getAsInt()).leastPart(columns);
    }
}
