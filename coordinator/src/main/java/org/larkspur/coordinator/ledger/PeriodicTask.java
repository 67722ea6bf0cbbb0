package org.larkspur.coordinator.ledger;

import java.io.Closeable;
import java.time.Duration;
import org.larkspur.protocol.FatalErrors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Work that is done again and again on a thread of its own, with a rest before each time, until it is closed. */
final class PeriodicTask implements Closeable {
    interface Work {
        void run() throws InterruptedException;
    }

    private static final Logger LOG = LoggerFactory.getLogger(PeriodicTask.class);

    private final Thread thread;

    PeriodicTask(String name, Duration rest, Work work) {
        thread = FatalErrors.essential(name).start(() -> {
            try {
                while (true) {
                    Thread.sleep(rest);
                    runOnce(name, work);
                }
            } catch (InterruptedException closed) {
                Thread.currentThread().interrupt();
            }
        });
    }

    /** One fault must not end the chore for the life of the process. */
    private static void runOnce(String name, Work work) throws InterruptedException {
        try {
            work.run();
        } catch (RuntimeException | OutOfMemoryError e) {
            LOG.error("{} failed, and will be tried again", name, e);
        }
    }

    /** Returns once the work has stopped. */
    @Override
    public void close() {
        thread.interrupt();
        try {
            thread.join();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
