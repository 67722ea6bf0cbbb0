package org.larkspur.site.scan;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.larkspur.site.memory.CohortName;
import org.larkspur.site.store.Table;

/** One consumer's pass. The counts of blocks and the slots' occupancy are guarded by the scan's lock. */
public final class ScanTask {
    /** Each thread may hold so much while the owner of a pass judges it. */
    private static final long LARGEST_UNPAID_EVIDENCE = 1 << 20;

    public final Request request;
    final CohortName cohort;
    final Membership membership;
    public final BufferNeeds footprint = new BufferNeeds();
    public final long flopsPerRow;
    final boolean countsFlopsExactly;
    final Optional<DerivedTable> derivedTable;

    public final CompletableFuture<PassResult> done = new CompletableFuture<>();

    /** What it and the tasks that shared its latest block asked for. Only reading ahead depends on it. */
    volatile Map<Table, BitSet> columnsLastRead = Map.of();

    private final ScanConsumer consumer;
    private final BooleanSupplier scanClosed;
    private final Slot[] slots;
    private final long bytesPerAccumulator;
    private final long sharedBytes;
    private int blocksToGo;
    private int occupied;
    private volatile boolean cutShort;
    private volatile Throwable failure;

    /** Where one thread at a time works for the consumer. */
    public final class Slot {
        private boolean taken;
        private ScanConsumer.Accumulator accumulator;
        private CohortSurvey.Surveyor surveyor;

        ScanTask task() {
            return ScanTask.this;
        }

        /** Makes the accumulator on its first use, outside the scan's lock. */
        void open() {
            if (accumulator == null) {
                surveyor =
                        membership.survey().map(survey -> survey.new Surveyor()).orElse(null);
                accumulator = consumer.newAccumulator();
            }
        }

        ScanConsumer.Accumulator accumulator() {
            return accumulator;
        }

        /** Null if the cohort's rows are known. */
        CohortSurvey.Surveyor surveyor() {
            return surveyor;
        }
    }

    public ScanTask(
            Request request,
            CohortName cohort,
            Membership membership,
            ScanConsumer consumer,
            int threads,
            BooleanSupplier scanClosed) {
        this.scanClosed = scanClosed;
        this.request = request;
        this.cohort = cohort;
        this.membership = membership;
        this.consumer = consumer;
        Optional<RowProgram> filters = membership.survey().map(CohortSurvey::program);
        flopsPerRow =
                consumer.flopsPerRow() + filters.map(RowProgram::flopsPerRow).orElse(0L);
        countsFlopsExactly = consumer.countsFlopsExactly();
        derivedTable = consumer.derivedTable();
        footprint.addAll(consumer.footprint());
        filters.map(RowProgram::footprint).ifPresent(footprint::addAll);
        bytesPerAccumulator = consumer.bytesPerAccumulator()
                + filters.map(RowProgram::bytesPerFrame).orElse(0L);
        sharedBytes =
                consumer.sharedBytes() + filters.map(RowProgram::sharedBytes).orElse(0L);
        ConsumerLimits.check(flopsPerRow, sharedBytes + bytesPerAccumulator);
        slots = new Slot[ConsumerLimits.accumulatorsFor(sharedBytes, bytesPerAccumulator, threads)];
        Arrays.setAll(slots, _ -> new Slot());
        blocksToGo = blocks();
    }

    public int firstBlock() {
        return cohort.shard().firstBlock(cohort.rows());
    }

    public int blocks() {
        return cohort.shard().blocks(cohort.rows());
    }

    public long bytes() {
        return sharedBytes + bytesPerAccumulator * slots.length;
    }

    /** Its owner may then judge it only while it is admitted, even if there are no rows. */
    boolean hasLargeEvidence() {
        return sharedBytes > LARGEST_UNPAID_EVIDENCE;
    }

    /** Whether it has no rows to see, or its cohort is already known to be unlawful. */
    public boolean isPointless() {
        return blocks() == 0
                || membership
                        .known()
                        .filter(pass -> (pass.rows() == 0 && !hasLargeEvidence())
                                || pass.refusal().isPresent())
                        .isPresent();
    }

    public boolean hasFreeSlot() {
        return occupied < slots.length;
    }

    /** Takes a slot for the next block: the thread's own if it can, whose accumulator is still in its cache. */
    public Slot takeSlot(int thread) {
        int index = thread % slots.length;
        while (slots[index].taken) {
            index = (index + 1) % slots.length;
        }
        slots[index].taken = true;
        occupied++;
        blocksToGo = cutShort ? 0 : blocksToGo - 1;
        return slots[index];
    }

    public boolean hasBlocksToGo() {
        return blocksToGo > 0;
    }

    /** Gives a slot up, and returns whether the pass is over. */
    public boolean release(Slot slot) {
        slot.taken = false;
        return --occupied == 0 && blocksToGo == 0;
    }

    /** Whether to work on a further block. Once the answer has been no, it stays no. */
    boolean goesOn() {
        if (cancelled()) {
            fail(new CancellationException());
        } else if (consumer.satisfied()) {
            cutShort = true;
        }
        return !cutShort;
    }

    boolean cancelled() {
        return request.cancelled() || scanClosed.getAsBoolean();
    }

    boolean failed() {
        return failure != null;
    }

    public void fail(Throwable cause) {
        if (failure == null) {
            failure = cause;
        }
        cutShort = true;
    }

    /** Merges the accumulators and tells the consumer's owner. No thread reads the tables for this task any more. */
    public void finish() {
        finish(() -> {});
    }

    /** @param leave gives the pass's memory back: once the accumulators are gone, or large evidence has been judged */
    public void finish(Runnable leave) {
        PassResult pass = null;
        try {
            if (failure == null) {
                finishAccumulators();
                pass = membership.conclude(!cutShort);
            }
        } catch (RuntimeException | Error e) {
            fail(e);
        }
        Arrays.fill(slots, null);
        membership.release();
        boolean heldForOwner = hasLargeEvidence();
        if (!heldForOwner) {
            leave.run();
        }
        if (failure == null) {
            done.complete(pass);
        } else {
            done.completeExceptionally(failure);
        }
        if (heldForOwner) {
            leave.run();
        }
    }

    private void finishAccumulators() {
        for (Slot slot : slots) {
            if (slot.surveyor != null) {
                slot.surveyor.finish();
            }
            if (slot.accumulator != null) {
                slot.accumulator.finish();
            }
        }
    }
}
