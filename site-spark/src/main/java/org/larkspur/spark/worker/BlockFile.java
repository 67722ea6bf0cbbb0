package org.larkspur.spark.worker;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.larkspur.algebra.Checksum;
import org.larkspur.site.store.BlockBuffer;
import org.larkspur.site.store.DirectReader;
import org.larkspur.site.store.DiskWatch;
import org.larkspur.site.store.MappedFiles;
import org.larkspur.site.store.Table;
import org.larkspur.spark.wire.GatewayCall;
import org.larkspur.spark.wire.GatewayEndpoint;
import org.larkspur.spark.wire.ObjectCodec;
import org.larkspur.spark.wire.TableMetadata.SegmentMetadata;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Some blocks of a segment, each at its own place in a sparse file that is named by the segment's digest. Nothing records which
 * are there, and nothing is synced. A block is checked whenever it is read, so a hole, a torn write and corruption are all the
 * same miss, and are fetched again.
 *
 * <p>Each reader checks a copy of its own. A check after a scan in place is cheaper, but does not see the bytes that the scan saw.
 */
final class BlockFile implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BlockFile.class);

    /** One fetch at a time leaves the link idle while a block is encrypted, checked and written. */
    private static final int AT_ONCE = 4;

    private final SegmentMetadata metadata;
    private final int cols;
    private final Path file;
    private final GatewayEndpoint gateway;
    private final DiskWatch watch;
    private final boolean foundOnDisk;
    private final MemorySegment cells;
    private final Object fileKey;
    private final DirectReader disk;
    private final BitSet prefetched = new BitSet();
    private final ReadWriteLock mapping = new ReentrantReadWriteLock();
    private final Arena arena = Arena.ofShared();

    BlockFile(SegmentMetadata metadata, int cols, Path file, GatewayEndpoint gateway, DiskWatch watch)
            throws IOException {
        this.metadata = metadata;
        this.cols = cols;
        this.file = file;
        this.gateway = gateway;
        this.watch = watch;
        try (var _ = watch.begin()) {
            this.foundOnDisk = Files.exists(file);
            Files.createDirectories(file.getParent());
            try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
                cells = MappedFiles.plain(
                        channel.map(FileChannel.MapMode.READ_ONLY, 0, metadata.rows() * rowBytes(), arena), arena);
            }
            fileKey = Files.readAttributes(file, BasicFileAttributes.class).fileKey();
        }
        disk = new DirectReader(file, cells, rowBytes());
    }

    /** A checked copy, in that buffer. */
    MemorySegment read(int block, BlockBuffer buffer, boolean direct) {
        mapping.readLock().lock();
        try {
            if (arena.scope().isAlive()) {
                MemorySegment copy = direct ? disk.read(block, buffer) : buffer.copyOf(inPlace(block));
                if (matches(copy.asByteBuffer(), block)) {
                    return copy;
                }
            }
        } catch (InternalError pageFault) {
            // So the JVM reports a mapped page that the disk could not deliver.
        } finally {
            mapping.readLock().unlock();
        }
        LOG.warn("Block {} of {} is damaged or gone, and is fetched again", block, file);
        return buffer.copyOf(MemorySegment.ofArray(fetch(block)));
    }

    DirectReader disk() {
        return disk;
    }

    String digest() {
        return metadata.digest();
    }

    /** False once the file has been removed, replaced or cut short. */
    boolean isOnDisk() {
        try (var _ = watch.begin()) {
            BasicFileAttributes now = Files.readAttributes(file, BasicFileAttributes.class);
            return Objects.equals(now.fileKey(), fileKey) && now.size() == cells.byteSize();
        } catch (IOException gone) {
            return false;
        }
    }

    /** Fetches those of these blocks that the segment has, and the disk lacks. */
    void prefetch(int from, int to, BooleanSupplier abandoned) throws IOException {
        int end = Math.min(to, metadata.checksums().length);
        for (int first = firstMissing(Math.max(0, from));
                first < end && !abandoned.getAsBoolean();
                first = firstMissing(first)) {
            prefetch(first, Math.min(end, first + AT_ONCE));
        }
    }

    private int firstMissing(int from) {
        synchronized (prefetched) {
            return prefetched.nextClearBit(from);
        }
    }

    /** One run at a time, so that two tasks do not both fetch it. A task whose blocks are all here does not wait for that. */
    private synchronized void prefetch(int first, int end) throws IOException {
        List<CompletableFuture<Void>> fetches = IntStream.range(first, end)
                .filter(block -> firstMissing(block) == block)
                .mapToObj(block -> CompletableFuture.runAsync(
                        () -> {
                            if (!foundOnDisk || !sound(block)) {
                                fetch(block);
                            }
                        },
                        Thread::startVirtualThread))
                .toList();
        try {
            CompletableFuture.allOf(fetches.toArray(CompletableFuture[]::new)).join();
        } catch (CompletionException e) {
            throw new IOException("blocks of " + file + " could not be fetched", e.getCause());
        }
        synchronized (prefetched) {
            prefetched.set(first, end);
        }
    }

    /** Returns the block's bytes, which have passed their check. */
    private byte[] fetch(int block) {
        try {
            byte[] bytes = gateway.answer(ObjectCodec.pack(new GatewayCall.Fetch(metadata.digest(), block)));
            if (bytes.length != inPlace(block).byteSize() || !matches(ByteBuffer.wrap(bytes), block)) {
                throw new IOException("the gateway's block " + block + " of " + file + " is damaged");
            }
            mapping.readLock().lock();
            try {
                if (arena.scope().isAlive()) {
                    write(block, ByteBuffer.wrap(bytes));
                }
            } finally {
                mapping.readLock().unlock();
            }
            return bytes;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void write(int block, ByteBuffer bytes) throws IOException {
        try (var _ = watch.begin();
                FileChannel channel = FileChannel.open(file, WRITE)) {
            while (bytes.hasRemaining()) {
                channel.write(bytes, offsetOf(block) + bytes.position());
            }
        }
        if (!sound(block)) {
            throw new IOException(file + " did not read back as it was written");
        }
    }

    private boolean sound(int block) {
        try (var _ = watch.begin();
                FileChannel channel = FileChannel.open(file)) {
            return MappedFiles.matches(
                    channel, offsetOf(block), inPlace(block).byteSize(), metadata.checksums()[block]);
        } catch (IOException unreadable) {
            return false;
        }
    }

    private boolean matches(ByteBuffer bytes, int block) {
        return Checksum.of(bytes) == metadata.checksums()[block];
    }

    private MemorySegment inPlace(int block) {
        return cells.asSlice(
                offsetOf(block), Math.min(Table.BLOCK_ROWS * rowBytes(), cells.byteSize() - offsetOf(block)));
    }

    private long offsetOf(int block) {
        return (long) block * Table.BLOCK_ROWS * rowBytes();
    }

    private long rowBytes() {
        return (long) cols * Double.BYTES;
    }

    /** The cells would outlast the file's name for as long as it is mapped. A late reader gets the gateway's. */
    void unmap() {
        mapping.writeLock().lock();
        try {
            close();
            arena.close();
        } finally {
            mapping.writeLock().unlock();
        }
    }

    @Override
    public void close() {
        disk.close();
    }
}
