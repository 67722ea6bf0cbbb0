package org.larkspur.ingest;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.DoubleBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.larkspur.algebra.catalog.Schema;

/** Another source's rows in ascending key order: sorted runs are written to a scratch file, and then merged. */
public final class SortedRows implements RowSource {
    private static final int READ_BYTES = 1 << 18;

    /** If there are so many runs that each could have less at hand, they are first merged into longer ones. */
    private static final int LEAST_READ_BYTES = 1 << 14;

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
            List<Long> ends = writeRuns(file);
            long start = 0;
            for (int most = Math.max(2, memoryBytes / Math.max(rowBytes, LEAST_READ_BYTES)); ends.size() > most; ) {
                List<Long> longer = new ArrayList<>();
                for (int from = 0; from < ends.size(); from += most) {
                    List<Long> some = ends.subList(from, Math.min(ends.size(), from + most));
                    longer.add(appendMerged(file, start, some));
                    start = some.getLast();
                }
                ends = longer;
            }
            merge(file, start, ends, sink);
        }
    }

    /** @return where each run ends */
    private List<Long> writeRuns(FileChannel file) throws IOException {
        try (SortedRuns runs = new SortedRuns(file, width, rowsIn(memoryBytes / 2))) {
            source.sendTo(runs);
            return runs.finish();
        }
    }

    /** Makes one run of some, at the file's end, and returns where it ends. */
    private long appendMerged(FileChannel file, long start, List<Long> ends) throws IOException {
        ByteBuffer rows = ByteBuffer.allocate(rowsIn(READ_BYTES) * rowBytes).order(ByteOrder.nativeOrder());
        file.position(file.size());
        merge(file, start, ends, (key, cells, from) -> {
            rows.putLong(key);
            for (int at = from; at < from + width; at++) {
                rows.putDouble(cells[at]);
            }
            if (!rows.hasRemaining()) {
                drain(rows, file);
            }
        });
        drain(rows, file);
        return file.position();
    }

    private static void drain(ByteBuffer rows, FileChannel file) throws IOException {
        for (rows.flip(); rows.hasRemaining(); ) {
            file.write(rows);
        }
        rows.clear();
    }

    private void merge(FileChannel file, long first, List<Long> ends, Sink sink) throws IOException {
        PriorityQueue<Run> runs = new PriorityQueue<>(Comparator.comparingLong(run -> run.key));
        long start = first;
        for (long end : ends) {
            Run run = new Run(file, start, end, rowsIn(Math.min(READ_BYTES, memoryBytes / ends.size())) * rowBytes);
            if (run.advance()) {
                runs.add(run);
            }
            start = end;
        }
        double[] cells = new double[width];
        while (!runs.isEmpty()) {
            Run run = runs.poll();
            run.take(cells);
            sink.accept(run.key, cells, 0);
            if (run.advance()) {
                runs.add(run);
            }
        }
    }

    /** One at least. */
    private int rowsIn(int bytes) {
        return Math.max(1, bytes / rowBytes);
    }

    private static final class Run {
        private final FileChannel file;
        private final long end;
        private final ByteBuffer rows;
        private final DoubleBuffer cells;
        private long next;
        private long key;

        Run(FileChannel file, long start, long end, int bytes) {
            this.file = file;
            this.next = start;
            this.end = end;
            this.rows = ByteBuffer.allocateDirect(bytes).order(ByteOrder.nativeOrder());
            this.cells = rows.asDoubleBuffer();
            rows.limit(0);
        }

        void take(double[] row) {
            cells.get(rows.position() / Double.BYTES, row);
            rows.position(rows.position() + row.length * Double.BYTES);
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
