package org.larkspur.site.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ForkJoinPool;
import java.util.function.LongUnaryOperator;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.ingest.ImportException;
import org.larkspur.ingest.RowSource;
import org.larkspur.ingest.SortedRows;

/**
 * Writes a source's rows as segments in a draft. The source's thread only gathers them into blocks. Those are encoded and hashed on
 * all the cores, and written in order.
 */
final class TableWriter implements RowSource.Sink, AutoCloseable {
    private static final int SORT_BYTES = 64 << 20;
    private static final int SHARE_OF_HEAP = 8;
    private static final ForkJoinPool CORES = new ForkJoinPool();

    private record UnderWay(RowBlock block, CompletableFuture<Void> written) {}

    private final Schema schema;
    private final boolean hasKeys;
    private final TableDraft draft;
    private final Secret keySecret;
    private final LongUnaryOperator capacity;
    private final int width;
    private final int mostUnderWay;

    private final Deque<UnderWay> underWay = new ArrayDeque<>();
    private CompletableFuture<Void> written = CompletableFuture.completedFuture(null);
    private RowBlock filling;
    private long lastKey = Long.MIN_VALUE;

    // These three belong to whichever thread writes the next block.
    private final List<Segment> segments;
    private long rowsInSegments;
    private SegmentWriter open;

    private static final class OutOfOrder extends RuntimeException {
        OutOfOrder() {
            super(null, null, false, false);
        }
    }

    /** Most files come in key order, so that is tried first. Those that do not are found out within a few rows. */
    static TableId write(RowSource source, TableDraft draft, Secret keySecret) throws IOException {
        try {
            return extend(SegmentList.EMPTY, source, draft, keySecret);
        } catch (OutOfOrder e) {
            draft.delete();
            try (TableWriter writer = new TableWriter(SegmentList.EMPTY, source, draft, keySecret, cutsOf(source))) {
                return writer.writeAll(new SortedRows(source, draft.scratch(), SORT_BYTES))
                        .id();
            }
        }
    }

    /** Writes rows that ascend, as the rest of a table that begins with these full segments. */
    static TableId extend(SegmentList kept, RowSource rest, TableDraft draft, Secret keySecret) throws IOException {
        try (TableWriter writer = new TableWriter(kept, rest, draft, keySecret, cutsOf(rest))) {
            return writer.writeAll(rest).id();
        }
    }

    /** Writes rows that ascend as one segment, however many they are. */
    static Segment writeSegment(RowSource rows, TableDraft draft, Secret keySecret) throws IOException {
        try (TableWriter writer = new TableWriter(SegmentList.EMPTY, rows, draft, keySecret, _ -> Long.MAX_VALUE)) {
            return writer.writeAll(rows).segments().getFirst();
        }
    }

    private static LongUnaryOperator cutsOf(RowSource source) {
        int cols = source.schema().size();
        return firstRow -> Segment.capacity(firstRow, cols);
    }

    private TableWriter(
            SegmentList kept, RowSource source, TableDraft draft, Secret keySecret, LongUnaryOperator capacity) {
        this.schema = source.schema();
        this.hasKeys = source.hasKeys();
        this.draft = draft;
        this.keySecret = keySecret;
        this.capacity = capacity;
        this.width = schema.size();
        this.segments = new ArrayList<>(kept.segments());
        this.rowsInSegments = kept.rows();
        this.filling = new RowBlock(width);
        long rawAndEncoded = 2L * Table.BLOCK_ROWS * (width + 2) * Double.BYTES;
        this.mostUnderWay = Math.clamp(
                Runtime.getRuntime().maxMemory() / SHARE_OF_HEAP / rawAndEncoded, 1, 4 * CORES.getParallelism());
    }

    private SegmentList writeAll(RowSource rows) throws IOException {
        Files.createDirectories(draft.stem());
        rows.sendTo(this);
        if (filling.rows() > 0) {
            handOver();
        }
        await(written);
        if (open != null) {
            finishSegment();
        }
        if (segments.isEmpty()) {
            throw new ImportException("it has no rows");
        }
        SegmentList list = new SegmentList(segments);
        Files.write(draft.list(), list.bytes());
        return list;
    }

    @Override
    public void accept(long key, double[] row, int from) throws IOException {
        if (key < lastKey) {
            throw new OutOfOrder();
        }
        lastKey = key;
        filling.add(key, row, from);
        if (filling.rows() == Table.BLOCK_ROWS) {
            handOver();
            filling = emptyBlock();
        }
    }

    private void handOver() {
        written = written.thenAcceptBoth(
                CompletableFuture.supplyAsync(filling::prepare, CORES), (_, block) -> add(block));
        underWay.add(new UnderWay(filling, written));
    }

    private RowBlock emptyBlock() throws IOException {
        if (underWay.size() < mostUnderWay && !underWay.element().written().isDone()) {
            return new RowBlock(width);
        }
        await(underWay.element().written());
        return underWay.remove().block();
    }

    private void add(RowBlock.Prepared block) {
        try {
            if (open == null) {
                open = new SegmentWriter(schema, hasKeys, draft, keySecret);
            }
            open.add(block);
            if (open.rows() >= capacity.applyAsLong(rowsInSegments)) {
                finishSegment();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void finishSegment() throws IOException {
        segments.add(open.finish());
        rowsInSegments += open.rows();
        open = null;
    }

    private static void await(CompletableFuture<Void> write) throws IOException {
        try {
            write.join();
        } catch (CompletionException e) {
            throw InParallel.rethrown(e.getCause());
        }
    }

    /** Returns once no thread writes to the draft any more. */
    @Override
    public void close() throws IOException {
        written.exceptionally(_ -> null).join();
        if (open != null) {
            open.close();
        }
    }
}
