package org.larkspur.site.store;

import java.lang.foreign.MemorySegment;
import java.util.BitSet;

/** What the readers of both layouts share: it remembers the stretch of rows that it is on, and has each column filled once. */
abstract sealed class StoredBlockReader implements BlockReader permits ColumnBlockReader, RowBlockReader {
    final BlockCopy block;
    final int cols;
    final long rowBytes;

    private final BitSet filled = new BitSet();
    private MemorySegment lastRoom;
    private int lastFirst;
    private int lastCount;
    private MemorySegment copy;

    StoredBlockReader(BlockCopy block) {
        this.block = block;
        this.cols = block.original.cols();
        this.rowBytes = (long) cols * Double.BYTES;
    }

    static BlockReader of(BlockCopy block) {
        if (!block.directory.isByRows()) {
            return new ColumnBlockReader(block);
        }
        return block.comesOffTheDisk() ? RowBlockReader.whole(block) : new RowBlockReader(block);
    }

    /** Writes at least these columns of the rows, and returns those that it wrote. */
    abstract BitSet fill(BitSet columns, int from, int to, MemorySegment rows);

    @Override
    public final MemorySegment rows(BitSet columns, int first, int count, MemorySegment room) {
        if (first != lastFirst || count != lastCount || room != lastRoom) {
            lastFirst = first;
            lastCount = count;
            lastRoom = room;
            filled.clear();
            long bytes = count * rowBytes;
            copy = (room.byteSize() < bytes ? block.buffer.decoding().roomFor(bytes) : room).asSlice(0, bytes);
        }
        BitSet missing = ColumnSets.without(columns, filled);
        if (!missing.isEmpty()) {
            try {
                filled.or(fill(missing, first, first + count, copy));
            } catch (RuntimeException | Error e) {
                // Whole rows are checked where they land, which may be on top of good columns.
                filled.clear();
                throw e;
            }
        }
        return copy.asReadOnly();
    }

    @Override
    public final BitSet filled() {
        return filled;
    }

    @Override
    public final long bytes() {
        return block.bytesRead();
    }
}
