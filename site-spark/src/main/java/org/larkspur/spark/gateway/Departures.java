package org.larkspur.spark.gateway;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.site.scan.Declined;

/**
 * Sends waiting riders off in batches, each of which is one Spark job. The gap before a batch grows with the number under
 * way. So a convoy leaves at once and nearly together, and however long a lap takes, a latecomer waits a small part of it.
 */
final class Departures implements AutoCloseable {
    private static final int MOST_WAITING = 1 << 14;
    private static final int MOST_UNDER_WAY = 30;
    private static final double GAP_GROWTH = 1.6;

    // Both in first gaps.
    private static final int LULL = 4;
    private static final int LONGEST_GATHERING = 20;

    private final int mostRiders;
    private final long firstGapNanos;
    private final long mostBytes;
    private final Consumer<List<Passenger<?>>> journey;
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition changed = lock.newCondition();
    private final Deque<Passenger<?>> waiting = new ArrayDeque<>();
    private long waitingSince;
    private long lastArrival;
    private int underWay;
    private int ridersUnderWay;
    private long bytesUnderWay;
    private boolean closed;

    /**
     * @param mostBytes of one lane of every rider under way, which is about what each shard sends back
     * @param journey takes a batch to its end, on a thread of its own
     */
    Departures(int mostRiders, Duration firstGap, long mostBytes, Consumer<List<Passenger<?>>> journey) {
        this.mostRiders = mostRiders;
        this.firstGapNanos = firstGap.toNanos();
        this.mostBytes = mostBytes;
        this.journey = journey;
        Thread.ofPlatform().daemon().name("departures").start(this::dispatch);
    }

    /** @throws Declined if the queue is full */
    void add(Passenger<?> passenger) {
        lock.lock();
        try {
            if (closed) {
                throw new CancellationException();
            } else if (waiting.size() >= MOST_WAITING) {
                throw Declined.because(Refusal.TOO_LARGE);
            } else if (waiting.isEmpty()) {
                waitingSince = System.nanoTime();
                changed.signal();
            }
            waiting.add(passenger);
            lastArrival = System.nanoTime();
        } finally {
            lock.unlock();
        }
    }

    /** Those under way and those waiting. */
    int riders() {
        lock.lock();
        try {
            return ridersUnderWay + waiting.size();
        } finally {
            lock.unlock();
        }
    }

    private void dispatch() {
        lock.lock();
        try {
            while (!closed) {
                long gapLeft = due() - System.nanoTime();
                if (waiting.isEmpty() || underWay >= MOST_UNDER_WAY || !fits(waiting.peek())) {
                    changed.await();
                } else if (gapLeft > 0) {
                    changed.await(gapLeft, TimeUnit.NANOSECONDS);
                } else {
                    depart();
                }
            }
        } catch (InterruptedException e) {
            throw new AssertionError("nothing knows this thread", e);
        } finally {
            lock.unlock();
        }
    }

    /** While the workers have work, nothing is lost by waiting for a lull, so that a convoy stays in one batch. */
    private long due() {
        long afterGap = waitingSince + (long) (firstGapNanos * Math.pow(GAP_GROWTH, underWay));
        long afterLull = Math.min(lastArrival + LULL * firstGapNanos, waitingSince + LONGEST_GATHERING * firstGapNanos);
        return underWay == 0 ? afterGap : Math.max(afterGap, afterLull);
    }

    private boolean fits(Passenger<?> passenger) {
        return ridersUnderWay == 0 || bytesUnderWay + passenger.rider().bytesPerLane() <= mostBytes;
    }

    private void depart() {
        List<Passenger<?>> batch = new ArrayList<>();
        long before = bytesUnderWay;
        while (!waiting.isEmpty() && batch.size() < mostRiders && fits(waiting.peek())) {
            batch.add(waiting.remove());
            bytesUnderWay += batch.getLast().rider().bytesPerLane();
            ridersUnderWay++;
        }
        underWay++;
        long bytes = bytesUnderWay - before;
        Thread.ofVirtual().name("batch").start(() -> {
            try {
                journey.accept(batch);
            } finally {
                arrived(batch.size(), bytes);
            }
        });
    }

    private void arrived(int riders, long bytes) {
        lock.lock();
        try {
            underWay--;
            ridersUnderWay -= riders;
            bytesUnderWay -= bytes;
            changed.signal();
        } finally {
            lock.unlock();
        }
    }

    @Override
    public void close() {
        List<Passenger<?>> stranded;
        lock.lock();
        try {
            closed = true;
            stranded = List.copyOf(waiting);
            waiting.clear();
            changed.signal();
        } finally {
            lock.unlock();
        }
        stranded.forEach(passenger -> passenger.done().completeExceptionally(new CancellationException()));
    }
}
