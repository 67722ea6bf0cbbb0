package org.larkspur.site.store;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import org.larkspur.site.disk.Edition;

/** A table's file, mapped whole: its cells from the first byte on, and then its {@link Footer}. */
final class TableFile implements AutoCloseable {
    private final Path path;
    private final Optional<Edition> edition;
    private final Arena arena;
    private final MemorySegment bytes;
    private final Footer footer;
    private int nextToScrub;

    private TableFile(Path path, Optional<Edition> edition, Arena arena, MemorySegment bytes, Footer footer) {
        this.path = path;
        this.edition = edition;
        this.arena = arena;
        this.bytes = bytes;
        this.footer = footer;
    }

    /** Empty if the file is missing or its footer is damaged. The blocks are not checked yet. */
    static Optional<TableFile> map(Path path) {
        Optional<Edition> edition = Edition.of(path);
        Arena arena = Arena.ofShared();
        Optional<TableFile> file;
        try (FileChannel channel = FileChannel.open(path)) {
            MemorySegment bytes = plain(channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena), arena);
            file = Footer.of(bytes).map(footer -> new TableFile(path, edition, arena, bytes, footer));
        } catch (IOException e) {
            file = Optional.empty();
        }
        if (file.isEmpty()) {
            arena.close();
        }
        return file;
    }

    /**
     * The same bytes with the same lifetime, in the class of segment that the kernels use. All slicing shares one call
     * in the JDK, and a second class there would put a test of the class into every inner loop.
     */
    @SuppressWarnings("restricted")
    private static MemorySegment plain(MemorySegment mapped, Arena arena) {
        return MemorySegment.ofAddress(mapped.address())
                .reinterpret(mapped.byteSize(), arena, null)
                .asReadOnly();
    }

    Footer footer() {
        return footer;
    }

    long size() {
        return bytes.byteSize();
    }

    MemorySegment block(int index) {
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
    boolean scrub(long budget) {
        int[] checksums = footer.checksums();
        for (long checked = 0, blocks = 0; checked < budget && blocks < checksums.length; blocks++) {
            MemorySegment block = block(nextToScrub);
            if (Footer.checksum(block.asByteBuffer()) != checksums[nextToScrub]) {
                return false;
            }
            checked += block.byteSize();
            nextToScrub = (nextToScrub + 1) % checksums.length;
        }
        return true;
    }

    @Override
    public void close() {
        arena.close();
    }
}
