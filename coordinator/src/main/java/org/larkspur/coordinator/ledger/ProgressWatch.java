package org.larkspur.coordinator.ledger;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices when Ratis looks alive but has stopped doing its work. It counts its own checks and reads no clock, so a pause
 * of the whole process is no stall.
 */
final class ProgressWatch {
    static final Duration BETWEEN_CHECKS = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(ProgressWatch.class);

    private final List<Duty> duties = new CopyOnWriteArrayList<>();
    private volatile boolean stalled;

    /** While the work is due, its measure must change within that many checks. */
    void expect(String work, int checks, BooleanSupplier due, LongSupplier measure) {
        duties.add(new Duty(work, checks, due, measure));
    }

    synchronized void check() {
        for (Duty duty : duties) {
            if (!stalled && duty.isOverdue()) {
                // Before the message, which may be bound for the same disk.
                stalled = true;
                LOG.error("the ledger has failed to {} for {} s", duty.work, duty.checks * BETWEEN_CHECKS.toSeconds());
            }
        }
    }

    /** Takes no lock, and stays true: the coordinator is to be put together anew. */
    boolean hasStalled() {
        return stalled;
    }

    private static final class Duty {
        private final String work;
        private final int checks;
        private final BooleanSupplier due;
        private final LongSupplier measure;
        private long last;
        private int idle;

        Duty(String work, int checks, BooleanSupplier due, LongSupplier measure) {
            this.work = work;
            this.checks = checks;
            this.due = due;
            this.measure = measure;
        }

        /** Counts as one check. */
        boolean isOverdue() {
            long now = measure.getAsLong();
            idle = due.getAsBoolean() && now == last ? idle + 1 : 0;
            last = now;
            return idle >= checks;
        }
    }
}
