package org.larkspur.protocol.link;

import java.time.Duration;
import java.time.Instant;
import org.larkspur.protocol.PeriodicTask;

/** Gives each task a thread of its own, so that no pool full of jobs can delay a heartbeat. */
final class SystemScheduler implements Scheduler {

    @Override
    public long nanos() {
        return System.nanoTime();
    }

    @Override
    public Instant now() {
        return Instant.now();
    }

    @Override
    public Repetition every(Duration period, Runnable task) {
        return new PeriodicTask("timer", period, task::run)::cancel;
    }
}
