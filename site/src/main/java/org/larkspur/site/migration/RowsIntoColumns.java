package org.larkspur.site.migration;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.larkspur.protocol.disk.JsonFile;
import org.larkspur.site.source.ImportException;
import org.larkspur.site.store.Publication;
import org.larkspur.site.store.StoreSettings;
import org.larkspur.site.store.TableId;
import org.larkspur.site.store.VersionArchive;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * From format 4, whose tables were rows of plain doubles, to format 5, whose tables are compressed. The archive's copy of each
 * is replaced, in one move, by a file that has the same hash of its rows. The store then fills the state disk from the archive.
 */
final class RowsIntoColumns {
    private static final Logger LOG = LoggerFactory.getLogger(RowsIntoColumns.class);
    private static final int FORMAT = 5;

    private final StoreSettings settings;
    private final VersionArchive archive;

    RowsIntoColumns(StoreSettings settings) throws IOException {
        this.settings = settings;
        this.archive = new VersionArchive(settings.archiveFolder());
    }

    /** While a listed table has no sound copy the format stays, so that a copy from a backup would still be migrated. */
    void run() throws IOException {
        Path list = settings.archiveFolder().resolve(VersionArchive.INDEX);
        Path history = list.resolveSibling(VersionArchive.HISTORY);
        List<Publication> versions =
                JsonFile.read(list, VersionArchive.Index.class).publications();
        List<Publication.Part> remembered = Files.notExists(history)
                ? List.of()
                : JsonFile.read(history, VersionArchive.History.class).tables();
        Set<TableId> tried = new HashSet<>();
        boolean whole = true;
        for (Publication version : versions.reversed()) {
            for (Publication.Part part : version.parts()) {
                whole &= !tried.add(part.table()) || migrate(part);
            }
        }
        // The store mends a damaged list from the history, and then needs the history's tables.
        for (Publication.Part part : remembered) {
            if (tried.add(part.table())) {
                migrate(part);
            }
        }
        if (whole) {
            JsonFile.write(list, new VersionArchive.Index(FORMAT, versions));
            if (!Files.notExists(history)) {
                JsonFile.write(history, new VersionArchive.History(FORMAT, remembered));
            }
        }
    }

    /** Whether the archive now holds the table. */
    private boolean migrate(Publication.Part part) throws IOException {
        String name = part.table().hex() + ".table";
        Path stored = settings.folder().resolve("tables").resolve(name);
        Path archived = settings.archiveFolder().resolve("archive").resolve(name);
        boolean held = archive.holds(part.table()) || rewrite(part, stored) || rewrite(part, archived);
        if (held && RowMajorTable.at(stored).isPresent()) {
            Files.delete(stored);
        }
        return held;
    }

    private boolean rewrite(Publication.Part part, Path file) throws IOException {
        Optional<RowMajorTable> rows = RowMajorTable.at(file);
        try {
            return rows.isPresent()
                    && archive.keepRows(part.table(), rows.get(), settings.keyDigestSecret())
                    && archive.holds(part.table());
        } catch (ImportException e) {
            LOG.warn("A copy of '{}' is of no use: {}", part.dataset(), e.getMessage());
            return false;
        }
    }
}
