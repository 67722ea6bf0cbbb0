package org.larkspur.coordinator.driver;

import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.larkspur.accuracy.ReplySource;
import org.larkspur.language.value.MemoryAccount;
import org.larkspur.planner.budget.PlanningBudget;

/**
 * Lets only as many jobs do long stretches of arithmetic at once as there are cores. If hundreds shared them evenly, all would
 * hold their working memory, and all would reach the sites late ({@code journal/1613}).
 *
 * <p>A short stretch between two round trips never waits. Of the others, the job that has computed least goes first. A job that
 * keeps a core for long goes on without counting, so none can hold the others up.
 */
final class CentralCores {
    private final int cores;
    private final long shortStretch;
    private final long longestHold;
    private final Lock lock = new ReentrantLock();
    private final Queue<Share> waiting = new PriorityQueue<>(Comparator.comparingLong(share -> share.place));

    /** With the time at which each stops counting, the earliest first. */
    private final SequencedMap<Share, Long> holders = new LinkedHashMap<>();

    CentralCores() {
        this(Runtime.getRuntime().availableProcessors(), Duration.ofMillis(50), Duration.ofSeconds(2));
    }

    CentralCores(int cores, Duration shortStretch, Duration longestHold) {
        this.cores = cores;
        this.shortStretch = shortStretch.toNanos();
        this.longestHold = longestHold.toNanos();
    }

    /** For the job that runs on this thread. */
    Share shareOf(MemoryAccount memory) {
        return new Share(memory);
    }

    private void wakeFirst() {
        if (!waiting.isEmpty()) {
            waiting.peek().wake.signal();
        }
    }

    /** It stands in for the job's memory account. A job that computes keeps asking for memory, and is ready to wait there. */
    final class Share implements MemoryAccount, AutoCloseable {
        private final Thread thread = Thread.currentThread();
        private final Condition wake = lock.newCondition();
        private final MemoryAccount memory;
        private long since = System.nanoTime();

        /** On a busy machine a short stretch can take long, and must not then queue behind the long ones. */
        private long cpuAtStretch = PlanningBudget.cpuNanos();

        private long computed;
        private long place;

        /** Whether it has no core to ask for: it has had one in this stretch, or is waiting for the sites. */
        private boolean admitted;

        private Share(MemoryAccount memory) {
            this.memory = memory;
        }

        @Override
        public void hold(Object part, long cells) throws InterruptedException {
            if (cells > 0
                    && Thread.currentThread() == thread
                    && !admitted
                    && System.nanoTime() - since >= shortStretch
                    && PlanningBudget.cpuNanos() - cpuAtStretch >= shortStretch) {
                awaitCore();
            }
            memory.hold(part, cells);
        }

        @Override
        public void share(Map<?, Long> cellsByKey) throws InterruptedException {
            memory.share(cellsByKey);
        }

        @Override
        public void giveWayIfAsked() {
            memory.giveWayIfAsked();
        }

        /** The sites, for whose replies the job gives up its core. */
        ReplySource whileAsking(ReplySource sites) {
            return round -> {
                if (round.requests().isEmpty()) {
                    return sites.answer(round);
                }
                close();
                admitted = true;
                try {
                    return sites.answer(round);
                } finally {
                    admitted = false;
                    cpuAtStretch = PlanningBudget.cpuNanos();
                    since = System.nanoTime();
                }
            };
        }

        private void awaitCore() throws InterruptedException {
            lock.lock();
            try {
                // As if it had come so much later. Newcomers can then pass it only for a while.
                place = System.nanoTime() + Math.min(computed, longestHold);
                waiting.add(this);
                for (long wait = nanosToWait(); wait > 0; wait = nanosToWait()) {
                    wake.awaitNanos(wait);
                }
                if (holders.size() == cores) {
                    holders.pollFirstEntry();
                }
                admitted = true;
                since = System.nanoTime();
                holders.put(this, since + longestHold);
            } finally {
                waiting.remove(this);
                wakeFirst();
                lock.unlock();
            }
        }

        private long nanosToWait() {
            if (waiting.peek() != this) {
                return Long.MAX_VALUE;
            }
            return holders.size() < cores ? 0 : holders.firstEntry().getValue() - System.nanoTime();
        }

        /** Gives up its core, if it has one. */
        @Override
        public void close() {
            if (admitted) {
                computed += System.nanoTime() - since;
                lock.lock();
                try {
                    holders.remove(this);
                    wakeFirst();
                } finally {
                    lock.unlock();
                }
            }
        }
    }
}
