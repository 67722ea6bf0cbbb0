package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.site.source.RowSource;

/** A table that is written and mapped as the store's are, but belongs to no version and leaves no file behind. */
public final class ScratchTable implements AutoCloseable {
    private static final int SECRET_BYTES = 16;

    private final TableFile file;
    private final Table table;

    public ScratchTable(DatasetName name, RowSource rows, Path folder) throws IOException {
        TableDraft draft = new TableDraft(Files.createDirectories(folder).resolve(name.name()));
        Path secret = folder.resolve("no-secret");
        try {
            TableWriter.write(rows, draft, new Secret(Files.write(secret, new byte[SECRET_BYTES])));
            file = TableFile.map(draft.table())
                    .orElseThrow(() -> new IOException(draft.table() + " did not read back"));
        } finally {
            for (Path written : List.of(secret, draft.table(), draft.fingerprints())) {
                Files.deleteIfExists(written);
            }
        }
        table = new MappedTable(new SiteId("nobody"), name, file);
    }

    public Table table() {
        return table;
    }

    @Override
    public void close() {
        file.close();
    }
}
