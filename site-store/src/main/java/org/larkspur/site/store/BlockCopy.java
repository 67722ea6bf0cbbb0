package org.larkspur.site.store;

import static org.larkspur.site.store.BlockBuffer.PAGE;

import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.larkspur.kernels.columns.KeyChunk;

/** One reader's private copy of a stored block. Only the parts that it asks for are fetched, each to its own place, and checked there. */
final class BlockCopy {
    /** A disk delivers so many unwanted pages sooner than it answers one more request. */
    private static final int LONGEST_GAP_READ = 4;

    /** Hears of a block that is of no use, and gives the exception to throw. */
    interface Damage {
        UncheckedIOException found(boolean unreadable);
    }

    /** @param mapped the block's bytes in the file's mapping */
    record Original(long start, MemorySegment mapped, int rows, int cols, int directoryChecksum, Damage damage) {
        /** With the rest of the page in which it starts. It is rounded up coarsely, so that blocks can take over each other's buffers. */
        long bytesInBuffer() {
            long bytes = PAGE + mapped.byteSize();
            long step = Long.highestOneBit(bytes) / 32;
            return Math.ceilDiv(bytes, step) * step;
        }
    }

    final Original original;
    final BlockBuffer buffer;
    final BlockDirectory directory;

    /** From the block's first byte on. */
    final MemorySegment bytes;

    private final Optional<DirectFile> disk;
    private final MemorySegment pages;
    private final BitSet pagesRead;
    private final ByteBuffer view;
    private final CRC32C crc = new CRC32C();
    private long copied;

    /**
     * @param disk empty to copy from the mapping
     * @param pagesRead those that are in the buffer already
     */
    BlockCopy(Original original, BlockBuffer buffer, Optional<DirectFile> disk, BitSet pagesRead) {
        this.original = original;
        this.buffer = buffer;
        this.disk = disk;
        this.pagesRead = pagesRead;
        if (disk.isPresent()) {
            this.pages = buffer.pagesFor(original.bytesInBuffer());
            this.bytes =
                    pages.asSlice(original.start() % PAGE, original.mapped().byteSize());
        } else {
            // A block of plain rows is never copied whole, so this and a tile's rows together take a plain block's
            // memory.
            long most = EncodedBlock.mostBytesAsColumns(original.cols());
            buffer.keepAtMost(BlockBuffer.inWholePages(most));
            this.pages = buffer.pagesFor(Math.min(most, original.bytesInBuffer()));
            this.bytes = pages;
        }
        this.view = bytes.asByteBuffer();
        int length = BlockDirectory.bytesFor(original.cols());
        fetch(0, length);
        check(0, length, original.directoryChecksum());
        this.directory = BlockDirectory.of(bytes, original.cols());
    }

    boolean comesOffTheDisk() {
        return disk.isPresent();
    }

    long bytesRead() {
        return copied + (long) pagesRead.cardinality() * PAGE;
    }

    long[] keys() {
        int col = original.cols();
        if (comesOffTheDisk()) {
            load(ColumnSets.of(col));
            return KeyChunk.decode(bytes, directory.start(col), original.rows());
        }
        int length = directory.start(col + 1) - directory.start(col);
        copy(directory.start(col), bytes, 0, length);
        check(0, length, directory.checksum(col));
        return KeyChunk.decode(bytes, 0, original.rows());
    }

    /** Fetches and checks these columns' chunks. */
    void load(BitSet columns) {
        fetch(columns);
        for (int col = columns.nextSetBit(0); col >= 0; col = columns.nextSetBit(col + 1)) {
            check(directory.start(col), directory.start(col + 1), directory.checksum(col));
        }
    }

    void fetch(BitSet columns) {
        BitSet wanted = new BitSet();
        for (int first = columns.nextSetBit(0); first >= 0; first = columns.nextSetBit(columns.nextClearBit(first))) {
            copyOrList(directory.start(first), directory.start(columns.nextClearBit(first)), wanted);
        }
        if (!ColumnSets.areFew(columns, original.cols())) {
            addShortGaps(wanted);
        }
        read(wanted);
    }

    private static void addShortGaps(BitSet wanted) {
        for (int gap = wanted.nextClearBit(Math.max(0, wanted.nextSetBit(0))); gap < wanted.length(); ) {
            int end = wanted.nextSetBit(gap);
            wanted.set(gap, end, end - gap <= LONGEST_GAP_READ);
            gap = wanted.nextClearBit(end);
        }
    }

    private void fetch(int from, int to) {
        BitSet wanted = new BitSet();
        copyOrList(from, to, wanted);
        read(wanted);
    }

    private void copyOrList(int from, int to, BitSet pagesWanted) {
        if (comesOffTheDisk()) {
            pagesWanted.or(BlockBuffer.pagesOf(original.start() % PAGE + from, to - from));
        } else {
            copy(from, bytes, from, to - from);
        }
    }

    private void read(BitSet wanted) {
        wanted.andNot(pagesRead);
        if (!wanted.isEmpty()) {
            touchingMapping(() -> disk.orElseThrow().read(original.start() / PAGE * PAGE, wanted, pages));
            pagesRead.or(wanted);
        }
    }

    /** From the mapping. Nothing checks these bytes. */
    void copy(long from, MemorySegment into, long at, long length) {
        touchingMapping(() -> MemorySegment.copy(original.mapped(), from, into, at, length));
        copied += length;
    }

    /** Likewise for a column of a block that is stored by rows. */
    void gather(int col, int at) {
        long first = directory.start(0) + (long) col * Double.BYTES;
        long rowBytes = (long) original.cols() * Double.BYTES;
        touchingMapping(() -> {
            for (int row = 0; row < original.rows(); row++) {
                long cell = original.mapped().get(ValueLayout.JAVA_LONG_UNALIGNED, first + row * rowBytes);
                bytes.set(ValueLayout.JAVA_LONG_UNALIGNED, at + (long) row * Long.BYTES, cell);
            }
        });
        copied += (long) original.rows() * Double.BYTES;
    }

    private void touchingMapping(Runnable read) {
        try {
            read.run();
        } catch (InternalError pageFault) {
            // So the JVM reports a mapped page that the disk could not deliver.
            throw original.damage().found(true);
        }
    }

    void check(int from, int to, int checksum) {
        crc.reset();
        crc.update(view.limit(to).position(from));
        require(crc, checksum);
    }

    void require(CRC32C found, int checksum) {
        if ((int) found.getValue() != checksum) {
            throw original.damage().found(false);
        }
    }
}
