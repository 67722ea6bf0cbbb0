package org.larkspur.site.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.larkspur.kernels.columns.ChunkDecoder;
import org.larkspur.protocol.disk.FileStamp;

/**
 * A segment's file, mapped whole: one {@link EncodedBlock} after another, and then its {@link Footer}. So the file
 * alone is enough to write the segment again.
 *
 * <p>Whoever computes from a block gets a private copy that has passed its checksum. A check in place would not see the
 * bytes that the reader saw, since a page may be dropped and come off the disk again at any time.
 */
final class TableFile implements AutoCloseable {
    private static final int BYTES_AT_ONCE = 64 << 10;

    private final Path path;
    private final Optional<FileStamp> stamp;
    private final Arena arena;
    private final MemorySegment bytes;
    private final Footer footer;
    private final DirectFile disk;

    /** The blocks that have passed their checksum as a whole since the file was mapped. */
    private final BitSet checked = new BitSet();

    private int nextToScrub;
    private volatile boolean mismatched;
    private volatile boolean unreadable;

    private TableFile(Path path, Optional<FileStamp> stamp, Arena arena, MemorySegment bytes, Footer footer) {
        this.path = path;
        this.stamp = stamp;
        this.arena = arena;
        this.bytes = bytes;
        this.footer = footer;
        this.disk = new DirectFile(path, bytes, ReadAhead.OF_PROCESS);
    }

    /** Empty if the file is missing or its footer is damaged. The blocks are not checked yet. */
    static Optional<TableFile> map(Path path) {
        Optional<FileStamp> stamp = FileStamp.of(path);
        Arena arena = Arena.ofShared();
        Optional<TableFile> file;
        try (FileChannel channel = FileChannel.open(path)) {
            MemorySegment bytes =
                    MappedFiles.plain(channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena), arena);
            file = Footer.of(channel).map(footer -> new TableFile(path, stamp, arena, bytes, footer));
        } catch (IOException e) {
            file = Optional.empty();
        }
        if (file.isEmpty()) {
            arena.close();
        }
        return file;
    }

    /** False for a file that cannot be read just now, of which nothing is known. */
    static boolean failsItsChecks(Path path) {
        Optional<TableFile> mapped = map(path);
        if (mapped.isPresent()) {
            try (TableFile file = mapped.get()) {
                return !file.isWhole() && file.mismatched;
            }
        }
        try (FileChannel channel = FileChannel.open(path)) {
            return Footer.of(channel).isEmpty();
        } catch (IOException e) {
            return false;
        }
    }

    Footer footer() {
        return footer;
    }

    Path path() {
        return path;
    }

    long size() {
        return bytes.byteSize();
    }

    /**
     * A checked copy of a block, in that buffer.
     *
     * @throws UncheckedIOException if the block is corrupt. The site then sends nothing more until it is rebuilt.
     */
    MemorySegment read(int index, BlockBuffer buffer) {
        return read(index, open(index, buffer, false));
    }

    MemorySegment read(int index, BlockReader reader) {
        return reader.rows(ColumnSets.all(cols()), 0, footer.rowsIn(index), MemorySegment.NULL);
    }

    /** @param direct whether to pass the page cache by */
    BlockReader open(int index, BlockBuffer buffer, boolean direct) {
        return StoredBlockReader.of(copy(index, buffer, direct, direct ? disk.take(index, buffer) : new BitSet()));
    }

    /** Starts to fetch these columns of a block that is soon to be opened directly. */
    void readAhead(int index, BitSet columns) {
        disk.readAhead(index, original(index).bytesInBuffer(), buffer -> {
            BitSet pages = new BitSet();
            BlockCopy block = copy(index, buffer, true, pages);
            block.fetch(block.directory.isByRows() ? ColumnSets.all(cols()) : columns);
            return pages;
        });
    }

    /** A block's keys, which have passed their checksum. What the buffer held is lost. */
    long[] keys(int index, BlockBuffer buffer, boolean direct) {
        return copy(index, buffer, direct, new BitSet()).keys();
    }

    private BlockCopy copy(int index, BlockBuffer buffer, boolean direct, BitSet pagesRead) {
        return new BlockCopy(original(index), buffer, direct ? Optional.of(disk) : Optional.empty(), pagesRead);
    }

    private BlockCopy.Original original(int index) {
        return new BlockCopy.Original(
                footer.blocks().start(index),
                inPlace(index),
                footer.rowsIn(index),
                cols(),
                footer.blocks().directoryChecksum(index),
                unread -> damaged(index, unread));
    }

    private MemorySegment inPlace(int index) {
        return bytes.asSlice(footer.blocks().start(index), footer.blocks().length(index));
    }

    private int cols() {
        return footer.schema().size();
    }

    private UncheckedIOException damaged(int index, boolean unread) {
        if (unread) {
            unreadable = true;
        } else {
            mismatched = true;
        }
        return new UncheckedIOException(new IOException("block " + index + " of " + path + " is corrupt"));
    }

    /**
     * Some cells of a row, whose block is checked only at its first use. Later damage may give wrong ones, or an {@link IndexOutOfBoundsException}.
     *
     * @throws UncheckedIOException if the block fails that check
     */
    double[] uncheckedRow(long row, int[] columns) {
        int index = (int) (row / Table.BLOCK_ROWS);
        int inBlock = (int) (row % Table.BLOCK_ROWS);
        requireCheckedOnce(index);
        MemorySegment block = inPlace(index);
        BlockDirectory directory = BlockDirectory.of(block, cols());
        long firstCell = directory.start(0) / Double.BYTES + (long) inBlock * cols();
        double[] cells = new double[columns.length];
        for (int k = 0; k < cells.length; k++) {
            cells[k] = directory.isByRows()
                    ? block.getAtIndex(ValueLayout.JAVA_DOUBLE, firstCell + columns[k])
                    : ChunkDecoder.valueAt(block, directory.start(columns[k]), footer.rowsIn(index), inBlock);
        }
        return cells;
    }

    /** From the mapping, since the file of a dropped version may be gone. */
    private void requireCheckedOnce(int index) {
        synchronized (checked) {
            if (checked.get(index)) {
                return;
            }
        }
        MemorySegment block = inPlace(index);
        CRC32C crc = new CRC32C();
        for (long at = 0; at < block.byteSize(); at += BYTES_AT_ONCE) {
            crc.update(block.asSlice(at, Math.min(BYTES_AT_ONCE, block.byteSize() - at))
                    .toArray(ValueLayout.JAVA_BYTE));
        }
        if ((int) crc.getValue() != footer.blocks().checksum(index)) {
            throw damaged(index, false);
        }
        synchronized (checked) {
            checked.set(index);
        }
    }

    /** Whether a block has ever failed its checksum, or could not be read. */
    boolean corrupt() {
        return mismatched || unreadable;
    }

    /** Checks every block again. */
    boolean isStillWhole() {
        synchronized (checked) {
            checked.clear();
        }
        return isWhole();
    }

    /** Checks the blocks that have not been checked yet. */
    boolean isWhole() {
        int[] unchecked;
        synchronized (checked) {
            unchecked = IntStream.range(0, footer.blocks().count())
                    .filter(index -> !checked.get(index))
                    .toArray();
        }
        if (unchecked.length > 0) {
            try (FileChannel file = FileChannel.open(path)) {
                IntStream.of(unchecked).parallel().forEach(index -> check(file, index));
            } catch (IOException e) {
                unreadable = true;
            }
        }
        return !corrupt();
    }

    private void check(FileChannel file, int index) {
        try {
            if (!corrupt() && !footer.matches(file, index)) {
                mismatched = true;
            }
        } catch (IOException e) {
            unreadable = true;
        }
        synchronized (checked) {
            checked.set(index);
        }
    }

    /** Whether no program has written, replaced or removed the file since it was mapped. */
    boolean untouched() {
        return stamp.equals(FileStamp.of(path));
    }

    /** Checks about that many bytes of blocks, going on from the last call, and starting again at the end. */
    void scrub(long budget) {
        int count = footer.blocks().count();
        try (FileChannel file = FileChannel.open(path)) {
            for (long read = 0, blocks = 0; read < budget && blocks < count; blocks++) {
                check(file, nextToScrub);
                read += footer.blocks().length(nextToScrub);
                nextToScrub = (nextToScrub + 1) % count;
            }
        } catch (IOException notOpened) {
            // The process may only be short of files. If this one is gone, it is no longer untouched.
        }
    }

    @Override
    public void close() {
        disk.close();
        arena.close();
    }
}
