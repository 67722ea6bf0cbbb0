package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.site.source.ImportException;

/**
 * What the state disk still holds when a site has lost its list of versions, and starts anew from {@code source_dir}. It is
 * the only sign that this folder has an old or partial export. A table does not name its dataset, so columns are matched.
 */
record UnlistedTables(Path folder, List<SegmentList> lists) {
    /** A table whose list is in the new archive was imported by a start that was killed, and proves nothing. */
    static UnlistedTables in(Path folder, TableDirectory directory, VersionArchive archive) throws IOException {
        return new UnlistedTables(
                folder,
                directory.lists().stream()
                        .filter(list -> archive.listOf(list.id()).isEmpty())
                        .toList());
    }

    /** @return the same parts */
    List<Publication.Part> requireMostRowsKept(List<Publication.Part> parts, TableDirectory directory)
            throws ImportException {
        for (Publication.Part part : parts) {
            requireMostRowsKept(part.dataset(), directory.table(part.table()), directory);
        }
        return parts;
    }

    private void requireMostRowsKept(DatasetName dataset, SegmentedTable fresh, TableDirectory directory)
            throws ImportException {
        Set<String> columns = Set.copyOf(fresh.schema().names());
        long before = lists.stream()
                .filter(old -> columnsOf(old, directory).equals(columns))
                .mapToLong(SegmentList::rows)
                .min()
                .orElse(0);
        if (DatasetChange.isOverATenth(before - fresh.rows(), before)) {
            throw new ImportException(String.format(
                    Locale.ROOT,
                    "source_dir gives '%s' %,d rows, but the site last had %,d with these columns. Put the data that was last published in source_dir. If the rows are meant to go, delete %s",
                    dataset,
                    fresh.rows(),
                    before,
                    folder));
        }
    }

    private static Set<String> columnsOf(SegmentList table, TableDirectory directory) {
        return table.segments().stream()
                .flatMap(segment -> TableCopy.at(directory.pathOf(segment.id()), segment.id()).stream())
                .findFirst()
                .map(copy -> Set.copyOf(copy.footer().schema().names()))
                .orElse(Set.of());
    }
}
