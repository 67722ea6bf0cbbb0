package org.larkspur.coordinator.ledger;

import java.io.Closeable;
import java.time.Duration;

/** Work that is done again and again on a thread of its own, with a rest before each time, until it is closed. */
final class Chore implements Closeable {
    interface Work {
        void run() throws InterruptedException;
    }

    private final Thread thread;

    Chore(String name, Duration rest, Work work) {
        thread = Thread.ofPlatform().name(name).daemon().start(() -> {
            try {
                while (true) {
                    Thread.sleep(rest);
                    work.run();
                }
            } catch (InterruptedException closed) {
                Thread.currentThread().interrupt();
            }
        });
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
