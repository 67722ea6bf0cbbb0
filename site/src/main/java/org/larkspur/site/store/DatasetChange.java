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
record DatasetChange(DatasetName dataset, Optional<Footer> before, Footer after, long dropped) {
    static List<DatasetChange> between(
            Optional<Publication> last, Publication next, TableDirectory directory, VersionArchive archive)
            throws IOException {
        List<DatasetChange> changes = new ArrayList<>();
        for (Publication.Part part : next.parts()) {
            Footer after = directory.find(part.table()).orElseThrow().footer();
            Optional<Footer> before = last.flatMap(version -> version.part(part.dataset()))
                    .map(old -> directory.find(old.table()).orElseThrow().footer());
            changes.add(new DatasetChange(
                    part.dataset(), before, after, before.isEmpty() ? 0 : dropped(before.get(), after, archive)));
        }
        return changes;
    }

    private static long dropped(Footer before, Footer after, VersionArchive archive) throws IOException {
        return before.hasKeys() && after.hasKeys() && !before.id().equals(after.id())
                ? Fingerprints.keysDropped(archive.fingerprints(before.id()), archive.fingerprints(after.id()))
                : Math.max(0, before.rows() - after.rows());
    }

    boolean keepsItsTable() {
        return before.filter(old -> old.id().equals(after.id())).isPresent();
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

    private static long gaps(Footer table, String column) {
        return table.statistics().get(table.schema().names().indexOf(column)).nonFinite();
    }

    private long rowsBefore() {
        return before.map(Footer::rows).orElse(0L);
    }
}
