package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.ingest.RowSource;

/** A table that is written and mapped as the store's are, but belongs to no version and leaves no file behind. */
public final class ScratchTable implements AutoCloseable {
    private static final int SECRET_BYTES = 16;

    private final TableFile file;
    private final Table table;

    public ScratchTable(DatasetName name, RowSource rows, Path folder) throws IOException {
        TableDraft draft = new TableDraft(Files.createDirectories(folder).resolve(name.name()));
        Path secret = folder.resolve("no-secret");
        try {
            Segment segment =
                    TableWriter.writeSegment(rows, draft, new Secret(Files.write(secret, new byte[SECRET_BYTES])));
            Path cells = draft.cells(segment.id());
            file = TableFile.map(cells).orElseThrow(() -> new IOException(cells + " did not read back"));
            table = new MappedTable(
                    new SiteId("nobody"),
                    name,
                    new SegmentedTable(new SegmentList(List.of(segment)), List.of(file)),
                    Map.of(),
                    List.of(),
                    Map.of());
        } finally {
            Files.deleteIfExists(secret);
            draft.delete();
        }
    }

    public Table table() {
        return table;
    }

    @Override
    public void close() {
        file.close();
    }
}
