package org.larkspur.site.store;

import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.BitSet;

/**
 * Copies blocks of plain rows, as a worker keeps them, out of a {@link DirectFile}. Each read starts another some blocks ahead,
 * so the disk works while the cores do.
 */
public final class DirectReader implements AutoCloseable {
    private final DirectFile file;
    private final long bytes;
    private final long blockBytes;
    private final int depth;

    /** @param cells the file's blocks as they are mapped */
    public DirectReader(Path file, MemorySegment cells, long rowBytes) {
        this(file, cells, rowBytes, ReadAhead.OF_PROCESS);
    }

    DirectReader(Path file, MemorySegment cells, long rowBytes, ReadAhead ahead) {
        this.file = new DirectFile(file, cells, ahead);
        this.bytes = cells.byteSize();
        this.blockBytes = rowBytes * Table.BLOCK_ROWS;
        this.depth = ahead.depthFor(blockBytes);
    }

    /** The block in that buffer. Nothing has checked it. */
    public MemorySegment read(int block, BlockBuffer into) {
        int next = block + depth;
        if (next > block && next * blockBytes < bytes) {
            readAhead(next);
        }
        if (file.take(block, into).isEmpty()) {
            fill(into, block);
        }
        return into.first(lengthOf(block));
    }

    /** By how many blocks it reads ahead. */
    public int depth() {
        return depth;
    }

    public void readAhead(int block) {
        file.readAhead(block, blockBytes, buffer -> fill(buffer, block));
    }

    private BitSet fill(BlockBuffer buffer, int block) {
        BitSet pages = BlockBuffer.pagesOf(0, lengthOf(block));
        file.read(block * blockBytes, pages, buffer.pagesFor(lengthOf(block)));
        return pages;
    }

    private long lengthOf(int block) {
        return Math.min(blockBytes, bytes - block * blockBytes);
    }

    /** It may still be read, though no longer ahead. */
    @Override
    public void close() {
        file.close();
    }
}
