package org.larkspur.site.store;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.site.source.ImportException;
import org.larkspur.site.source.RowSource;

/** A table's file that is not being served: it can be checked, and read as rows to write the table again. */
record TableCopy(Path path, Footer footer) implements RowSource {
    static Optional<TableCopy> at(Path path, TableId table) {
        return at(path).filter(copy -> copy.footer.id().equals(table));
    }

    /** Empty unless the file ends in a sound footer. The blocks are not checked yet. */
    static Optional<TableCopy> at(Path path) {
        try (FileChannel file = FileChannel.open(path)) {
            return Footer.of(file).map(footer -> new TableCopy(path, footer));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    static boolean isSound(Path path, TableId table) {
        return at(path, table).filter(copy -> copy.matches(0, copy.blocks())).isPresent();
    }

    int blocks() {
        return footer.checksums().length;
    }

    /** Whether these blocks can be read, and pass their checksums. */
    boolean matches(int from, int to) {
        try (FileChannel file = FileChannel.open(path)) {
            for (int block = from; block < to; block++) {
                if (!footer.matches(file, block)) {
                    return false;
                }
            }
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** Whether that file of fingerprints has a row for each of the table's, and those of these blocks are right. */
    boolean gives(Path fingerprints, int from, int to) {
        try (FileChannel file = FileChannel.open(fingerprints)) {
            file.position((long) from * Table.BLOCK_ROWS * Fingerprints.ROW_BYTES);
            DataInputStream kept = new DataInputStream(new BufferedInputStream(Channels.newInputStream(file)));
            send(from, to, (key, row, first) -> {
                if (kept.readLong() != key || kept.readLong() != Fingerprints.hash(row, first, row.length)) {
                    throw new IOException(fingerprints + " is damaged");
                }
            });
            return file.size() == footer.rows() * Fingerprints.ROW_BYTES;
        } catch (IOException _) {
            return false;
        }
    }

    @Override
    public List<String> columns() {
        return schema().names();
    }

    @Override
    public Schema schema() {
        return footer.schema();
    }

    @Override
    public boolean hasKeys() {
        return footer.hasKeys();
    }

    /** Nothing is checked here: the name of the table that these rows give is a hash of them all. */
    @Override
    public void sendTo(Sink sink) throws IOException {
        send(0, blocks(), sink);
    }

    private void send(int from, int to, Sink sink) throws IOException {
        int width = schema().size();
        double[] row = new double[width];
        try (FileChannel file = FileChannel.open(path)) {
            for (int block = from; block < to; block++) {
                long first = (long) block * Table.BLOCK_ROWS;
                int rows = footer.rowsIn(block);
                ByteBuffer keys = read(file, footer.keysStart() + first * Long.BYTES, rows * Long.BYTES);
                var cells = read(file, first * footer.rowBytes(), rows * width * Double.BYTES)
                        .asDoubleBuffer();
                while (keys.hasRemaining()) {
                    cells.get(row);
                    sink.accept(keys.getLong(), row, 0);
                }
            }
        }
    }

    private ByteBuffer read(FileChannel file, long from, int length) throws ImportException {
        byte[] bytes = new byte[length];
        try {
            Channels.newInputStream(file.position(from)).readNBytes(bytes, 0, length);
        } catch (IOException e) {
            throw new ImportException("it cannot be read: " + e.getMessage()).in(path);
        }
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
