package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Files;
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
record UnlistedTables(Path folder, List<Footer> footers) {
    /** A table whose fingerprints are in the new archive was imported by a start that was killed, and proves nothing. */
    static UnlistedTables in(Path folder, TableDirectory directory, VersionArchive archive) throws IOException {
        return new UnlistedTables(
                folder,
                directory.footers().stream()
                        .filter(footer -> Files.notExists(archive.fingerprints(footer.id())))
                        .toList());
    }

    /** @return the same parts */
    List<Publication.Part> requireMostRowsKept(List<Publication.Part> parts, TableDirectory directory)
            throws ImportException {
        for (Publication.Part part : parts) {
            requireMostRowsKept(
                    part.dataset(), directory.find(part.table()).orElseThrow().footer());
        }
        return parts;
    }

    private void requireMostRowsKept(DatasetName dataset, Footer fresh) throws ImportException {
        Set<String> columns = Set.copyOf(fresh.schema().names());
        long before = footers.stream()
                .filter(old -> Set.copyOf(old.schema().names()).equals(columns))
                .mapToLong(Footer::rows)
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
}
