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
import org.larkspur.gate.Declined;
import org.larkspur.protocol.FatalErrors;

/**
 * Sends waiting consumers to the workers in batches, each of which is one Spark job. The gap before a batch grows with the number under
 * way. So a batch leaves at once and nearly together, and however long a pass takes, a latecomer waits a small part of it.
 */
final class BatchDispatcher implements AutoCloseable {
    /** Of one batch, unless a single consumer takes more. With room for several, the workers scan one while another is added up. */
    static final long BATCH_BYTES = 8L << 20;

    private static final int MOST_WAITING = 1 << 14;
    private static final int MOST_UNDER_WAY = 30;
    private static final double GAP_GROWTH = 1.6;

    // Both in first gaps.
    private static final int LULL = 4;
    private static final int LONGEST_GATHERING = 20;

    private final int mostConsumers;
    private final long firstGapNanos;
    private final long mostBytes;
    private final Consumer<List<WaitingConsumer<?>>> runBatch;
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition changed = lock.newCondition();
    private final Deque<WaitingConsumer<?>> waiting = new ArrayDeque<>();
    private long waitingSince;
    private long lastArrival;
    private int underWay;
    private int consumersUnderWay;
    private long bytesUnderWay;
    private boolean closed;

    /**
     * @param mostBytes of one accumulator of every consumer under way, which is about what each shard sends back
     * @param runBatch takes a batch to its end, on a thread of its own
     */
    BatchDispatcher(int mostConsumers, Duration firstGap, long mostBytes, Consumer<List<WaitingConsumer<?>>> runBatch) {
        this.mostConsumers = mostConsumers;
        this.firstGapNanos = firstGap.toNanos();
        this.mostBytes = mostBytes;
        this.runBatch = runBatch;
        FatalErrors.essential("batch-dispatcher").start(this::dispatch);
    }

    /** @throws Declined if the queue is full */
    void add(WaitingConsumer<?> waitingConsumer) {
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
            waiting.add(waitingConsumer);
            lastArrival = System.nanoTime();
        } finally {
            lock.unlock();
        }
    }

    /** Those under way and those waiting. */
    int consumers() {
        lock.lock();
        try {
            return consumersUnderWay + waiting.size();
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
                    sendBatch();
                }
            }
        } catch (InterruptedException e) {
            throw new AssertionError("nothing knows this thread", e);
        } finally {
            lock.unlock();
        }
    }

    /** While the workers have work, nothing is lost by waiting for a lull, so that consumers that come together stay in one batch. */
    private long due() {
        long afterGap = waitingSince + (long) (firstGapNanos * Math.pow(GAP_GROWTH, underWay));
        long afterLull = Math.min(lastArrival + LULL * firstGapNanos, waitingSince + LONGEST_GATHERING * firstGapNanos);
        return underWay == 0 ? afterGap : Math.max(afterGap, afterLull);
    }

    private boolean fits(WaitingConsumer<?> waitingConsumer) {
        return consumersUnderWay == 0 || bytesUnderWay + waitingConsumer.bytes() <= mostBytes;
    }

    private void sendBatch() {
        List<WaitingConsumer<?>> batch = new ArrayList<>();
        long before = bytesUnderWay;
        do {
            batch.add(waiting.remove());
            bytesUnderWay += batch.getLast().bytes();
            consumersUnderWay++;
        } while (!waiting.isEmpty()
                && batch.size() < mostConsumers
                && fits(waiting.peek())
                && bytesUnderWay - before + waiting.peek().bytes() <= BATCH_BYTES);
        underWay++;
        long bytes = bytesUnderWay - before;
        Thread.ofVirtual().name("batch").start(() -> {
            try {
                runBatch.accept(batch);
            } finally {
                batchEnded(batch.size(), bytes);
            }
        });
    }

    private void batchEnded(int consumers, long bytes) {
        lock.lock();
        try {
            underWay--;
            consumersUnderWay -= consumers;
            bytesUnderWay -= bytes;
            changed.signal();
        } finally {
            lock.unlock();
        }
    }

    @Override
    public void close() {
        List<WaitingConsumer<?>> stranded;
        lock.lock();
        try {
            closed = true;
            stranded = List.copyOf(waiting);
            waiting.clear();
            changed.signal();
        } finally {
            lock.unlock();
        }
        stranded.forEach(waitingConsumer -> waitingConsumer.done().completeExceptionally(new CancellationException()));
    }
}
