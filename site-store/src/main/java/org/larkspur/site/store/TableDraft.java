package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/** The folder in which a table's new segments are written. Nothing reads them until they are moved into place. */
record TableDraft(Path stem) {
    Path cells(SegmentId segment) {
        return stem.resolve(segment.hex() + ".table");
    }

    Path fingerprints(SegmentId segment) {
        return stem.resolve(segment.hex() + ".rows");
    }

    Path list() {
        return stem.resolve("list");
    }

    /** See {@link ImportProcess.Task#knownNumbers}. They may be too many for a command line. */
    Path knownNumbers() {
        return stem.resolve("known-numbers.json");
    }

    Path scratch() {
        return stem.resolve("runs");
    }

    /** The list of the table that was written here. */
    SegmentList listOf(TableId table) throws IOException {
        return SegmentList.read(list(), table)
                .orElseThrow(() -> new IOException(list() + " did not read back as it was written"));
    }

    /** Deletes what was not moved into place. */
    void delete() throws IOException {
        OrphanedFiles.delete(stem, Set.of());
        Files.deleteIfExists(stem);
    }
}
