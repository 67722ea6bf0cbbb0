package org.larkspur.site.scan;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Declined;
import org.larkspur.protocol.FatalErrors;
import org.larkspur.site.memory.CohortName;
import org.larkspur.site.memory.RowMemory;
import org.larkspur.site.scan.CircularScan.Turn;
import org.larkspur.site.store.DiskWatch;

/**
 * The threads that read a site's blocks. A thread takes the next block of a {@link CircularScan} together with all its
 * consumers, so a consumer joins at any block and has seen them all one pass later. Where there are several circular
 * scans, the one that has had the least time goes next.
 */
public final class SharedScan implements Scan {
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition changed = lock.newCondition();
    private final ScanAdmission admission;
    private final ReadBuffers buffers;
    private final List<CircularScan> circularScans = new ArrayList<>();
    private final Deque<ScanTask> ended = new ArrayDeque<>();
    private final AbsentJobs absentJobs = new AbsentJobs();
    private final ScanMeter meter = new ScanMeter();
    private final DiskWatch disks;
    private final CohortCache cohorts;
    private final List<CoreBackoff> backoffs;
    private final List<Thread> threads;
    private boolean closed;
    /** The threads that have a block to scan, and no room to hold it. */
    private int wantingRoom;

    /** The time that the circular scan that went last had had. A new one starts from here. */
    private long virtualTime;

    /** @param memory pays for the consumers and the cohorts' bitmaps */
    public SharedScan(int threadCount, RowMemory memory) {
        admission = new ScanAdmission(memory.work());
        disks = memory.diskWatch();
        buffers = new ReadBuffers(threadCount);
        cohorts = new CohortCache(memory.budget());
        backoffs = Stream.generate(CoreBackoff::new).limit(threadCount).toList();
        threads = IntStream.range(0, threadCount)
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
            long readFlops = (long) (meter.flopsPerCellRead() * request.widestRow(cohort));
            ScanTask task = new ScanTask(request, name, membership, consumer, threads.size(), readFlops);
            boolean pointless = membership
                    .known()
                    .filter(pass -> (pass.rows() == 0 && !task.hasLargeEvidence())
                            || pass.refusal().isPresent())
                    .isPresent();
            if (pointless || task.blocks() == 0) {
                task.finish();
            } else if (task.footprint.bytes() > buffers.limit()) {
                throw Declined.because(Refusal.TOO_LARGE);
            } else {
                enqueue(task);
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

    private void enqueue(ScanTask task) {
        lock.lock();
        try {
            if (closed) {
                throw new CancellationException();
            }
            admission.enqueue(task);
            changed.signalAll();
        } finally {
            lock.unlock();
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
            while (ended.isEmpty()) {
                admission.admit(this::join);
                long now = System.nanoTime();
                long pause = Long.MAX_VALUE;
                CircularScan next = null;
                boolean tinyJobIsAway = absentJobs.anyIsTiny(now);
                for (CircularScan circularScan : circularScans) {
                    int absent = absentFrom(circularScan, now);
                    long pauseLeft = Math.max(
                            circularScan.pauseLeft(thread, absent, now),
                            backoffs.get(thread).restLeft(circularScan.name().service(), tinyJobIsAway, now));
                    if (pauseLeft > 0) {
                        pause = Math.min(pause, Math.min(pauseLeft, CircularScan.LONGEST_PAUSE));
                    } else if (circularScan.hasFreeSlots() && (next == null || circularScan.served() < next.served())) {
                        next = circularScan;
                    }
                }
                if (next != null && makeRoom(worker, thread, next.footprint())) {
                    Turn turn = nextTurn(next, thread, now);
                    return Optional.of(() -> scan(worker, thread, turn));
                } else if (closed && admission.consumers() == 0) {
                    changed.signalAll();
                    return Optional.empty();
                } else if (next != null) {
                    awaitRoom(worker, thread, pause);
                } else {
                    rest(worker, thread, pause);
                }
            }
            ScanTask task = ended.remove();
            return Optional.of(() -> task.finish(() -> leave(task)));
        } finally {
            lock.unlock();
        }
    }

    private boolean makeRoom(BlockWorker worker, int thread, BufferNeeds footprint) {
        long before = buffers.heldBy(thread);
        long bytes = Math.max(ReadBuffers.SHARE, footprint.bytes());
        if (!buffers.tryHold(thread, bytes)) {
            return false;
        }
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
        await(nanos);
        wantingRoom--;
    }

    private void rest(BlockWorker worker, int thread, long nanos) {
        boolean idle = nanos == Long.MAX_VALUE;
        if (idle) {
            worker.forgetConsumers();
        }
        if (wantingRoom > 0
                || buffers.used() > buffers.limit()
                || (idle && buffers.heldBy(thread) > ReadBuffers.SHARE)) {
            freeBuffers(worker, thread);
        }
        await(nanos);
    }

    private void freeBuffers(BlockWorker worker, int thread) {
        if (buffers.heldBy(thread) > 0) {
            worker.close();
            buffers.release(thread);
            changed.signalAll();
        }
    }

    private void leave(ScanTask task) {
        lock.lock();
        try {
            admission.leave(task);
            changed.signal();
        } finally {
            lock.unlock();
        }
    }

    @SuppressWarnings("WaitNotInLoop") // The caller has the loop.
    private void await(long nanos) {
        try {
            changed.awaitNanos(nanos);
        } catch (InterruptedException ignored) {
            // Only closing the scan ends its threads.
        }
    }

    private void join(ScanTask task) {
        for (CircularScan circularScan : circularScans) {
            if (circularScan.accepts(task, buffers.limit())) {
                circularScan.add(task);
                return;
            }
        }
        circularScans.add(new CircularScan(task.circularScan, threads.size(), virtualTime));
        circularScans.getLast().add(task);
    }

    private Turn nextTurn(CircularScan circularScan, int thread, long now) {
        if (closed) {
            circularScan.cancel();
        }
        virtualTime = circularScan.catchUp(virtualTime);
        Turn turn = circularScan.nextTurn(thread, absentFrom(circularScan, now), now);
        if (circularScan.isEmpty()) {
            circularScans.remove(circularScan);
        }
        if (!circularScans.isEmpty()) {
            changed.signal();
        }
        return turn;
    }

    private int absentFrom(CircularScan circularScan, long now) {
        return absentJobs.count(
                circularScan.name().service(), circularScan.name().urgent(), now);
    }

    private void scan(BlockWorker worker, int thread, Turn turn) {
        long start = System.nanoTime();
        long ranBefore = CoreBackoff.timeOnCore();
        long bytes = worker.sweep(turn.block(), turn.slots());
        long now = System.nanoTime();
        long waited = now - start - (CoreBackoff.timeOnCore() - ranBefore) - worker.lastCopyNanos();
        ServiceClass service = turn.circularScan().name().service();
        // The usual rate, since this block may have been slow for a reason that has passed.
        long read = Math.min(now - start, (long) (1e9 * bytes / meter.bytesPerSecond()));
        lock.lock();
        try {
            turn.circularScan().weighAgainst(circularScans);
            turn.circularScan().charge(turn, thread, start, now, read);
            backoffs.get(thread).blockEnded(service, waited, now);
            for (ScanTask.Slot slot : turn.slots()) {
                ScanTask task = slot.task();
                if (task.release(slot)) {
                    if (service == ServiceClass.TINY) {
                        absentJobs.tinyPassEnded(task.request.kept(), now);
                    } else {
                        absentJobs.passEnded(task.request.kept(), task.circularScan.urgent(), now);
                    }
                    ended.add(task);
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
