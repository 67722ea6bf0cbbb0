package org.larkspur.site.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.larkspur.algebra.id.DatasetName;

/**
 * A dataset before and after a publication.
 *
 * @param before empty for a new dataset
 * @param dropped the earlier rows whose keys are gone. Without keys, only a fall in the number of rows can be seen
 */
record DatasetChange(DatasetName dataset, Optional<SegmentedTable> before, SegmentedTable after, long dropped) {
    static List<DatasetChange> between(
            Optional<Publication> last, Publication next, TableDirectory directory, TableRestorer restorer)
            throws IOException {
        List<DatasetChange> changes = new ArrayList<>();
        for (Publication.Part part : next.parts()) {
            SegmentedTable after = directory.table(part.table());
            Optional<SegmentedTable> before =
                    last.flatMap(version -> version.part(part.dataset())).map(old -> directory.table(old.table()));
            changes.add(new DatasetChange(
                    part.dataset(),
                    before,
                    after,
                    before.isEmpty() ? 0 : dropped(part.dataset(), before.get(), after, restorer)));
        }
        return changes;
    }

    private static long dropped(
            DatasetName dataset, SegmentedTable before, SegmentedTable after, TableRestorer restorer)
            throws IOException {
        return before.hasKeys() && after.hasKeys()
                ? Fingerprints.changes(
                                restorer.fingerprintsOf(before.list().without(after.list()), dataset),
                                restorer.fingerprintsOf(after.list().without(before.list()), dataset))
                        .dropped()
                : Math.max(0, before.rows() - after.rows());
    }

    boolean keepsItsTable() {
        return before.filter(old -> old.list().equals(after.list())).isPresent();
    }

    boolean dropsOverATenth() {
        return isOverATenth(dropped, rowsBefore());
    }

    static boolean isOverATenth(long dropped, long rows) {
        return 10 * dropped > rows;
    }

    /** Such as "2,000 rows before, 2,300 now: 100 dropped, 400 added". */
    String counts() {
        String totals = String.format(Locale.ROOT, "%,d rows before, %,d now", rowsBefore(), after.rows());
        return before.isEmpty() || keepsItsTable()
                ? totals
                : totals
                        + String.format(
                                Locale.ROOT,
                                ": %,d dropped, %,d added",
                                dropped,
                                after.rows() - rowsBefore() + dropped);
    }

    /** A line for each column that is gone, or has lost its value in a further tenth of the rows, which a fit may then skip. */
    List<String> lostColumns() {
        List<String> lines = new ArrayList<>();
        before.ifPresent(old -> old.schema().names().forEach(name -> {
            if (!after.schema().names().contains(name)) {
                lines.add("column '%s' is gone".formatted(name));
            } else if (gaps(after, name) / (double) after.rows() > gaps(old, name) / (double) old.rows() + 0.1) {
                lines.add(String.format(
                        Locale.ROOT,
                        "column '%s' is missing or infinite in %,d rows, and was in %,d",
                        name,
                        gaps(after, name),
                        gaps(old, name)));
            }
        }));
        return lines;
    }

    private static long gaps(SegmentedTable table, String column) {
        return table.statistics(table.schema().names().indexOf(column)).nonFinite();
    }

    private long rowsBefore() {
        return before.map(SegmentedTable::rows).orElse(0L);
    }
}
