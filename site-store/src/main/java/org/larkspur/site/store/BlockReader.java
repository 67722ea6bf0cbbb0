package org.larkspur.site.store;

import java.lang.foreign.MemorySegment;
import java.util.BitSet;

/** Reads one block a stretch of rows at a time, so that each is still in the processor's cache when it is used. */
public interface BlockReader {
    /**
     * A private copy of some rows, laid out as in {@link Table#read}, in which at least these columns have been filled from bytes
     * that passed their checksum. Another call for the same rows and room adds to that copy, and any other call ends it.
     *
     * @param room where the copy should go if the reader has yet to make it, or {@link MemorySegment#NULL} for anywhere
     * @throws java.io.UncheckedIOException if what it read is corrupt
     */
    MemorySegment rows(BitSet columns, int first, int count, MemorySegment room);

    /** The columns that are filled in the latest copy. Its other cells hold anything. Read it only. */
    BitSet filled();

    /** How many stored bytes it has read. */
    long bytes();

    /** For a private copy of the whole block that has been checked already. */
    record Checked(MemorySegment block, int cols) implements BlockReader {
        @Override
        public MemorySegment rows(BitSet columns, int first, int count, MemorySegment room) {
            long rowBytes = (long) cols * Double.BYTES;
            return block.asSlice(first * rowBytes, count * rowBytes);
        }

        @Override
        public BitSet filled() {
            return ColumnSets.all(cols);
        }

        @Override
        public long bytes() {
            return block.byteSize();
        }
    }
}
