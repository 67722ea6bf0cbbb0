package org.larkspur.site.migration;

import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.ingest.ImportException;
import org.larkspur.ingest.RowSource;
import org.larkspur.site.store.TableTail;

/** A table's file of format 4: rows of plain doubles, then the keys, and then a footer. */
record RowMajorTable(Path path, Schema schema, long rows, boolean hasKeys) implements RowSource {
    private static final int FOOTER_FORMAT = 2;

    /** Empty if the file is missing, or its footer is damaged or of another format. */
    static Optional<RowMajorTable> at(Path path) {
        try (FileChannel file = FileChannel.open(path)) {
            Optional<TableTail> tail = TableTail.of(file);
            return tail.isPresent() && tail.get().fields().readInt() == FOOTER_FORMAT
                    ? Optional.of(decode(tail.get().fields(), path))
                    : Optional.empty();
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private static RowMajorTable decode(DataInputStream footer, Path path) throws IOException {
        footer.readUTF();
        long rows = footer.readLong();
        boolean hasKeys = !Double.isNaN(footer.readDouble());
        footer.skipNBytes(4 * Long.BYTES);
        List<Column> columns = new ArrayList<>();
        for (int left = footer.readInt(); left > 0; left--) {
            columns.add(TableTail.column(footer.readUTF(), footer));
            footer.skipNBytes(6 * Long.BYTES);
        }
        return new RowMajorTable(path, new Schema(columns), rows, hasKeys);
    }

    @Override
    public List<String> columns() {
        return schema.names();
    }

    /** Nothing is checked here: the name of the table that these rows give is a hash of them all. */
    @Override
    public void sendTo(Sink sink) throws IOException {
        double[] row = new double[schema.size()];
        ByteBuffer bytes = ByteBuffer.allocate(row.length * Double.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        try (DataInputStream cells = OldTable.open(path);
                DataInputStream keys = OldTable.open(path)) {
            for (long done = 0; done < rows; done++) {
                long key;
                try {
                    keys.skipNBytes(done == 0 ? rows * bytes.capacity() : 0);
                    key = Long.reverseBytes(keys.readLong());
                    cells.readFully(bytes.array());
                } catch (IOException e) {
                    throw new ImportException("it cannot be read: " + e).in(path);
                }
                bytes.asDoubleBuffer().get(row);
                sink.accept(key, row, 0);
            }
        }
    }
}
