package org.larkspur.site.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.Optional;

/** A block that is encoded and read as the store's are, without a file. */
public final class BlockInMemory {
    private final BlockCopy.Original original;

    public BlockInMemory(double[] cells, int cols) {
        int rows = cells.length / cols;
        EncodedBlock block = EncodedBlock.of(new long[rows], cells, rows, cols);
        original = new BlockCopy.Original(
                0,
                MemorySegment.ofArray(block.bytes()),
                rows,
                cols,
                block.directoryChecksum(),
                _ -> new UncheckedIOException(new IOException("corrupt")));
    }

    public BlockReader open(BlockBuffer buffer) {
        return StoredBlockReader.of(new BlockCopy(original, buffer, Optional.empty(), new BitSet()));
    }
}
