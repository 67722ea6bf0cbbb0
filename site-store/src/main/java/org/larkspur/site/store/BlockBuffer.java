package org.larkspur.site.store;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;

/** One reader's room for a private copy of a block. It takes no memory until a table needs it. */
public final class BlockBuffer implements AutoCloseable {
    /** A read that passes the page cache by must start and end at a page's edge. */
    static final int PAGE = 4096;

    private Arena arena;
    private MemorySegment room = MemorySegment.NULL;
    private Decoding decoding;
    private BlockBuffer inner;

    /** The copy lasts until the next is made. */
    public MemorySegment copyOf(MemorySegment cells) {
        pagesFor(cells.byteSize()).copyFrom(cells);
        return first(cells.byteSize());
    }

    MemorySegment first(long bytes) {
        return room.asSlice(0, bytes).asReadOnly();
    }

    MemorySegment pagesFor(long bytes) {
        long whole = inWholePages(bytes);
        if (room.byteSize() < whole) {
            free();
            arena = Arena.ofShared();
            room = arena.allocate(whole, PAGE);
        }
        return room.asSlice(0, whole);
    }

    long bytes() {
        return room.byteSize();
    }

    static long inWholePages(long bytes) {
        return Math.ceilDiv(bytes, PAGE) * PAGE;
    }

    /** The numbers of the pages that those bytes lie in. */
    static BitSet pagesOf(long from, long length) {
        BitSet pages = new BitSet();
        pages.set((int) (from / PAGE), (int) Math.ceilDiv(from + length, PAGE));
        return pages;
    }

    /** Frees its memory if that is more. */
    void keepAtMost(long bytes) {
        if (room.byteSize() > bytes) {
            free();
        }
    }

    Decoding decoding() {
        decoding = decoding == null ? new Decoding() : decoding;
        return decoding;
    }

    /** For the stored blocks from which a table puts its own together. */
    BlockBuffer inner() {
        inner = inner == null ? new BlockBuffer() : inner;
        return inner;
    }

    /** Each takes the other's memory, with what is in it. */
    void swap(BlockBuffer other) {
        Arena ownArena = arena;
        MemorySegment ownRoom = room;
        arena = other.arena;
        room = other.room;
        other.arena = ownArena;
        other.room = ownRoom;
    }

    @Override
    public void close() {
        free();
        if (inner != null) {
            inner.close();
        }
        if (decoding != null) {
            decoding.close();
            decoding = null;
        }
    }

    private void free() {
        if (arena != null) {
            arena.close();
            arena = null;
            room = MemorySegment.NULL;
        }
    }
}
