package org.larkspur.protocol;

import java.io.Closeable;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Work that is done again and again on a thread of its own, with a rest before each time, until it is closed. */
public final class PeriodicTask implements Closeable {
    public interface Work {
        void run() throws InterruptedException;
    }

    private static final Logger LOG = LoggerFactory.getLogger(PeriodicTask.class);

    private final Thread thread;

    public PeriodicTask(String name, Duration rest, Work work) {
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

    /** One fault must not end the task for the life of the process. */
    private static void runOnce(String name, Work work) throws InterruptedException {
        try {
            work.run();
        } catch (RuntimeException | OutOfMemoryError e) {
            LOG.error("{} failed, and will be tried again", name, e);
        }
    }

    /** Does not wait for a run that is under way. */
    public void cancel() {
        thread.interrupt();
    }

    /** Returns once the work has stopped. */
    @Override
    public void close() {
        cancel();
        try {
            thread.join();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
