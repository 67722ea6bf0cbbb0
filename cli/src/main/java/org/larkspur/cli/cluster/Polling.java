package org.larkspur.cli.cluster;

import java.io.IOException;
import java.time.Duration;

/** Waits for something that another process brings about. */
final class Polling {
    private static final Duration PAUSE = Duration.ofMillis(50);

    interface Condition {
        boolean holds() throws IOException, InterruptedException;
    }

    private Polling() {}

    /** Returns whether it came about in time. */
    static boolean await(Duration limit, Condition condition) throws IOException, InterruptedException {
        long start = System.nanoTime();
        while (!condition.holds()) {
            if (Duration.ofNanos(System.nanoTime() - start).compareTo(limit) > 0) {
                return false;
            }
            Thread.sleep(PAUSE);
        }
        return true;
    }
}
