package org.larkspur.site.store;

import static org.larkspur.site.store.BlockBuffer.PAGE;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.BitSet;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file whose pages are read without the page cache, whose paging costs as much as a scan's arithmetic ({@code journal/0168}). */
final class DirectFile implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DirectFile.class);

    private final Path file;
    private final MemorySegment mapped;
    private final ReadAhead ahead;
    private volatile boolean warned;
    private boolean closed;

    /** @param mapped the file's bytes, which serve where the file system reads nothing directly */
    DirectFile(Path file, MemorySegment mapped, ReadAhead ahead) {
        this.file = file;
        this.mapped = mapped;
        this.ahead = ahead;
    }

    /**
     * Reads each of these pages to the place of the same number. Nothing checks them.
     *
     * @param origin where page 0 starts in the file
     */
    void read(long origin, BitSet pages, MemorySegment into) {
        int next = pages.nextSetBit(0);
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, ExtendedOpenOption.DIRECT)) {
            for (; next >= 0; next = pages.nextSetBit(pages.nextClearBit(next))) {
                long at = (long) next * PAGE;
                MemorySegment run = into.asSlice(at, (long) pages.nextClearBit(next) * PAGE - at);
                if (channel.read(run.asByteBuffer(), origin + at) < within(origin + at, run.byteSize())) {
                    break;
                }
            }
        } catch (IOException | UnsupportedOperationException e) {
            if (!warned) {
                warned = true;
                LOG.warn("{} cannot be read directly, so it is paged in: {}", file, e.toString());
            }
        }
        for (; next >= 0; next = pages.nextSetBit(next + 1)) {
            long at = (long) next * PAGE;
            MemorySegment.copy(mapped, origin + at, into, at, within(origin + at, PAGE));
        }
    }

    private long within(long from, long length) {
        return Math.min(length, mapped.byteSize() - from);
    }

    /** Has another thread fill a buffer of so many bytes, and say which pages it read. */
    synchronized void readAhead(int block, long bytes, Function<BlockBuffer, BitSet> fill) {
        if (!closed) {
            ahead.begin(this, block, bytes, fill);
        }
    }

    /** Moves what was read ahead of that block to the buffer, and returns its pages. */
    BitSet take(int block, BlockBuffer into) {
        return ahead.take(this, block, into);
    }

    /** It may still be read, though no longer ahead. */
    @Override
    public synchronized void close() {
        closed = true;
        ahead.forget(this);
    }
}
