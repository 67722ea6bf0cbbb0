package org.larkspur.ingest;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.DoubleBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Gathers rows into runs. Other threads sort each full run by key and write it to a file, as rows of a key and its cells. */
final class SortedRuns implements RowSource.Sink, AutoCloseable {
    private static final int SORTERS = Math.min(3, Background.CORES);
    private static final int WRITE_BYTES = 1 << 18;

    private final ExecutorService sorters = Executors.newFixedThreadPool(
            SORTERS, Thread.ofPlatform().name("sort").daemon().factory());
    private final Deque<Future<Run>> sorting = new ArrayDeque<>();
    private final List<Long> ends = new ArrayList<>();
    private final FileChannel file;
    private final int width;
    private final int rowBytes;
    private final int runRows;
    private Run run;

    private record Ranked(long key, int row) implements Comparable<Ranked> {
        @Override
        public int compareTo(Ranked other) {
            return Long.compare(key, other.key);
        }
    }

    private final class Run {
        final long[] keys = new long[runRows];
        final double[] cells = new double[runRows * width];
        final ByteBuffer bytes =
                ByteBuffer.allocateDirect(Math.max(WRITE_BYTES, rowBytes)).order(ByteOrder.nativeOrder());
        int rows;

        /** @return itself, empty again */
        Run writeAt(long start) throws IOException {
            Ranked[] order = new Ranked[rows];
            Arrays.setAll(order, row -> new Ranked(keys[row], row));
            Arrays.sort(order);
            DoubleBuffer doubles = bytes.clear().asDoubleBuffer();
            long position = start;
            for (int next = 0; next < rows; bytes.clear()) {
                for (; next < rows && bytes.remaining() >= rowBytes; next++) {
                    bytes.putLong(order[next].key);
                    doubles.put(bytes.position() / Double.BYTES, cells, order[next].row * width, width);
                    bytes.position(bytes.position() + width * Double.BYTES);
                }
                for (bytes.flip(); bytes.hasRemaining(); ) {
                    position += file.write(bytes, position);
                }
            }
            rows = 0;
            return this;
        }
    }

    SortedRuns(FileChannel file, int width, int runRows) {
        this.file = file;
        this.width = width;
        this.rowBytes = Long.BYTES + width * Double.BYTES;
        this.runRows = runRows;
        this.run = new Run();
    }

    @Override
    public void accept(long key, double[] cells, int from) throws IOException {
        if (run.rows == runRows) {
            handOver();
            run = sorting.size() > SORTERS || sorting.element().isDone()
                    ? Background.resultOf(sorting.remove())
                    : new Run();
        }
        run.keys[run.rows] = key;
        System.arraycopy(cells, from, run.cells, run.rows++ * width, width);
    }

    private void handOver() {
        Run full = run;
        long start = ends.isEmpty() ? 0 : ends.getLast();
        ends.add(start + (long) full.rows * rowBytes);
        sorting.add(sorters.submit(() -> full.writeAt(start)));
    }

    /** @return where each run ends in the file */
    List<Long> finish() throws IOException {
        handOver();
        while (!sorting.isEmpty()) {
            Background.resultOf(sorting.remove());
        }
        return ends;
    }

    @Override
    public void close() {
        sorters.close();
    }
}
