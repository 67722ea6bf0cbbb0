package org.larkspur.language.value;

import java.util.function.LongSupplier;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;

/** Holds a run to its {@link Limits}, and notices when its thread is interrupted. */
public final class Meter {
    static final long WORK_OF_A_RECIPE = 2000;

    /** Each run may hold one such part uncharged, and a thousand jobs may have three runs each. */
    private static final int PARTS_OF_THE_HEAP = 8192;

    /** Live memory is counted by a walk over all values, once it may have grown by a quarter, and by at least this. */
    private static final long LEAST_CELLS_BETWEEN_COUNTS =
            Math.min(1 << 18, Runtime.getRuntime().maxMemory() / PARTS_OF_THE_HEAP / Double.BYTES);

    /** A loop over remembered answers makes no round trip, and its operations take many times longer than most. */
    private static final long MOST_USES_OF_AGGREGATES = 1_000_000;

    private final Limits limits;
    private final LongSupplier liveCells;
    private final MemoryAccount memory = MemoryAccount.current();

    /** Stands for the run in its job's account, which must not keep the run's values alive. */
    private final Object part = new Object();

    private long uncounted = LEAST_CELLS_BETWEEN_COUNTS;
    private long instructions;
    private double work;
    private long aggregates;
    private long usesOfAggregates;
    private long allocated;
    private long held;

    public Meter(Limits limits, LongSupplier liveCells) {
        this.limits = limits;
        this.liveCells = liveCells;
    }

    public void instruction() {
        if (++instructions > limits.instructions()) {
            throw Errors.limit(
                    "the script ran more than " + limits.instructions() + " operations",
                    "Look for a loop that never ends, or replace a loop over cells with a matrix operation.");
        }
        requireNotCancelled();
    }

    private static void requireNotCancelled() {
        if (Thread.currentThread().isInterrupted()) {
            throw new LarkspurException(ErrorCode.CANCELLED, "the job was cancelled", "Submit it again to rerun it.");
        }
    }

    /** Called before the work is done. */
    public void work(double units) {
        requireNotCancelled();
        work += units;
        if (work > limits.work()) {
            throw Errors.limit(
                    "the script needs too much arithmetic at the coordinator",
                    "Use smaller matrices or fewer iterations.");
        }
    }

    void aggregate() {
        if (++aggregates > limits.aggregates()) {
            throw Errors.limit(
                    "the script asked for more than " + limits.aggregates() + " aggregates",
                    "Look for a loop that never ends, or aggregate many columns at once.");
        }
    }

    /** Whether or not the sites need to be asked. */
    void useAggregate() {
        long most = Math.max(MOST_USES_OF_AGGREGATES, 5 * limits.aggregates());
        if (++usesOfAggregates > most) {
            throw Errors.limit(
                    "the script used aggregates more than " + most + " times",
                    "Look for a loop that never ends, or compute before the loop what does not change in it.");
        }
    }

    public void allocate(long cells) {
        work(cells);
        allocated += cells;
        if (allocated > uncounted) {
            count(0);
        }
    }

    /** Called before a matrix is made, since many jobs might make a large one at the same moment. */
    void expect(long cells) {
        if (allocated + cells > uncounted) {
            count(cells);
        }
    }

    /** Called before anything is made that no other limit keeps small. */
    public void reserve(long cells) {
        requireRoomFor(cells);
        expect(cells);
        allocate(cells);
    }

    private void requireRoomFor(long cells) {
        if (cells > limits.liveCells()) {
            throw Errors.limit(
                    "the script holds more than " + (limits.liveCells() >> 17) + " MiB at the coordinator",
                    "Use smaller matrices, or fewer at a time.");
        }
    }

    private void count(long expected) {
        allocated = 0;
        if (limits.liveCells() == Long.MAX_VALUE) {
            return;
        }
        long live = liveCells.getAsLong();
        requireRoomFor(live);
        // A search of the library makes many small values, and keeps very few of them.
        int patience = limits.instructions() == Limits.LIBRARY.instructions() ? 32 : 1;
        uncounted = expected + Math.max(patience * LEAST_CELLS_BETWEEN_COUNTS, live / 4);
        hold(live + live / 4 + expected);
    }

    /** Gives back all but what is still live, once the run has ended. */
    public void shrink() {
        if (held > 0) {
            hold(Math.min(held, liveCells.getAsLong()));
        }
    }

    /** Gives the run's memory back before its job ends. */
    public void release() {
        hold(0);
    }

    private void hold(long cells) {
        try {
            memory.hold(part, cells);
            held = cells;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            requireNotCancelled();
        }
    }

    boolean fits(long rows, long cols) {
        return Math.max(rows, cols) <= limits.matrixCells() && rows * cols <= limits.matrixCells();
    }

    public long instructions() {
        return instructions;
    }

    long mostMatrixCells() {
        return limits.matrixCells();
    }

    long mostOutputCells() {
        return limits.outputCells();
    }

    /** Whether the run has used up an allowance of time that the real run has more of. */
    public boolean isSpent() {
        return instructions > limits.instructions()
                || work > limits.work()
                || (aggregates > limits.aggregates() && limits.aggregates() < Limits.FEDERATED.aggregates());
    }
}
