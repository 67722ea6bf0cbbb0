package org.larkspur.protocol.link;

import java.time.Duration;
import java.time.Instant;
import org.larkspur.protocol.FatalErrors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives each task a thread of its own, so that no pool full of jobs can delay a heartbeat. */
final class SystemScheduler implements Scheduler {
    private static final Logger LOG = LoggerFactory.getLogger(SystemScheduler.class);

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
        Thread thread = FatalErrors.essential("timer").start(() -> repeat(period, task));
        return thread::interrupt;
    }

    private static void repeat(Duration period, Runnable task) {
        while (true) {
            try {
                Thread.sleep(period);
                task.run();
            } catch (InterruptedException cancelled) {
                return;
            } catch (RuntimeException | OutOfMemoryError e) {
                LOG.error("A periodic task failed, and will run again", e);
            }
        }
    }
}
