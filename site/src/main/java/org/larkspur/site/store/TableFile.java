package org.larkspur.site.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.larkspur.algebra.Checksum;
import org.larkspur.protocol.disk.FileStamp;

/**
 * A table's file, mapped whole: its cells from the first byte on, and then its {@link Footer}.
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
    private volatile boolean corrupt;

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
            file = Footer.of(bytes).map(footer -> new TableFile(path, stamp, arena, bytes, footer));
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
                return file.corrupt();
            }
        }
        try (Arena arena = Arena.ofConfined();
                FileChannel channel = FileChannel.open(path)) {
            return Footer.of(channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena))
                    .isEmpty();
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
        MemorySegment copy = cachePolicy.includes(index) ? buffer.copyOf(cells(index)) : disk.read(index, buffer);
        if (!check(copy, index)) {
            throw new UncheckedIOException(new IOException("block " + index + " of " + path + " is corrupt"));
        }
        return copy;
    }

    /** A row in place, which nothing has checked. */
    MemorySegment uncheckedRow(long row) {
        return bytes.asSlice(row * footer.rowBytes(), footer.rowBytes());
    }

    /** Whether a block has ever failed its checksum. */
    boolean corrupt() {
        return corrupt;
    }

    /** On several threads, since the site is waiting to start. */
    void checkAll() {
        IntStream.range(0, footer.checksums().length).parallel().forEach(this::check);
    }

    private void check(int index) {
        check(cells(index), index);
    }

    private boolean check(MemorySegment cells, int index) {
        boolean sound = Checksum.of(cells.asByteBuffer()) == footer.checksums()[index];
        if (!sound) {
            corrupt = true;
        }
        return sound;
    }

    private MemorySegment cells(int index) {
        Objects.checkIndex(index, footer.checksums().length);
        long first = (long) index * Table.BLOCK_ROWS;
        long rows = Math.min(Table.BLOCK_ROWS, footer.rows() - first);
        return bytes.asSlice(first * footer.rowBytes(), rows * footer.rowBytes());
    }

    /** Whether no program has written, replaced or removed the file since it was mapped. */
    boolean untouched() {
        return stamp.equals(FileStamp.of(path));
    }

    /** Checks about that many bytes of blocks, going on from the last call, and starting again at the end. */
    void scrub(long budget) {
        int[] checksums = footer.checksums();
        for (long checked = 0, blocks = 0; checked < budget && blocks < checksums.length; blocks++) {
            check(nextToScrub);
            checked += cells(nextToScrub).byteSize();
            nextToScrub = (nextToScrub + 1) % checksums.length;
        }
    }

    @Override
    public void close() {
        disk.close();
        arena.close();
    }
}
