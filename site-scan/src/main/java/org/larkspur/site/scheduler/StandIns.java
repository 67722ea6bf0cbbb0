package org.larkspur.site.scheduler;

import java.time.Duration;

/**
 * Says when a scan's spare threads may work. A block cannot be put aside half done, and one of very costly rows takes a minute.
 * So a thread that has been at one piece of work for a second gets a stand-in, and the operating system divides the processor
 * between the two. The stand-in has one too, which takes no costly pass. It is guarded by the scan's lock.
 */
final class StandIns {
    private static final long OVERDUE = Duration.ofSeconds(1).toNanos();

    private static final int RANKS = 3;
    private static final long LOOKS_EVERY = Duration.ofMillis(20).toNanos();

    private final int regular;
    private final boolean[] busy;
    private final long[] since;

    /** @param regular the threads numbered below this always work, and thread {@code i + regular} stands in for thread {@code i} */
    StandIns(int regular) {
        this.regular = regular;
        busy = new boolean[RANKS * regular];
        since = new long[RANKS * regular];
    }

    /** With the regular ones. */
    int threads() {
        return busy.length;
    }

    boolean isStandIn(int thread) {
        return thread >= regular;
    }

    boolean hasStandIn(int thread) {
        return thread + regular < threads();
    }

    void began(int thread) {
        busy[thread] = true;
        since[thread] = System.nanoTime();
    }

    void ended(int thread) {
        busy[thread] = false;
    }

    boolean isOverdue(int thread) {
        return untilOverdue(thread) <= 0;
    }

    boolean mayWork(int thread) {
        return untilNeeded(thread) == 0;
    }

    /** How long an idle stand-in sleeps. Nobody wakes it, so that a signal for work never goes to a thread that may not take it. */
    long nanosToSleep(int thread) {
        return Math.max(LOOKS_EVERY, untilNeeded(thread));
    }

    private long untilNeeded(int thread) {
        long nanos = 0;
        for (int ahead = thread - regular; ahead >= 0; ahead -= regular) {
            nanos = Math.max(nanos, untilOverdue(ahead));
        }
        return nanos;
    }

    private long untilOverdue(int thread) {
        return busy[thread] ? OVERDUE - (System.nanoTime() - since[thread]) : OVERDUE;
    }
}
