package org.larkspur.site.store;

import java.lang.foreign.MemorySegment;
import org.larkspur.kernels.columns.ChunkDecoder;
import org.larkspur.kernels.columns.RowAssembler;

/** What one reader keeps from block to block to turn stored bytes into rows. */
final class Decoding implements AutoCloseable {
    final ChunkDecoder decoder = new ChunkDecoder();
    final RowAssembler assembler = new RowAssembler();

    private final BlockBuffer rows = new BlockBuffer();

    MemorySegment roomFor(long bytes) {
        return rows.pagesFor(bytes);
    }

    /** It may be used again. */
    @Override
    public void close() {
        rows.close();
    }
}
