package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The files of one table while it is being written. Nothing reads them until they are moved into place. */
record TableDraft(Path stem) {
    Path table() {
        return with(".table");
    }

    Path fingerprints() {
        return with(".rows");
    }

    Path scratch() {
        return with(".runs");
    }

    /** Deletes what was not moved into place. */
    void delete() throws IOException {
        Files.deleteIfExists(table());
        Files.deleteIfExists(fingerprints());
    }

    private Path with(String suffix) {
        return stem.resolveSibling(stem.getFileName() + suffix);
    }
}
