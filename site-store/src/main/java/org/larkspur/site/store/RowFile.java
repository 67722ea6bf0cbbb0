package org.larkspur.site.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.larkspur.algebra.Checksum;
import org.larkspur.ingest.RowSource;

/**
 * Rows of a key and some cells, which a link writes once and reads in order. They lie in chunks, each with its number of rows and a
 * checksum, and an empty chunk ends the file. A writer that was interrupted goes on after the last sound chunk. Everything in such a
 * file can be made again, so it is never synced, and a reader that meets damage deletes it.
 */
public record RowFile(Path path, int width) {
    private static final int CHUNK_BYTES = 1 << 16;
    private static final int HEAD_BYTES = 2 * Integer.BYTES;

    /** Writes the file from those rows, unless it is whole already. Rows that an earlier try wrote are passed over. */
    public RowFile filledFrom(RowSource.Sender rows) throws IOException {
        try (Writer writer = resume()) {
            if (!writer.isFinished()) {
                long[] written = {writer.rows()};
                rows.sendTo((key, cells, from) -> {
                    if (written[0]-- <= 0) {
                        writer.accept(key, cells, from);
                    }
                });
                writer.finish();
            }
        }
        return this;
    }

    public Writer resume() throws IOException {
        Files.createDirectories(path.getParent());
        return new Writer();
    }

    public Reader read() throws IOException {
        return new Reader();
    }

    public RowSource rows() {
        return RowSource.of(width, sink -> {
            try (Reader reader = read()) {
                while (reader.next()) {
                    sink.accept(reader.key(), reader.cells(), 0);
                }
            }
        });
    }

    private int rowBytes() {
        return Long.BYTES + width * Double.BYTES;
    }

    private ByteBuffer newChunk() {
        return ByteBuffer.allocate(HEAD_BYTES + Math.max(1, CHUNK_BYTES / rowBytes()) * rowBytes());
    }

    /** Leaves the chunk at its first row. Returns its number of rows, or -1 unless it is there and sound. */
    private int readChunk(FileChannel file, ByteBuffer chunk) throws IOException {
        if (!fill(file, chunk.clear().limit(HEAD_BYTES))) {
            return -1;
        }
        int rows = chunk.getInt(Integer.BYTES);
        boolean isSound = rows >= 0
                && rows <= (chunk.capacity() - HEAD_BYTES) / rowBytes()
                && fill(file, chunk.limit(HEAD_BYTES + rows * rowBytes()))
                && chunk.getInt(0) == checksumOf(chunk);
        chunk.position(HEAD_BYTES);
        return isSound ? rows : -1;
    }

    private static int checksumOf(ByteBuffer chunk) {
        return Checksum.of(chunk.slice(Integer.BYTES, chunk.limit() - Integer.BYTES));
    }

    private static boolean fill(FileChannel file, ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            if (file.read(bytes) < 0) {
                return false;
            }
        }
        return true;
    }

    public final class Writer implements RowSource.Sink, Closeable {
        private final FileChannel file;
        private final ByteBuffer chunk = newChunk();
        private long rows;
        private boolean finished;

        private Writer() throws IOException {
            file = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
            try {
                long end = 0;
                for (int found; !finished && (found = readChunk(file, chunk)) >= 0; end = file.position()) {
                    rows += found;
                    finished = found == 0;
                }
                file.truncate(end).position(end);
            } catch (IOException e) {
                file.close();
                throw e;
            }
            chunk.clear().position(HEAD_BYTES);
        }

        /** With those that an earlier writer left. */
        public long rows() {
            return rows;
        }

        public boolean isFinished() {
            return finished;
        }

        @Override
        public void accept(long key, double[] cells, int from) throws IOException {
            chunk.putLong(key);
            for (int at = from; at < from + width; at++) {
                chunk.putDouble(cells[at]);
            }
            rows++;
            if (!chunk.hasRemaining()) {
                writeChunk();
            }
        }

        public void finish() throws IOException {
            flush();
            writeChunk();
            finished = true;
        }

        private void flush() throws IOException {
            if (chunk.position() > HEAD_BYTES) {
                writeChunk();
            }
        }

        private void writeChunk() throws IOException {
            chunk.putInt(Integer.BYTES, (chunk.position() - HEAD_BYTES) / rowBytes());
            chunk.flip().putInt(0, checksumOf(chunk));
            while (chunk.hasRemaining()) {
                file.write(chunk);
            }
            chunk.clear().position(HEAD_BYTES);
        }

        /** What it has taken stays for the next writer. */
        @Override
        public void close() throws IOException {
            try (file) {
                flush();
            }
        }
    }

    public final class Reader implements Closeable {
        private final FileChannel file;
        private final ByteBuffer chunk = newChunk().limit(0);
        private final double[] cells = new double[width];
        private long key;
        private boolean ended;

        private Reader() throws IOException {
            file = FileChannel.open(path);
        }

        /** Moves to the next row, if there is one. */
        public boolean next() throws IOException {
            if (!ended && !chunk.hasRemaining()) {
                int rows = readChunk(file, chunk);
                if (rows < 0) {
                    Files.deleteIfExists(path);
                    throw new IOException(path + " was damaged, and will be made again");
                }
                ended = rows == 0;
            }
            if (!ended) {
                key = chunk.getLong();
                for (int at = 0; at < width; at++) {
                    cells[at] = chunk.getDouble();
                }
            }
            return !ended;
        }

        public long key() {
            return key;
        }

        /** They last until the next row is read. */
        public double[] cells() {
            return cells;
        }

        @Override
        public void close() throws IOException {
            file.close();
        }
    }
}
