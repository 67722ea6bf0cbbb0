package org.larkspur.site.scan;

import java.time.Duration;

/**
 * Keeps a batch's first consumers from admission until the rest have come. They arrive over some tens of milliseconds, in
 * which the first would read a good part of the table by themselves, to end no sooner than the last: a batch leaves
 * together ({@code journal/0136}). Times are passed in, in nanoseconds. It is guarded by the scan's lock.
 */
final class BatchBarrier {
    /** A step may be refused, or need no pass, and the coordinator's count is only a hint. */
    static final long LONGEST_NANOS = Duration.ofMillis(60).toNanos();

    private long missing;
    private long began;

    /** Those who wait already are not held any longer for another batch. */
    void expect(int consumers, long now) {
        if (nanosLeft(now) == 0) {
            missing = 0;
            began = now;
        }
        missing += Math.max(0, consumers);
    }

    void arrive() {
        missing = Math.max(0, missing - 1);
    }

    /** Zero if consumers may board. */
    long nanosLeft(long now) {
        return missing == 0 ? 0 : Math.max(0, LONGEST_NANOS - (now - began));
    }
}
