package org.larkspur.site.store;

import java.time.Duration;

/**
 * Holds work that is asked for without end to a fifth of the time. Work that comes now and then never waits. Times are
 * passed in, in nanoseconds.
 */
final class DutyCycle {
    private static final int TIME_PER_WORK = 5;
    private static final long CREDIT = Duration.ofSeconds(1).toNanos();

    /** So that work during which the process was paused is not paid off for minutes. */
    private static final long LONGEST_REST = Duration.ofSeconds(1).toNanos();

    private long paidUntil;

    DutyCycle(long now) {
        paidUntil = now;
    }

    long restBefore(long now) {
        return Math.max(0, paidUntil - now - CREDIT);
    }

    void worked(long from, long until) {
        long owed = Math.max(0, paidUntil - from) + (TIME_PER_WORK - 1) * (until - from);
        paidUntil = until + Math.min(owed, CREDIT + LONGEST_REST);
    }
}
