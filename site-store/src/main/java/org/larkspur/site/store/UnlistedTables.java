package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.ingest.ImportException;

/**
 * What the state disk still holds when a site has lost its list of versions, and starts anew from {@code source_dir}. It is
 * the only sign that this folder has an old or partial export. A table does not name its dataset, so columns are matched.
 */
record UnlistedTables(Path folder, List<UnlistedTable> tables) {
    /** A table whose list is in the new archive was imported by a start that was killed, and proves nothing. */
    static UnlistedTables in(Path folder, TableDirectory directory, VersionArchive archive, List<UnlistedTable> others)
            throws IOException {
        Stream<UnlistedTable> found = directory.lists().stream()
                .filter(list -> archive.listOf(list.id()).isEmpty())
                .map(list -> new UnlistedTable(list, columnsOf(list, directory)));
        return new UnlistedTables(folder, Stream.concat(found, others.stream()).toList());
    }

    List<SegmentList> lists() {
        return tables.stream().map(UnlistedTable::list).toList();
    }

    /**
     * A shorter table may be a version that was kept for repeats, so the longest dataset is held to the longest table with its
     * columns. Any other dataset with those columns is held to the shortest.
     *
     * @return the same parts
     */
    List<Publication.Part> requireMostRowsKept(List<Publication.Part> parts, TableDirectory directory)
            throws ImportException {
        Set<Set<String>> seen = new HashSet<>();
        for (Publication.Part part : parts.stream()
                .sorted(Comparator.comparingLong(
                        each -> -directory.table(each.table()).rows()))
                .toList()) {
            SegmentedTable fresh = directory.table(part.table());
            Set<String> columns = Set.copyOf(fresh.schema().names());
            LongStream lengths = tables.stream()
                    .filter(old -> old.columns().equals(columns))
                    .mapToLong(old -> old.list().rows());
            requireMostRowsKept(part.dataset(), fresh, (seen.add(columns) ? lengths.max() : lengths.min()).orElse(0));
        }
        return parts;
    }

    private void requireMostRowsKept(DatasetName dataset, SegmentedTable fresh, long before) throws ImportException {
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
