package org.larkspur.site.memory;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.larkspur.site.store.DiskWatch;

/** A site's memory budget, and the spill space behind it. */
public final class RowMemory {
    /** The spill space, in budgets: at full size, a row-length vector and its successor for each of a thousand jobs. */
    private static final int SPILL_PER_BUDGET = 128;

    private static final long LEAST_SPILL_BYTES = 1L << 30;

    /** So that scripts cannot keep so many small values that their file handles run out. */
    private static final int MOST_VALUES = 1 << 14;

    /**
     * A part of the budget beyond this goes to the scan's consumers. Each has an accumulator for every thread, so on a large
     * machine few would fit in a pass otherwise, and the table would be read again for the rest ({@code journal/1891}).
     */
    private static final long ONLY_FOR_ROWS = 1L << 30;

    private static final double SHARE_OF_CONSUMERS = 1 / 8.0;

    private static final int BYTES_OF_A_BUFFER = 48 << 10;
    private static final int SPARE_BUFFERS = 32;

    private final Queue<ByteBuffer> spareBuffers = new ArrayBlockingQueue<>(SPARE_BUFFERS);
    private final Allowance budget;
    private final Allowance spill;
    private final SpillDisk disk;
    private final WorkMemory work;
    private final DiskWatch watch;
    private final Path folder;
    private final AtomicLong files = new AtomicLong();
    private final AtomicLong values = new AtomicLong();

    /** For a process that shares its disk with no other site. */
    public RowMemory(long budgetBytes, long spillBytes, Path folder) {
        this(budgetBytes, spillBytes, folder, SpillDisk.of(folder, 1));
    }

    public RowMemory(long budgetBytes, long spillBytes, Path folder, SpillDisk disk) {
        this(budgetBytes, spillBytes, folder, disk, new DiskWatch());
    }

    /** Empties the folder, since nothing in it outlives the process that wrote it. */
    public RowMemory(long budgetBytes, long spillBytes, Path folder, SpillDisk disk, DiskWatch watch) {
        this.watch = watch;
        this.disk = disk;
        long forConsumers = (long) (SHARE_OF_CONSUMERS * Math.max(0, budgetBytes - ONLY_FOR_ROWS));
        this.work = new WorkMemory(forConsumers);
        this.budget = new Allowance(budgetBytes - forConsumers);
        this.spill = new Allowance(spillBytes);
        this.folder = folder;
        try (Stream<Path> leftovers = Files.list(Files.createDirectories(folder))) {
            for (Path leftover : leftovers.toList()) {
                Files.delete(leftover);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The most spill space that goes with a budget. The disk may have less. */
    public static long spillFor(long budgetBytes) {
        return Math.max(LEAST_SPILL_BYTES, budgetBytes * SPILL_PER_BUDGET);
    }

    public Allowance budget() {
        return budget;
    }

    /** The rest of the heap, which does not grow with the rows. */
    public WorkMemory work() {
        return work;
    }

    /** Of the spill's disk, and of those from which this memory is filled. */
    public DiskWatch diskWatch() {
        return watch;
    }

    public Allowance spill() {
        return spill;
    }

    /** The bytes that all values together may take, as the disk stands now. */
    public long roomForValues() {
        try (var _ = watch.begin()) {
            return budget.limit() / 2 + Math.min(spill.limit(), spill.used() + disk.room());
        }
    }

    /** How many values are held, in memory or spilled. */
    public long intermediates() {
        return values.get();
    }

    /** An empty value, unless there are too many, or the budget has no room even for its index. */
    public Optional<KeptValue> newValue(int blocks) {
        if (values.get() >= MOST_VALUES || !budget.tryTake(KeptValue.indexBytes(blocks))) {
            return Optional.empty();
        }
        values.incrementAndGet();
        return Optional.of(new KeptValue(this, blocks));
    }

    /** Pages leave half the budget to indexes and cohorts, which cannot spill. */
    boolean tryTakePage(long bytes) {
        return budget.tryTake(bytes, budget.limit() / 2);
    }

    /** Recipes cannot spill either, but can be sent again, and so leave a quarter. */
    boolean tryTakeRecipes(long bytes) {
        return budget.tryTake(bytes, budget.limit() / 4);
    }

    boolean tryTakeSpill(long bytes) {
        try (var _ = watch.begin()) {
            return disk.mayWrite(bytes) && spill.tryTake(bytes);
        }
    }

    FileChannel newSpillFile() throws IOException {
        return FileChannel.open(
                folder.resolve("kept-" + files.incrementAndGet()),
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    /** For one page on its way to or from the disk. Solvers read a megabyte in each iteration, which would fill the heap with garbage. */
    ByteBuffer borrowBuffer(int bytes) {
        ByteBuffer spare = bytes <= BYTES_OF_A_BUFFER ? spareBuffers.poll() : null;
        ByteBuffer buffer = spare == null ? ByteBuffer.allocate(Math.max(bytes, BYTES_OF_A_BUFFER)) : spare;
        return buffer.clear().limit(bytes).order(ByteOrder.nativeOrder());
    }

    void giveBack(ByteBuffer buffer) {
        if (buffer.capacity() == BYTES_OF_A_BUFFER) {
            spareBuffers.offer(buffer);
        }
    }

    void freed(long memoryBytes, long spilledBytes) {
        budget.giveBack(memoryBytes);
        spill.giveBack(spilledBytes);
        values.decrementAndGet();
    }
}
