package org.larkspur.protocol.link;

import java.time.Duration;

/**
 * Time that stands still while this process does. Silences and leases are measured on it, so that a node which was
 * paused does not blame its peers for what it slept through.
 */
public final class AwakeClock {
    /** How often {@link #tick} must be called. */
    public static final Duration TICK = Duration.ofMillis(250);

    /** A longer gap between ticks is a pause, and not merely a busy machine. */
    private static final long LONGEST_GAP = Duration.ofSeconds(3).toNanos();

    private record Reading(long nanos, long awake) {}

    private final Scheduler scheduler;
    private volatile Reading lastTick;

    public AwakeClock(Scheduler scheduler) {
        this.scheduler = scheduler;
        this.lastTick = new Reading(scheduler.nanos(), 0);
    }

    public void tick() {
        lastTick = read();
    }

    /** Nanoseconds awake since this clock was made. */
    public long nanos() {
        return read().awake;
    }

    public boolean hasPassed(Duration span, long sinceNanos) {
        return nanos() - sinceNanos >= span.toNanos();
    }

    private Reading read() {
        Reading last = lastTick;
        long nanos = scheduler.nanos();
        return new Reading(nanos, last.awake + Math.min(nanos - last.nanos, LONGEST_GAP));
    }
}
