package org.larkspur.site.store;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a table's blocks off the disk without the page cache, whose paging costs as much as a scan's arithmetic
 * ({@code journal/0168}). Each read starts another some blocks ahead, so the disk works while the cores do.
 */
public final class DirectReader implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DirectReader.class);

    static final int AHEAD = 8;

    /** Enough for two circular scans. */
    private static final int MOST_READ_AHEAD = 2 * AHEAD;

    private static final Executor READERS = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("read-ahead").factory());

    /** @param whole whether the buffer holds the block */
    private record Reading(BlockBuffer buffer, CompletableFuture<Boolean> whole) {}

    private final Path file;
    private final MemorySegment cells;
    private final long blockBytes;
    private final SequencedMap<Integer, Reading> readings = new LinkedHashMap<>();
    private final Deque<BlockBuffer> spare = new ArrayDeque<>();
    private volatile boolean warned;
    private boolean closed;

    /** @param cells the file's blocks as they are mapped, which serve where the file system reads nothing directly */
    public DirectReader(Path file, MemorySegment cells, long rowBytes) {
        this.file = file;
        this.cells = cells;
        this.blockBytes = rowBytes * Table.BLOCK_ROWS;
    }

    /** The block in that buffer. Nothing has checked it. */
    public MemorySegment read(int block, BlockBuffer into) {
        Reading early = claim(block);
        boolean whole = early == null ? fill(into, block) : takeOver(early, into);
        return whole ? into.first(lengthOf(block)) : into.copyOf(cells.asSlice(block * blockBytes, lengthOf(block)));
    }

    private synchronized Reading claim(int block) {
        Reading early = readings.remove(block);
        int next = block + AHEAD;
        if (!closed && next * blockBytes < cells.byteSize() && !readings.containsKey(next) && makeRoom()) {
            BlockBuffer buffer = spare.isEmpty() ? new BlockBuffer() : spare.pop();
            readings.put(next, new Reading(buffer, CompletableFuture.supplyAsync(() -> fill(buffer, next), READERS)));
        }
        return early;
    }

    /** The oldest reading is likely for a circular scan that has ended. */
    private boolean makeRoom() {
        if (readings.size() == MOST_READ_AHEAD
                && readings.firstEntry().getValue().whole().isDone()) {
            spare.push(readings.pollFirstEntry().getValue().buffer());
        }
        return readings.size() < MOST_READ_AHEAD;
    }

    private boolean takeOver(Reading early, BlockBuffer into) {
        boolean whole = early.whole().join();
        into.swap(early.buffer());
        giveBack(early.buffer());
        return whole;
    }

    private synchronized void giveBack(BlockBuffer buffer) {
        if (closed) {
            buffer.close();
        } else {
            spare.push(buffer);
        }
    }

    private boolean fill(BlockBuffer buffer, int block) {
        ByteBuffer pages = buffer.pagesFor(lengthOf(block)).asByteBuffer();
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, ExtendedOpenOption.DIRECT)) {
            return channel.read(pages, block * blockBytes) >= lengthOf(block);
        } catch (IOException | UnsupportedOperationException e) {
            if (!warned) {
                warned = true;
                LOG.warn("{} cannot be read directly, so it is paged in: {}", file, e.toString());
            }
            return false;
        }
    }

    private long lengthOf(int block) {
        return Math.min(blockBytes, cells.byteSize() - block * blockBytes);
    }

    /** It may still be read, though no longer ahead. */
    @Override
    public synchronized void close() {
        closed = true;
        for (var reading : readings.values()) {
            var _ = reading.whole().whenComplete((_, _) -> reading.buffer().close());
        }
        readings.clear();
        spare.forEach(BlockBuffer::close);
        spare.clear();
    }
}
