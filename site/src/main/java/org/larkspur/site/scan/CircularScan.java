package org.larkspur.site.scan;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.larkspur.site.memory.CohortName;

/**
 * The consumers of one {@link ServiceClass} on one set of rows, and the block that they will see next. Times are in
 * nanoseconds. It is guarded by the scan's lock.
 *
 * <p>It paces itself. At full speed it would read the whole table for the first few jobs that come back from a round
 * trip, and again for the next few. So while most of the usual work is away it slows down, and those that follow share
 * the pass ({@code journal/0240}).
 */
final class CircularScan {
    /** A pass takes at least this share of the time that it would take with all the expected work in it. */
    private static final double LEAST_SHARE_OF_FULL_PASS = 0.5;

    /** A block may have been slow for a reason that has passed, such as code that was not yet compiled. */
    static final long LONGEST_PAUSE = Duration.ofMillis(50).toNanos();

    private final Name name;
    private final List<ScanTask> tasks = new ArrayList<>();
    private final long[] pausedUntil;
    private int next;
    private long served;

    record Name(CohortName rows, ServiceClass service) {}

    /**
     * One block, and a slot of every consumer that is to see it.
     *
     * @param slowdown how many times as long as its work the block should take
     */
    record Turn(CircularScan circularScan, int block, List<ScanTask.Slot> slots, double slowdown) {}

    /** @param served the time that it is taken to have had already */
    CircularScan(Name name, int threads, long served, long now) {
        this.name = name;
        this.served = served;
        this.pausedUntil = new long[threads];
        Arrays.fill(pausedUntil, now);
    }

    /** All three are arithmetic for each row. */
    static double slowdown(long readFlops, long presentFlops, long absentFlops) {
        double least = readFlops + LEAST_SHARE_OF_FULL_PASS * (presentFlops + absentFlops);
        return Math.max(1, least / (readFlops + presentFlops));
    }

    Name name() {
        return name;
    }

    /** The time that all threads together have worked for it. */
    long served() {
        return served;
    }

    /** Gives up the time that it left to others while it was paused, and returns what it is then taken to have had. */
    long catchUp(long virtualTime) {
        served = Math.max(served, virtualTime);
        return served;
    }

    boolean isEmpty() {
        return tasks.isEmpty();
    }

    void add(ScanTask task) {
        tasks.add(task);
    }

    boolean hasFreeSlots() {
        for (ScanTask task : tasks) {
            if (!task.hasFreeSlot()) {
                return false;
            }
        }
        return true;
    }

    /** Zero or less if the thread may take a block. */
    long pauseLeft(int thread, long now) {
        return pausedUntil[thread] - now;
    }

    void cancel() {
        tasks.forEach(task -> task.fail(new CancellationException()));
    }

    /** @param absentFlops see {@link ExpectedWork#flopsPerRow} */
    Turn nextTurn(int thread, long absentFlops) {
        ScanTask oldest = tasks.getFirst();
        List<ScanTask.Slot> slots = new ArrayList<>(tasks.size());
        long flops = 0;
        for (ScanTask task : tasks) {
            slots.add(task.takeSlot(thread));
            flops += task.flopsPerRow;
        }
        int block = name.rows().shard().firstBlock(name.rows().rows()) + next;
        next = (next + 1) % oldest.blocks();
        tasks.removeIf(task -> !task.hasBlocksToGo());
        return new Turn(this, block, slots, slowdown(oldest.readFlops, flops, absentFlops));
    }

    /** The thread has worked so long on its turn. */
    void charge(Turn turn, int thread, long nanos, long now) {
        served += nanos;
        pausedUntil[thread] = now + Math.min(LONGEST_PAUSE, (long) ((turn.slowdown() - 1) * nanos));
    }
}
