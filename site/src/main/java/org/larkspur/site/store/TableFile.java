package org.larkspur.site.store;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.larkspur.algebra.Checksum;
import org.larkspur.site.disk.Edition;

/** A table's file, mapped whole: its cells from the first byte on, and then its {@link Footer}. */
final class TableFile implements AutoCloseable {
    /**
     * A larger table is likely to come off the disk in each pass. A check afterwards would be a pass of its own, and
     * would not see the bytes that the scan saw.
     */
    static final long MOST_BYTES_CHECKED_AFTERWARDS = 8L << 30;

    private final Path path;
    private final Optional<Edition> edition;
    private final Arena arena;
    private final MemorySegment bytes;
    private final Footer footer;
    private final PageCachePolicy residence;
    private final DirectReader disk;
    private int nextToScrub;
    private volatile boolean corrupt;

    private TableFile(Path path, Optional<Edition> edition, Arena arena, MemorySegment bytes, Footer footer) {
        this.path = path;
        this.edition = edition;
        this.arena = arena;
        this.bytes = bytes;
        this.footer = footer;
        this.residence = PageCachePolicy.of(footer.rows(), footer.rowBytes());
        this.disk = new DirectReader(path, bytes.asSlice(0, footer.rows() * footer.rowBytes()), footer.rowBytes());
    }

    /** Empty if the file is missing or its footer is damaged. The blocks are not checked yet. */
    static Optional<TableFile> map(Path path) {
        Optional<Edition> edition = Edition.of(path);
        Arena arena = Arena.ofShared();
        Optional<TableFile> file;
        try (FileChannel channel = FileChannel.open(path)) {
            MemorySegment bytes =
                    Mapped.plain(channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena), arena);
            file = Footer.of(bytes).map(footer -> new TableFile(path, edition, arena, bytes, footer));
        } catch (IOException e) {
            file = Optional.empty();
        }
        if (file.isEmpty()) {
            arena.close();
        }
        return file;
    }

    Footer footer() {
        return footer;
    }

    long size() {
        return bytes.byteSize();
    }

    /** Whether {@link #block} checks what it returns. */
    boolean checksEachRead() {
        return size() > MOST_BYTES_CHECKED_AFTERWARDS;
    }

    /** A block that fails its check is still returned: the site then sends nothing more. */
    MemorySegment block(int index) {
        checkIfRead(index);
        return cells(index);
    }

    /** As {@link #block}, for a scan. */
    MemorySegment read(int index, BlockBuffer buffer) {
        if (residence.includes(index)) {
            return block(index);
        }
        MemorySegment copy = disk.read(index, buffer);
        check(copy, index);
        return copy;
    }

    /** Before a read, and after it too: a page may be dropped and come off the disk again while the block is in use. */
    void checkIfRead(int index) {
        if (checksEachRead()) {
            check(index);
        }
    }

    /** Whether a block has ever failed its checksum. */
    boolean corrupt() {
        return corrupt;
    }

    /** On several threads, since jobs are waiting. */
    void checkAll() {
        IntStream.range(0, footer.checksums().length).parallel().forEach(this::check);
    }

    private void check(int index) {
        check(cells(index), index);
    }

    private void check(MemorySegment cells, int index) {
        if (Checksum.of(cells.asByteBuffer()) != footer.checksums()[index]) {
            corrupt = true;
        }
    }

    private MemorySegment cells(int index) {
        Objects.checkIndex(index, footer.checksums().length);
        long first = (long) index * Table.BLOCK_ROWS;
        long rows = Math.min(Table.BLOCK_ROWS, footer.rows() - first);
        return bytes.asSlice(first * footer.rowBytes(), rows * footer.rowBytes());
    }

    /** Whether no program has written, replaced or removed the file since it was mapped. */
    boolean untouched() {
        return edition.equals(Edition.of(path));
    }

    /** Checks about that many bytes of blocks, going on from the last call, in a circle. */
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
