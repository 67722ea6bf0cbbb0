package org.larkspur.site.source;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import org.larkspur.algebra.catalog.Schema;

/** Another source's rows in ascending key order: sorted runs are written to a scratch file, and then merged. */
public final class SortedRows implements RowSource {
    private final RowSource source;
    private final Path scratch;
    private final int memoryBytes;
    private final int width;
    private final int rowBytes;

    public SortedRows(RowSource source, Path scratch, int memoryBytes) {
        this.source = source;
        this.scratch = scratch;
        this.memoryBytes = memoryBytes;
        this.width = source.columns().size();
        this.rowBytes = Long.BYTES + width * Double.BYTES;
    }

    @Override
    public List<String> columns() {
        return source.columns();
    }

    @Override
    public Schema schema() {
        return source.schema();
    }

    @Override
    public void sendTo(Sink sink) throws IOException {
        try (FileChannel file = FileChannel.open(
                scratch,
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE)) {
            merge(file, writeRuns(file), sink);
        }
    }

    /** @return where each run ends */
    private List<Long> writeRuns(FileChannel file) throws IOException {
        List<Long> ends = new ArrayList<>();
        ByteBuffer rows = buffer(memoryBytes / 2);
        ByteBuffer sorted = buffer(memoryBytes / 2);
        source.sendTo((key, cells, from) -> {
            if (!rows.hasRemaining()) {
                ends.add(writeRun(rows, sorted, file));
            }
            rows.putLong(key);
            for (int i = 0; i < width; i++) {
                rows.putDouble(cells[from + i]);
            }
        });
        ends.add(writeRun(rows, sorted, file));
        return ends;
    }

    private long writeRun(ByteBuffer rows, ByteBuffer sorted, FileChannel file) throws IOException {
        long[] keys = new long[rows.position() / rowBytes];
        Arrays.setAll(keys, row -> rows.getLong(row * rowBytes));
        sorted.clear();
        IntStream.range(0, keys.length)
                .boxed()
                .sorted(Comparator.comparingLong(row -> keys[row]))
                .forEachOrdered(row -> sorted.put(rows.array(), row * rowBytes, rowBytes));
        sorted.flip();
        while (sorted.hasRemaining()) {
            file.write(sorted);
        }
        rows.clear();
        return file.position();
    }

    private void merge(FileChannel file, List<Long> ends, Sink sink) throws IOException {
        PriorityQueue<Run> runs = new PriorityQueue<>(Comparator.comparingLong(run -> run.key));
        long start = 0;
        for (long end : ends) {
            Run run = new Run(file, start, end, buffer(memoryBytes / ends.size()));
            if (run.advance()) {
                runs.add(run);
            }
            start = end;
        }
        double[] cells = new double[width];
        while (!runs.isEmpty()) {
            Run run = runs.poll();
            for (int i = 0; i < width; i++) {
                cells[i] = run.rows.getDouble();
            }
            sink.accept(run.key, cells, 0);
            if (run.advance()) {
                runs.add(run);
            }
        }
    }

    /** Room for a whole number of rows, and for one at least. */
    private ByteBuffer buffer(int bytes) {
        return ByteBuffer.allocate(Math.max(1, bytes / rowBytes) * rowBytes).order(ByteOrder.nativeOrder());
    }

    private static final class Run {
        private final FileChannel file;
        private final long end;
        private final ByteBuffer rows;
        private long next;
        private long key;

        Run(FileChannel file, long start, long end, ByteBuffer rows) {
            this.file = file;
            this.next = start;
            this.end = end;
            this.rows = rows.limit(0);
        }

        /** Reads the next row's key, and leaves the buffer at its cells. */
        boolean advance() throws IOException {
            if (!rows.hasRemaining()) {
                if (next == end) {
                    return false;
                }
                rows.clear().limit((int) Math.min(rows.capacity(), end - next));
                while (rows.hasRemaining()) {
                    int read = file.read(rows, next);
                    if (read < 0) {
                        throw new IOException("the scratch file of a sort was cut short");
                    }
                    next += read;
                }
                rows.flip();
            }
            key = rows.getLong();
            return true;
        }
    }
}
