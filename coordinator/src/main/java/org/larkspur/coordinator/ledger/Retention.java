package org.larkspur.coordinator.ledger;

import java.time.Duration;

/**
 * How much the ledger keeps. An ended job is forgotten when it is older than {@code age}, and never to make room: an
 * analyst whose share is full can submit no more. A job that has not ended is never forgotten.
 *
 * @param age on the ledger's own clock, which {@link Command.Age} moves
 * @param jobs that the analysts share
 * @param bytes of the documents of ended jobs, that the analysts share
 * @param logEntries that the log keeps although the database holds them, in case a follower lacks them
 */
public record Retention(Duration age, int jobs, long bytes, int logEntries) {
    public static final Retention STANDARD = new Retention(Duration.ofDays(30), 10_000_000, 64L << 30, 4096);

    /** How often a leader moves the ledger's clock, and by how much. */
    static final Duration TICK = Duration.ofMinutes(1);

    /** For which a job that failed for want of a site can be resumed. It may fail just before a tick. */
    static final Duration OF_REPLIES = Duration.ofDays(1).plus(TICK);

    static final Duration FOR_EVER = Duration.ofDays(365_000);

    /** In whole ticks. A job may end just before a tick, so any other age could be reached up to a tick too early. */
    public static Duration ageOfAtLeast(double days) {
        double ticks = Math.ceil(days * Duration.ofDays(1).dividedBy(TICK));
        return Duration.ofMillis((long) (ticks * TICK.toMillis()));
    }
}
