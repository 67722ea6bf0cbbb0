package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.gate.Rules;
import org.larkspur.site.source.ImportException;

/**
 * Rule 7: a dataset's new table differs from each of its earlier ones in no rows, or in enough. Otherwise the same
 * aggregate, taken before and after, would give those few rows away. New keys or other columns change every row, yet
 * hide nothing from such an aggregate, so they are looked through.
 */
final class VersionRule {
    private final VersionArchive archive;
    private final TableDirectory directory;
    private final int threshold;

    VersionRule(VersionArchive archive, TableDirectory directory, int threshold) {
        this.archive = archive;
        this.directory = directory;
        this.threshold = threshold;
    }

    void check(Publication last, Publication next) throws IOException {
        Set<Publication.Part> earlier = new LinkedHashSet<>(last.parts());
        earlier.addAll(archive.history());
        for (Publication.Part before : earlier) {
            Optional<TableId> served = last.part(before.dataset()).map(Publication.Part::table);
            TableId after =
                    next.part(before.dataset()).map(Publication.Part::table).orElse(before.table());
            if (!served.equals(Optional.of(after))
                    && !after.equals(before.table())
                    && archive.sealOf(before.table()).vouchesFor(before.dataset())) {
                try {
                    boolean keyed = directory.find(after).orElseThrow().footer().hasKeys();
                    compare(archive.fingerprints(before.table()), archive.fingerprints(after), keyed, "");
                    compareCommonColumns(before.table(), after, keyed);
                } catch (FewChanges few) {
                    throw new ImportException(
                            "TOO_FEW_ROWS: dataset '%s' differs from an earlier version in %s; it must differ in none, or in at least %d"
                                    .formatted(before.dataset(), few.getMessage(), threshold));
                }
            }
        }
    }

    private void compare(Path before, Path after, boolean keyed, String where) throws IOException, FewChanges {
        long rows = Fingerprints.differingRows(before, after);
        requireEnough(rows, where);
        if (!keyed || 2 * rows > Fingerprints.rowsOf(after)) {
            requireEnough(Fingerprints.differingButForKeys(before, after, keyed).orElse(0), where + ", keys aside");
        }
    }

    /** This needs the earlier table's cells, so it reaches back only as far as those are kept. */
    private void compareCommonColumns(TableId before, TableId after, boolean keyed) throws IOException, FewChanges {
        Optional<TableFile> old = directory.find(before);
        TableFile fresh = directory.find(after).orElseThrow();
        if (old.isPresent()
                && !old.get().footer().schema().equals(fresh.footer().schema())) {
            Schema was = old.get().footer().schema();
            Schema now = fresh.footer().schema();
            List<String> unchanged = now.columns().stream()
                    .filter(was.columns()::contains)
                    .map(Column::name)
                    .toList();
            // A new level changes the codes of the others. A renamed one must not hide a change in the other columns.
            List<String> namedAlike =
                    now.names().stream().filter(was.names()::contains).toList();
            for (List<String> common : new LinkedHashSet<>(List.of(unchanged, namedAlike))) {
                if (!common.isEmpty()) {
                    compare(
                            narrowed(old.get(), common),
                            narrowed(fresh, common),
                            keyed,
                            " of the columns that both have");
                }
            }
        }
    }

    /** The file goes with the other drafts, once the publication is over. */
    private Path narrowed(TableFile table, List<String> columns) throws IOException {
        Path file = Files.createTempFile(directory.draftFolder(), "common", ".rows");
        Fingerprints.writeFor(
                table, columns, archive.fingerprints(table.footer().id()), file);
        return file;
    }

    private void requireEnough(long rows, String where) throws FewChanges {
        if (!new Rules(threshold).allowsChange(rows)) {
            throw new FewChanges(rows + " rows" + where);
        }
    }

    private static final class FewChanges extends Exception {
        FewChanges(String where) {
            super(where);
        }
    }
}
