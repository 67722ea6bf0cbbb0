package org.larkspur.site.store;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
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
        return footer.blocks().count();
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

    @Override
    public void sendTo(Sink sink) throws IOException {
        send(0, blocks(), sink);
    }

    private void send(int from, int to, Sink sink) throws IOException {
        double[] row = new double[schema().size()];
        try (TableFile file = TableFile.map(path, footer).orElseThrow(() -> unreadable("it cannot be opened"));
                BlockBuffer buffer = new BlockBuffer()) {
            for (int block = from; block < to; block++) {
                long[] keys = file.keys(block, buffer, false);
                var cells = file.read(block, buffer)
                        .asByteBuffer()
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .asDoubleBuffer();
                for (long key : keys) {
                    cells.get(row);
                    sink.accept(key, row, 0);
                }
            }
        } catch (UncheckedIOException e) {
            throw unreadable("it cannot be read: " + e.getCause().getMessage());
        }
    }

    private ImportException unreadable(String why) {
        return new ImportException(why).in(path);
    }
}
