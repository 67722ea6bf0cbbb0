package org.larkspur.site.store;

import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Copies a mapped block piece by piece, and takes each copy into the block's checksum while it is in the cache. */
final class MappedBlockReader implements BlockReader {
    /** A piece and its source fit in the first-level cache. */
    private static final int BYTES_AT_ONCE = 16 << 10;

    /** Hears of a block that is of no use, and gives the exception to throw. */
    interface Damage {
        UncheckedIOException found(boolean unreadable);
    }

    private final MemorySegment mapped;
    private final long rowBytes;
    private final int checksum;
    private final BlockBuffer buffer;
    private final Damage damage;
    private final CRC32C crc = new CRC32C();
    private long done;

    MappedBlockReader(MemorySegment mapped, long rowBytes, int checksum, BlockBuffer buffer, Damage damage) {
        this.mapped = mapped;
        this.rowBytes = rowBytes;
        this.checksum = checksum;
        this.buffer = buffer;
        this.damage = damage;
    }

    @Override
    public MemorySegment rows(int first, int count, MemorySegment room) {
        skipTo(first * rowBytes);
        long bytes = count * rowBytes;
        MemorySegment copy = (room.byteSize() < bytes ? buffer.pagesFor(bytes) : room).asSlice(0, bytes);
        take(copy);
        return copy.asReadOnly();
    }

    @Override
    public void check() {
        skipTo(mapped.byteSize());
        if ((int) crc.getValue() != checksum) {
            throw damage.found(false);
        }
    }

    @Override
    public long bytes() {
        return mapped.byteSize();
    }

    /** These bytes are copied too, since a checksum that met a page which the disk cannot deliver would crash the JVM. */
    private void skipTo(long offset) {
        if (offset < done) {
            throw new IllegalStateException("those rows have been read");
        }
        while (done < offset) {
            long bytes = Math.min(BYTES_AT_ONCE, offset - done);
            take(buffer.pagesFor(bytes).asSlice(0, bytes));
        }
    }

    private void take(MemorySegment copy) {
        ByteBuffer view = copy.asByteBuffer();
        try {
            for (int from = 0, to; from < view.capacity(); from = to) {
                to = Math.min(view.capacity(), from + BYTES_AT_ONCE);
                MemorySegment.copy(mapped, done + from, copy, from, to - from);
                crc.update(view.limit(to));
            }
        } catch (InternalError pageFault) {
            // So the JVM reports a mapped page that the disk could not deliver.
            throw damage.found(true);
        }
        done += copy.byteSize();
    }
}
