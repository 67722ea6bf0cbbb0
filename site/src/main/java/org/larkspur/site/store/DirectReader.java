package org.larkspur.site.store;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a table's blocks off the disk without the page cache, whose paging costs as much as a scan's arithmetic
 * ({@code journal/0168}). Each read starts another some blocks ahead, so the disk works while the cores do.
 */
public final class DirectReader implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DirectReader.class);

    static final int AHEAD = 8;

    private final Path file;
    private final MemorySegment cells;
    private final long blockBytes;
    private final ReadAhead ahead;
    private volatile boolean warned;
    private boolean closed;

    /** @param cells the file's blocks as they are mapped, which serve where the file system reads nothing directly */
    public DirectReader(Path file, MemorySegment cells, long rowBytes) {
        this(file, cells, rowBytes, ReadAhead.OF_PROCESS);
    }

    DirectReader(Path file, MemorySegment cells, long rowBytes, ReadAhead ahead) {
        this.ahead = ahead;
        this.file = file;
        this.cells = cells;
        this.blockBytes = rowBytes * Table.BLOCK_ROWS;
    }

    /** The block in that buffer. Nothing has checked it. */
    public MemorySegment read(int block, BlockBuffer into) {
        readAheadOf(block);
        boolean whole = ahead.take(this, block, into) || fill(into, block);
        return whole ? into.first(lengthOf(block)) : into.copyOf(cells.asSlice(block * blockBytes, lengthOf(block)));
    }

    private synchronized void readAheadOf(int block) {
        int next = block + ahead.depthFor(blockBytes);
        if (!closed && next > block && next * blockBytes < cells.byteSize()) {
            ahead.begin(this, next, blockBytes, buffer -> fill(buffer, next));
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
        ahead.forget(this);
    }
}
