package org.larkspur.site.store;

import java.lang.foreign.MemorySegment;

/**
 * Reads one block a stretch of rows at a time, so that each is still in the processor's cache when it is used. Nothing
 * that is computed from the rows may be kept or sent until {@link #check} has returned.
 */
public interface BlockReader {
    /**
     * A private copy of some rows, laid out as in {@link Table#read}, which lasts until the next call. No call may ask for
     * an earlier row than the last one did.
     *
     * @param room where the copy should go if the reader has yet to make it, or {@link MemorySegment#NULL} for anywhere
     */
    MemorySegment rows(int first, int count, MemorySegment room);

    /** Throws unless the block, with the very bytes that were handed out, has passed its checksum. */
    void check();

    /** Of the whole block. */
    long bytes();

    /** For a private copy that has been checked already. */
    record Checked(MemorySegment block, int cols) implements BlockReader {
        @Override
        public MemorySegment rows(int first, int count, MemorySegment room) {
            long rowBytes = (long) cols * Double.BYTES;
            return block.asSlice(first * rowBytes, count * rowBytes);
        }

        @Override
        public void check() {}

        @Override
        public long bytes() {
            return block.byteSize();
        }
    }
}
