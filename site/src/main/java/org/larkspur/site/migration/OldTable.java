package org.larkspur.site.migration;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.ingest.ImportException;
import org.larkspur.ingest.RowSource;
import org.larkspur.site.store.TableTail;

/** A table's file of formats 1 to 3. It holds only cells, and its keys are among the fingerprints in the archive. */
record OldTable(Path cells, Path fingerprints, Schema schema, long rows, boolean hasKeys) implements RowSource {
    private static final int BLOCK_ROWS = 1024;

    /** Empty if either file is missing, or the footer is damaged or of a later format. */
    static Optional<OldTable> at(Path cells, Path fingerprints) {
        try (FileChannel file = FileChannel.open(cells)) {
            Optional<TableTail> tail = TableTail.of(file);
            return tail.isPresent() && tail.get().fields().readInt() == 1 && Files.isReadable(fingerprints)
                    ? Optional.of(decode(tail.get().fields(), cells, fingerprints))
                    : Optional.empty();
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** Only for its columns and the number of its rows. */
    static Optional<OldTable> withoutKeys(Path cells) {
        return at(cells, cells);
    }

    /** The digests, statistics and checksums are passed over, since writing the table gives them anew. */
    private static OldTable decode(DataInputStream footer, Path cells, Path fingerprints) throws IOException {
        footer.readUTF();
        long rows = footer.readLong();
        boolean hasKeys = !Double.isNaN(footer.readDouble());
        footer.skipNBytes(3 * Long.BYTES);
        List<String> names = new ArrayList<>();
        for (int left = footer.readInt(); left > 0; left--) {
            names.add(footer.readUTF());
            footer.skipNBytes(6 * Long.BYTES);
        }
        footer.skipNBytes(Math.ceilDiv(rows, BLOCK_ROWS) * Integer.BYTES);
        boolean hasKinds = footer.available() > 0;
        List<Column> columns = new ArrayList<>();
        for (String name : names) {
            columns.add(hasKinds ? TableTail.column(name, footer) : Column.number(name));
        }
        return new OldTable(cells, fingerprints, new Schema(columns), rows, hasKeys);
    }

    @Override
    public List<String> columns() {
        return schema.names();
    }

    @Override
    public void sendTo(Sink sink) throws IOException {
        double[] row = new double[schema.size()];
        ByteBuffer print = ByteBuffer.allocate(2 * Long.BYTES);
        ByteBuffer bytes = ByteBuffer.allocate(row.length * Double.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        try (DataInputStream table = open(cells);
                DataInputStream keys = open(fingerprints)) {
            for (long left = rows; left > 0; left--) {
                try {
                    table.readFully(bytes.array());
                    keys.readFully(print.array());
                } catch (IOException e) {
                    throw new ImportException("it, or its keys, cannot be read: " + e).in(cells);
                }
                bytes.asDoubleBuffer().get(row);
                sink.accept(print.getLong(0), row, 0);
            }
        }
    }

    static DataInputStream open(Path file) throws IOException {
        return new DataInputStream(new BufferedInputStream(Files.newInputStream(file), 1 << 16));
    }
}
