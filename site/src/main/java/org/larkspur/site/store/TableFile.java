package org.larkspur.site.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.larkspur.algebra.Checksum;
import org.larkspur.protocol.disk.FileStamp;

/**
 * A table's file, mapped whole: its cells from the first byte on, then its keys, and then its {@link Footer}. So the file
 * alone is enough to write the table again.
 *
 * <p>Whoever computes from a block gets a private copy that has passed its checksum. A check in place would not see the
 * bytes that the reader saw, since a page may be dropped and come off the disk again at any time.
 */
final class TableFile implements AutoCloseable {
    private final Path path;
    private final Optional<FileStamp> stamp;
    private final Arena arena;
    private final MemorySegment bytes;
    private final Footer footer;
    private final PageCachePolicy cachePolicy;
    private final DirectReader disk;
    private int nextToScrub;
    private volatile boolean mismatched;
    private volatile boolean unreadable;

    private TableFile(Path path, Optional<FileStamp> stamp, Arena arena, MemorySegment bytes, Footer footer) {
        this.path = path;
        this.stamp = stamp;
        this.arena = arena;
        this.bytes = bytes;
        this.footer = footer;
        this.cachePolicy = PageCachePolicy.of(footer.rows(), footer.rowBytes());
        this.disk = new DirectReader(path, bytes.asSlice(0, footer.rows() * footer.rowBytes()), footer.rowBytes());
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
                file.checkAll();
                return file.mismatched;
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

    long size() {
        return bytes.byteSize();
    }

    /**
     * A checked copy of a block, in that buffer.
     *
     * @throws UncheckedIOException if the block is corrupt. The site then sends nothing more until it is rebuilt.
     */
    MemorySegment read(int index, BlockBuffer buffer) {
        if (cachePolicy.includes(index)) {
            BlockReader reader = open(index, buffer);
            MemorySegment copy = reader.rows(0, (int) (reader.bytes() / footer.rowBytes()), MemorySegment.NULL);
            reader.check();
            return copy;
        }
        try {
            MemorySegment copy = disk.read(index, buffer);
            if (Checksum.of(copy.asByteBuffer()) == footer.checksums()[index]) {
                return copy;
            }
        } catch (InternalError pageFault) {
            // So the JVM reports a mapped page that the disk could not deliver.
            throw damaged(index, true);
        }
        throw damaged(index, false);
    }

    /** A block that comes off the disk arrives whole, and is checked at once. */
    BlockReader open(int index, BlockBuffer buffer) {
        return cachePolicy.includes(index)
                ? new MappedBlockReader(
                        cells(index),
                        footer.rowBytes(),
                        footer.checksums()[index],
                        buffer,
                        unread -> damaged(index, unread))
                : new BlockReader.Checked(read(index, buffer), (int) (footer.rowBytes() / Double.BYTES));
    }

    /** A block's keys, which have passed their checksum. */
    long[] keys(int index) {
        long first = footer.keysStart() + (long) index * Table.BLOCK_ROWS * Long.BYTES;
        byte[] copy =
                bytes.asSlice(first, (long) footer.rowsIn(index) * Long.BYTES).toArray(ValueLayout.JAVA_BYTE);
        if (Checksum.of(copy) != footer.keyChecksums()[index]) {
            throw damaged(index, false);
        }
        return MemorySegment.ofArray(copy).toArray(ValueLayout.JAVA_LONG_UNALIGNED);
    }

    private UncheckedIOException damaged(int index, boolean unread) {
        if (unread) {
            unreadable = true;
        } else {
            mismatched = true;
        }
        return new UncheckedIOException(new IOException("block " + index + " of " + path + " is corrupt"));
    }

    /** A row in place, which nothing has checked. */
    MemorySegment uncheckedRow(long row) {
        return bytes.asSlice(row * footer.rowBytes(), footer.rowBytes());
    }

    /** Whether a block has ever failed its checksum, or could not be read. */
    boolean corrupt() {
        return mismatched || unreadable;
    }

    /** On several threads, since the site is waiting to start. */
    void checkAll() {
        try (FileChannel file = FileChannel.open(path)) {
            IntStream.range(0, footer.checksums().length).parallel().forEach(index -> check(file, index));
        } catch (IOException e) {
            unreadable = true;
        }
    }

    private void check(FileChannel file, int index) {
        try {
            if (!corrupt() && !footer.matches(file, index)) {
                mismatched = true;
            }
        } catch (IOException e) {
            unreadable = true;
        }
    }

    private MemorySegment cells(int index) {
        Objects.checkIndex(index, footer.checksums().length);
        long first = (long) index * Table.BLOCK_ROWS;
        return bytes.asSlice(first * footer.rowBytes(), footer.rowsIn(index) * footer.rowBytes());
    }

    /** Whether no program has written, replaced or removed the file since it was mapped. */
    boolean untouched() {
        return stamp.equals(FileStamp.of(path));
    }

    /** Checks about that many bytes of blocks, going on from the last call, and starting again at the end. */
    void scrub(long budget) {
        int[] checksums = footer.checksums();
        try (FileChannel file = FileChannel.open(path)) {
            for (long checked = 0, blocks = 0; checked < budget && blocks < checksums.length; blocks++) {
                check(file, nextToScrub);
                checked += cells(nextToScrub).byteSize();
                nextToScrub = (nextToScrub + 1) % checksums.length;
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
