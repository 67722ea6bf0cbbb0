package org.larkspur.site.scheduler;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Declined;
import org.larkspur.protocol.FatalErrors;
import org.larkspur.site.memory.CohortName;
import org.larkspur.site.memory.KeptValues;
import org.larkspur.site.memory.RowMemory;
import org.larkspur.site.scan.BlockWorker;
import org.larkspur.site.scan.BufferNeeds;
import org.larkspur.site.scan.CohortCache;
import org.larkspur.site.scan.Membership;
import org.larkspur.site.scan.PassResult;
import org.larkspur.site.scan.ReadBuffers;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.RowCursor;
import org.larkspur.site.scan.Scan;
import org.larkspur.site.scan.ScanConsumer;
import org.larkspur.site.scan.ScanGauges;
import org.larkspur.site.scan.ScanMeter;
import org.larkspur.site.scan.ScanTask;
import org.larkspur.site.scheduler.CircularScan.Turn;
import org.larkspur.site.scheduler.SharingPolicy.Lane;
import org.larkspur.site.store.DiskWatch;

/**
 * The threads that read a site's blocks. A thread takes the next block of a {@link CircularScan} together with all its
 * consumers, so a consumer joins at any block and has seen them all one pass later. The {@link SharingPolicy} says
 * which circular scan goes next, and {@link StandIns} go on with the others while a block takes long.
 */
public final class SharedScan implements Scan {
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition changed = lock.newCondition();
    private final Condition closing = lock.newCondition();
    private final ScanAdmission admission;
    private final ReadBuffers buffers;
    private final List<CircularScan> circularScans = new ArrayList<>();
    private final Deque<ScheduledPass> ended = new ArrayDeque<>();
    private final SharingPolicy<KeptValues> policy;
    private final LongSupplier clock;
    private final boolean pauses;
    private final ScanMeter meter = new ScanMeter();
    private final JobPasses jobPasses = new JobPasses();
    private final DiskWatch disks;
    private final CohortCache cohorts;
    private final int threadCount;
    private final StandIns standIns;
    /** For each thread, the reader whose block it is scanning, or null. */
    private final CircularScan[] scanning;

    private final List<Thread> threads;
    private volatile boolean closed;
    /** The threads that have a block to scan, and no room to hold it. */
    private int wantingRoom;

    /** @param memory pays for the consumers and the cohorts' bitmaps */
    public SharedScan(int threadCount, RowMemory memory) {
        this(threadCount, memory, System::nanoTime);
    }

    /** @param clock in nanoseconds, by which the threads' time is shared */
    SharedScan(int threadCount, RowMemory memory, LongSupplier clock) {
        this(threadCount, memory, clock, true);
    }

    /**
     * For a site's worker, which must not wait for the jobs that are away: they may be queued in the gateway, behind the very
     * passes that it would hold back.
     */
    public static SharedScan withoutPauses(int threadCount, RowMemory memory, LongSupplier clock) {
        return new SharedScan(threadCount, memory, clock, false);
    }

    private SharedScan(int threadCount, RowMemory memory, LongSupplier clock, boolean pauses) {
        this.pauses = pauses;
        this.clock = clock;
        policy = new SharingPolicy<>(clock, KeptValues::closed);
        admission = new ScanAdmission(memory.work());
        disks = memory.diskWatch();
        this.threadCount = threadCount;
        standIns = new StandIns(threadCount);
        scanning = new CircularScan[standIns.threads()];
        buffers = new ReadBuffers(threadCount, standIns.threads());
        cohorts = new CohortCache(memory.budget());
        threads = IntStream.range(0, standIns.threads())
                .mapToObj(index -> FatalErrors.essential("scan-" + index).unstarted(() -> work(index)))
                .toList();
        threads.forEach(Thread::start);
    }

    @Override
    public CompletableFuture<PassResult> submit(Request request, Cohort cohort, ScanConsumer consumer) {
        Membership membership = null;
        try {
            CohortName name = request.nameOf(cohort);
            membership = Membership.of(request, cohort, name, cohorts);
            ScanTask task = new ScanTask(request, name, membership, consumer, threadCount, () -> closed);
            if (task.isPointless()) {
                task.finish();
            } else if (task.footprint.bytes() > buffers.limit()) {
                throw Declined.because(Refusal.TOO_LARGE);
            } else {
                enqueue(task, name.unfiltered());
            }
            return task.done;
        } catch (RuntimeException | Error e) {
            if (membership != null) {
                membership.release();
            }
            return CompletableFuture.failedFuture(e);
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
                meter.bytesPerSecond() * threadCount,
                meter.flopsPerSecond() * threadCount);
    }

    /** The most passes that any one attempt has joined. */
    public double mostPassesOfAJob() {
        return jobPasses.most();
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
        return new RowCursor(request, base, roots, firstRow, rows, meter, disks);
    }

    /**
     * Takes room outside the heap for some cursors, if there is any now.
     *
     * @return what gives it back
     * @throws Declined if there will never be so much
     */
    public Optional<Runnable> roomForCursors(long bytes) {
        if (bytes > buffers.mostForCursors()) {
            throw Declined.because(Refusal.TOO_LARGE);
        }
        lock.lock();
        try {
            changed.signalAll();
            return buffers.tryTakeForCursors(bytes) ? Optional.of(() -> cursorsClosed(bytes)) : Optional.empty();
        } finally {
            lock.unlock();
        }
    }

    private void cursorsClosed(long bytes) {
        lock.lock();
        try {
            buffers.giveBackFromCursors(bytes);
            changed.signalAll();
        } finally {
            lock.unlock();
        }
    }

    private void enqueue(ScanTask task, CohortName rows) {
        // Where the disk sets the pace, arithmetic counts for less, and more jobs share a level and its reading.
        long cost = (long) (task.flopsPerRow / meter.slownessOfReading());
        // A level of their own would read and compute all the curves again for every few light consumers.
        ServiceLevel earliest = task.footprint.hasWideCurves() ? ServiceLevel.WIDE : ServiceLevel.BRIEF;
        lock.lock();
        try {
            if (closed) {
                throw new CancellationException();
            }
            admit(new ScheduledPass(task, policy.enter(task.request.chargedTo(), rows, cost, earliest)));
            changed.signalAll();
        } finally {
            lock.unlock();
        }
    }

    private void admit(ScheduledPass pass) {
        try {
            admission.enqueue(pass);
        } catch (Declined full) {
            policy.leave(pass.place());
            throw full;
        }
    }

    private void work(int thread) {
        try (BlockWorker worker = new BlockWorker(meter, disks)) {
            while (doNext(worker, thread)) {}
        }
    }

    /** A method of its own, so that a thread that waits does not hold its last consumers, whose memory is given back. */
    private boolean doNext(BlockWorker worker, int thread) {
        Optional<Runnable> work = take(worker, thread);
        work.ifPresent(Runnable::run);
        return work.isPresent();
    }

    /**
     * Waits for a pass to take through the gate, or else for a block to scan. Empty once the scan is closed and has no
     * consumers.
     */
    private Optional<Runnable> take(BlockWorker worker, int thread) {
        lock.lock();
        try {
            standIns.ended(thread);
            while (!closed || admission.consumers() > 0) {
                Optional<Runnable> work = takeOrWait(worker, thread);
                if (work.isPresent()) {
                    standIns.began(thread);
                    return work;
                }
            }
            changed.signalAll();
            closing.signalAll();
            return Optional.empty();
        } finally {
            lock.unlock();
        }
    }

    private Optional<Runnable> takeOrWait(BlockWorker worker, int thread) {
        long pause = Long.MAX_VALUE;
        if (!standIns.mayWork(thread)) {
            rest(worker, thread, pause);
            return Optional.empty();
        } else if (!ended.isEmpty()) {
            ScheduledPass pass = ended.remove();
            return Optional.of(() -> pass.task().finish(() -> leave(pass)));
        }
        admission.admit(this::join);
        Map<Lane, CircularScan> ready = new LinkedHashMap<>();
        for (CircularScan circularScan : circularScans) {
            long pauseLeft = pauses && !circularScan.isCostly() ? policy.pause(circularScan.lane(), thread) : 0;
            if (pauseLeft > 0) {
                pause = Math.min(pause, pauseLeft);
            } else if (mayScan(thread, circularScan)) {
                ready.putIfAbsent(circularScan.lane(), circularScan);
            }
        }
        CircularScan next = ready.isEmpty() ? null : ready.get(policy.next(ready.keySet()));
        if (next == null) {
            rest(worker, thread, pause);
        } else if (makeRoom(worker, thread, next)) {
            Turn turn = nextTurn(next, thread);
            return Optional.of(() -> scan(worker, thread, turn));
        } else {
            awaitRoom(worker, thread, pause);
        }
        return Optional.empty();
    }

    private boolean mayScan(int thread, CircularScan circularScan) {
        return circularScan.hasFreeSlots()
                && (!circularScan.isCostly()
                        || (standIns.hasStandIn(thread)
                                && buffers.hasRoomForLongBlock(
                                        circularScan.footprint().bytes())));
    }

    private boolean makeRoom(BlockWorker worker, int thread, CircularScan circularScan) {
        BufferNeeds footprint = circularScan.footprint();
        long before = buffers.heldBy(thread);
        boolean sparing = circularScan.isCostly() || standIns.isStandIn(thread);
        long bytes = Math.max(sparing ? 1 : ReadBuffers.SHARE, footprint.bytes());
        if (!buffers.tryHold(thread, bytes)) {
            return false;
        }
        buffers.holdsForLong(thread, circularScan.isCostly());
        worker.fit(footprint, bytes);
        if (bytes < before) {
            changed.signalAll();
        }
        return true;
    }

    /** It holds nothing meanwhile, and has the threads that rest give up what they hold, so that one of them can go ahead. */
    private void awaitRoom(BlockWorker worker, int thread, long nanos) {
        worker.forgetConsumers();
        freeBuffers(worker, thread);
        if (wantingRoom++ == 0) {
            changed.signalAll();
        }
        await(thread, nanos);
        wantingRoom--;
    }

    private void rest(BlockWorker worker, int thread, long nanos) {
        boolean idle = nanos == Long.MAX_VALUE;
        if (idle) {
            worker.forgetConsumers();
        }
        if (wantingRoom > 0
                || standIns.isStandIn(thread)
                || buffers.used() > buffers.limit()
                || (idle && buffers.heldBy(thread) > ReadBuffers.SHARE)) {
            freeBuffers(worker, thread);
        }
        await(thread, nanos);
    }

    private void freeBuffers(BlockWorker worker, int thread) {
        if (buffers.heldBy(thread) > 0) {
            worker.close();
            buffers.release(thread);
            changed.signalAll();
        }
    }

    private void leave(ScheduledPass pass) {
        lock.lock();
        try {
            admission.leave(pass);
            changed.signal();
        } finally {
            lock.unlock();
        }
    }

    @SuppressWarnings("WaitNotInLoop") // The caller has the loop.
    private void await(int thread, long nanos) {
        try {
            if (standIns.isStandIn(thread)) {
                closing.awaitNanos(Math.min(nanos, standIns.nanosToSleep(thread)));
            } else {
                changed.awaitNanos(nanos);
            }
        } catch (InterruptedException ignored) {
            // Only closing the scan ends its threads.
        }
    }

    /** It joins the most passes that it can, so a reader that was added while a block took long ends with its first few. */
    private void join(ScheduledPass pass) {
        circularScans.stream()
                .filter(circularScan -> circularScan.accepts(pass, buffers.limit()) && !isOverdue(circularScan))
                .max(Comparator.comparingInt(CircularScan::size))
                .orElseGet(() -> {
                    circularScans.add(new CircularScan(pass.place().lane()));
                    return circularScans.getLast();
                })
                .add(pass);
    }

    private boolean isOverdue(CircularScan circularScan) {
        return IntStream.range(0, scanning.length)
                .anyMatch(thread -> scanning[thread] == circularScan && standIns.isOverdue(thread));
    }

    /** A lane whose consumers are costly, or do not fit one thread's buffers, has several circular scans, which take turns. */
    private Turn nextTurn(CircularScan circularScan, int thread) {
        scanning[thread] = circularScan;
        Turn turn = circularScan.nextTurn(thread);
        circularScans.remove(circularScan);
        if (!circularScan.isEmpty()) {
            circularScans.add(circularScan);
        }
        if (!circularScans.isEmpty()) {
            changed.signal();
        }
        return turn;
    }

    private void scan(BlockWorker worker, int thread, Turn turn) {
        long cost = turn.cost();
        long start = clock.getAsLong();
        long reading = worker.sweep(turn.block(), turn.slots());
        long nanos = clock.getAsLong() - start;
        jobPasses.add(turn);
        lock.lock();
        try {
            scanning[thread] = null;
            buffers.holdsForLong(thread, false);
            policy.scanned(turn.lane(), thread, cost, nanos, reading);
            for (int i = 0; i < turn.passes().size(); i++) {
                ScheduledPass pass = turn.passes().get(i);
                if (pass.task().release(turn.slots().get(i))) {
                    policy.leave(pass.place());
                    ended.add(pass);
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
