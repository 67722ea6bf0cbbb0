package org.larkspur.ingest;

import java.io.IOException;

/** What is wrong with the data that an owner wants to publish. It names files, lines and columns, but no values. */
public final class ImportException extends IOException {
    public ImportException(String problem) {
        super(problem);
    }

    /** The same problem, placed in a file. */
    public ImportException in(Object file) {
        return new ImportException(file + ": " + getMessage());
    }
}
