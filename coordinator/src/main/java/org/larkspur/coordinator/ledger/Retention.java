package org.larkspur.coordinator.ledger;

import java.time.Duration;

/**
 * How much the ledger keeps. A job that has ended is forgotten, oldest first, once any of the first three is exceeded.
 * A job that has not ended is never forgotten.
 *
 * @param bytes of the documents of ended jobs
 * @param logEntries between one snapshot and the next; a snapshot lets the log before it go
 */
public record Retention(Duration age, int jobs, long bytes, int logEntries) {
    public static final Retention STANDARD = new Retention(Duration.ofDays(30), 100_000, 64L << 30, 4096);
}
