package org.larkspur.protocol.link;

import java.time.Duration;
import java.time.Instant;

/** Time, passed in so that a test can run two minutes in no time. */
public interface Scheduler {
    /** From an arbitrary origin, and never backwards. */
    long nanos();

    Instant now();

    /** Runs the task again and again, with a pause of {@code period} before each run, until it is cancelled. */
    Repetition every(Duration period, Runnable task);

    static Scheduler system() {
        return new SystemScheduler();
    }

    interface Repetition {
        void cancel();
    }
}
