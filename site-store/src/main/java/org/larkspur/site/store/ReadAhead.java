package org.larkspur.site.store;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** The blocks that are being read ahead, of all tables together. Their buffers never take more than one limit. */
final class ReadAhead {
    /** Enough for two circular scans on 400 columns. */
    static final ReadAhead OF_PROCESS = new ReadAhead(52L << 20);

    /** How many blocks ahead of a scan the disk is. */
    static final int DEPTH = 8;

    /** A block that nobody has taken after so many others was read for a scan that has ended. */
    private static final int STALE_AFTER = 64;

    private static final int MOST_SPARE = 16;

    private static final Executor READERS = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("read-ahead").factory());

    private record Block(DirectFile table, int index) {}

    private record Room(BlockBuffer buffer, long bytes) {}

    /** @param pages those of the block that the buffer holds */
    private record Reading(Room room, long begun, CompletableFuture<BitSet> pages) {}

    private final long limit;
    private final SequencedMap<Block, Reading> readings = new LinkedHashMap<>();
    private final Deque<Room> spare = new ArrayDeque<>();
    private long held;
    private long requests;

    ReadAhead(long limit) {
        this.limit = limit;
    }

    /** How many blocks of that size one scan may have on their way. */
    int depthFor(long bytes) {
        return (int) Math.min(DEPTH, limit / 2 / Math.max(1, bytes));
    }

    synchronized long held() {
        return held;
    }

    /** Does nothing if there is no room. The block is then read when it is needed. */
    synchronized void begin(DirectFile table, int index, long blockBytes, Function<BlockBuffer, BitSet> fill) {
        requests++;
        Block block = new Block(table, index);
        Room room = readings.containsKey(block) ? null : roomFor(BlockBuffer.inWholePages(blockBytes));
        if (room != null) {
            CompletableFuture<BitSet> pages = CompletableFuture.supplyAsync(
                    () -> {
                        room.buffer().pagesFor(room.bytes());
                        return fill.apply(room.buffer());
                    },
                    READERS);
            readings.put(block, new Reading(room, requests, pages.exceptionally(_ -> new BitSet())));
        }
    }

    /** @return the block's pages that had been read ahead, and are now in that buffer */
    BitSet take(DirectFile table, int index, BlockBuffer into) {
        Reading early;
        synchronized (this) {
            early = readings.remove(new Block(table, index));
        }
        if (early == null) {
            return new BitSet();
        }
        BitSet pages = early.pages().join();
        if (!pages.isEmpty()) {
            into.swap(early.room().buffer());
        }
        giveBack(early.room());
        return pages;
    }

    synchronized void forget(DirectFile table) {
        for (Block block : readings.keySet().stream().toList()) {
            if (block.table() == table) {
                Reading reading = readings.remove(block);
                var _ = reading.pages().thenRun(() -> free(reading.room()));
            }
        }
        while (!spare.isEmpty()) {
            free(spare.pop());
        }
    }

    private Room roomFor(long bytes) {
        while (true) {
            for (var rooms = spare.iterator(); rooms.hasNext(); ) {
                Room room = rooms.next();
                if (room.bytes() == bytes) {
                    rooms.remove();
                    return room;
                }
            }
            Reading oldest = readings.isEmpty() ? null : readings.firstEntry().getValue();
            if (held + bytes <= limit) {
                held += bytes;
                return new Room(new BlockBuffer(), bytes);
            } else if (!spare.isEmpty()) {
                free(spare.pollLast());
            } else if (oldest != null && oldest.pages().isDone() && requests - oldest.begun() > STALE_AFTER) {
                spare.push(readings.pollFirstEntry().getValue().room());
            } else {
                return null;
            }
        }
    }

    /** The memory that came in exchange may be more than is charged for. */
    private synchronized void giveBack(Room room) {
        if (room.buffer().bytes() > room.bytes() || spare.size() >= MOST_SPARE) {
            free(room);
        } else {
            spare.push(room);
        }
    }

    private synchronized void free(Room room) {
        room.buffer().close();
        held -= room.bytes();
    }
}
