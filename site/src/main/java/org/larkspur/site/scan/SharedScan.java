package org.larkspur.site.scan;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.memory.CohortName;
import org.larkspur.site.memory.RowMemory;
import org.larkspur.site.scan.CircularScan.Leg;

/**
 * Reads blocks in a circle for as long as anyone rides. A thread takes the next block together with everyone on board,
 * so a consumer boards at any block and has seen them all one pass later. Tables with different keys or versions are
 * separate circles, which take turns.
 */
public final class SharedScan implements Scan {
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition changed = lock.newCondition();
    private final ScanAdmission admission;
    private final Map<CohortName, CircularScan> circles = new HashMap<>();
    private final Deque<CircularScan> turns = new ArrayDeque<>();
    private final Deque<ScanTask> ended = new ArrayDeque<>();
    private final BatchBarrier barrier = new BatchBarrier();
    private final ScanMeter meter = new ScanMeter();
    private final CohortCache cohorts;
    private final List<Thread> threads;
    private boolean closed;

    /** @param memory pays for the consumers and the cohorts' bitmaps */
    public SharedScan(int threadCount, RowMemory memory) {
        admission = new ScanAdmission(memory.work());
        cohorts = new CohortCache(memory.budget());
        threads = IntStream.range(0, threadCount)
                .mapToObj(index ->
                        Thread.ofPlatform().daemon().name("scan-" + index).unstarted(() -> work(index)))
                .toList();
        threads.forEach(Thread::start);
    }

    @Override
    public CompletableFuture<PassResult> ride(Request request, Cohort cohort, ScanConsumer consumer) {
        Membership membership = null;
        try {
            CohortName name = request.nameOf(cohort);
            membership = Membership.of(request, cohort, name, cohorts);
            ScanTask ride = new ScanTask(request, name, membership, consumer, threads.size());
            boolean pointless = membership
                    .known()
                    .filter(pass -> pass.rows() == 0 || pass.refusal().isPresent())
                    .isPresent();
            if (pointless || ride.blocks() == 0) {
                excuse();
                ride.finish();
            } else {
                enqueue(ride);
            }
            return ride.done;
        } catch (RuntimeException e) {
            if (membership != null) {
                membership.release();
            }
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public void expect(int consumers) {
        lock.lock();
        try {
            long now = System.nanoTime();
            // Otherwise notices in a row could keep a consumer from ever admission.
            admit(now);
            barrier.expect(consumers, now);
            changed.signal();
        } finally {
            lock.unlock();
        }
    }

    /** @param memory whose budget this scan was given */
    public ScanGauges gauges(RowMemory memory) {
        return new ScanGauges(
                memory.budget().used(),
                memory.budget().peak(),
                memory.budget().limit(),
                memory.spill().used(),
                memory.intermediates(),
                meter.bytes(),
                meter.passes(),
                consumers(),
                meter.bytesPerSecond() * threads.size(),
                meter.flopsPerSecond() * threads.size());
    }

    int consumers() {
        lock.lock();
        try {
            return admission.consumers();
        } finally {
            lock.unlock();
        }
    }

    ScanMeter meter() {
        return meter;
    }

    /** A reader that takes no part in the passes, though what it reads is counted with them. */
    public RowCursor cursor(Request request, DatasetName base, List<RowExpr> roots, long firstRow, long rows) {
        return new RowCursor(request, base, roots, firstRow, rows, meter);
    }

    /** A job whose cohort has no rows here would otherwise keep its batch waiting in every iteration. */
    private void excuse() {
        lock.lock();
        try {
            barrier.arrive();
            changed.signal();
        } finally {
            lock.unlock();
        }
    }

    private void enqueue(ScanTask ride) {
        lock.lock();
        try {
            if (closed) {
                throw new CancellationException();
            }
            admission.enqueue(ride);
            barrier.arrive();
            changed.signal();
        } finally {
            lock.unlock();
        }
    }

    private void work(int thread) {
        try (BlockWorker blockWorker = new BlockWorker(meter)) {
            while (doNext(blockWorker, thread)) {}
        }
    }

    /** A method of its own, so that a thread that waits does not hold its last consumers, whose memory is given back. */
    private boolean doNext(BlockWorker blockWorker, int thread) {
        Optional<Runnable> chore = take(blockWorker, thread);
        chore.ifPresent(Runnable::run);
        return chore.isPresent();
    }

    /**
     * Waits for a ride to finish or a block to sweep. A batch's rides all end on one block, and it cannot leave until each
     * has been through the gate, so every thread helps with that first. Empty once the scan is closed and has no consumers.
     */
    private Optional<Runnable> take(BlockWorker blockWorker, int thread) {
        lock.lock();
        try {
            while (true) {
                long mustering = admit(System.nanoTime());
                if (!ended.isEmpty()) {
                    return Optional.of(ended.remove()::finish);
                }
                for (CircularScan circle : turns) {
                    if (circle.hasFreeSeats()) {
                        Leg leg = nextLeg(circle, thread);
                        return Optional.of(() -> sweep(blockWorker, leg));
                    }
                }
                if (closed && admission.consumers() == 0) {
                    changed.signalAll();
                    return Optional.empty();
                }
                blockWorker.rest();
                await(mustering);
            }
        } finally {
            lock.unlock();
        }
    }

    /** Returns how much longer those who wait must wait for their batch, or zero. */
    private long admit(long now) {
        long mustering = barrier.nanosLeft(now);
        if (mustering == 0) {
            admission.admit(this::board);
        }
        return mustering;
    }

    /** For a change, and for at most so many nanoseconds unless they are zero. */
    @SuppressWarnings("WaitNotInLoop") // The caller has the loop.
    private void await(long nanos) {
        try {
            changed.awaitNanos(nanos == 0 ? Long.MAX_VALUE : nanos);
        } catch (InterruptedException ignored) {
            // Only closing the scan ends its threads.
        }
    }

    private void board(ScanTask ride) {
        CircularScan circle =
                circles.computeIfAbsent(ride.cohort.unfiltered(), rows -> new CircularScan(rows, ride.blocks()));
        if (circle.isEmpty()) {
            turns.add(circle);
        }
        circle.add(ride, System.nanoTime());
    }

    private Leg nextLeg(CircularScan circle, int thread) {
        if (closed) {
            circle.cancel();
        }
        Leg leg = circle.turn(thread, System.nanoTime());
        turns.remove(circle);
        if (circle.isEmpty()) {
            circles.remove(circle.rows());
        } else {
            turns.add(circle);
        }
        if (!turns.isEmpty()) {
            changed.signal();
        }
        return leg;
    }

    private void sweep(BlockWorker blockWorker, Leg leg) {
        blockWorker.sweep(leg.block(), leg.seats());
        lock.lock();
        try {
            for (ScanTask.Seat seat : leg.seats()) {
                if (seat.ride().rise(seat)) {
                    admission.leave(seat.ride());
                    ended.add(seat.ride());
                    changed.signal();
                }
            }
        } finally {
            lock.unlock();
        }
    }

    @Override
    public void close() {
        lock.lock();
        try {
            closed = true;
            changed.signalAll();
        } finally {
            lock.unlock();
        }
        try {
            for (Thread thread : threads) {
                thread.join();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
