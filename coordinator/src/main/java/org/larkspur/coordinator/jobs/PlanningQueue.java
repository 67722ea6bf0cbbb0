package org.larkspur.coordinator.jobs;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CountDownLatch;
import java.util.function.LongSupplier;
import org.larkspur.algebra.Lru;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.id.AnalystId;

/**
 * Decides which script is planned next: the cheap ones first. A script stands in the queue as if it had come later, by a
 * multiple of its cost, so newcomers can pass it only for a while. One analyst can take half the threads at most.
 */
final class PlanningQueue {
    static final int MOST_WAITING = 4000;

    /** So that a cheap script passes a whole burst, which may be this many scripts for each thread. */
    private static final int DELAY_FOR_ITS_COST = 250;

    private static final long LONGEST_DELAY = Duration.ofMinutes(2).toNanos();

    /** The guess for a script that has not been planned before. */
    private static final long NANOS_FOR_A_CHARACTER = 100_000;

    /** A script that costs less may take one more thread, in case all the others plan for a minute. */
    private static final long CHEAP = Duration.ofMillis(20).toNanos();

    private static final long COLD_START = Duration.ofMillis(500).toNanos();
    private static final int SCRIPTS_REMEMBERED = 10_000;

    private final int threads;
    private final LongSupplier nanos;
    private final Lru<String, Long> costs = new Lru<>(SCRIPTS_REMEMBERED);
    private final Map<AnalystId, Integer> planning = new HashMap<>();
    private final SortedSet<Turn> waiting =
            new TreeSet<>(Comparator.<Turn>comparingLong(turn -> turn.place).thenComparingLong(turn -> turn.number));
    private long arrivals;
    private int busy;

    PlanningQueue(int threads, LongSupplier nanos) {
        this.threads = threads;
        this.nanos = nanos;
    }

    /** One script's place in the queue, and then its thread. */
    final class Turn implements AutoCloseable {
        private final CountDownLatch begun = new CountDownLatch(1);
        private final long number = arrivals++;
        private final AnalystId analyst;
        private final String digest;
        private final long cost;
        private final long place;

        private Turn(AnalystId analyst, String digest, long cost) {
            this.analyst = analyst;
            this.digest = digest;
            this.cost = cost;
            place = nanos.getAsLong() + Math.min(DELAY_FOR_ITS_COST * cost, LONGEST_DELAY);
        }

        boolean hasBegun() {
            return begun.getCount() == 0;
        }

        void await() throws InterruptedException {
            begun.await();
        }

        /** What may have gone on loading and compiling code at most doubles the estimate, or a mean would wait behind a whole burst. */
        void took(long cpuNanos) {
            synchronized (PlanningQueue.this) {
                costs.keep(digest, Math.max(cpuNanos - COLD_START, Math.min(cpuNanos, 2 * cost + 1)));
            }
        }

        @Override
        public void close() {
            synchronized (PlanningQueue.this) {
                if (!waiting.remove(this)) {
                    planning.compute(analyst, (_, own) -> own == 1 ? null : own - 1);
                    busy--;
                    beginWhatFits();
                }
            }
        }
    }

    /** @throws Overloaded if the queue is full */
    Turn join(AnalystId analyst, String script) {
        String digest = Sha256.hex(script);
        synchronized (this) {
            if (busy + waiting.size() >= MOST_WAITING) {
                throw new Overloaded("too many scripts are waiting to be checked");
            }
            Turn turn = new Turn(analyst, digest, costs.find(digest).orElse(NANOS_FOR_A_CHARACTER * script.length()));
            waiting.add(turn);
            beginWhatFits();
            return turn;
        }
    }

    /** Whether more scripts wait than its threads, all busy, can take at their next turn. */
    synchronized boolean hasBacklog() {
        return busy >= threads && waiting.size() > threads;
    }

    private void beginWhatFits() {
        for (Iterator<Turn> inOrder = waiting.iterator(); busy <= threads && inOrder.hasNext(); ) {
            Turn turn = inOrder.next();
            if ((busy < threads || turn.cost < CHEAP) && planning.getOrDefault(turn.analyst, 0) < threads / 2) {
                inOrder.remove();
                planning.merge(turn.analyst, 1, Integer::sum);
                busy++;
                turn.begun.countDown();
            }
        }
    }
}
