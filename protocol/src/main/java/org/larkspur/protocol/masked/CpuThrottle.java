package org.larkspur.protocol.masked;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Shares a node's cores between its masked products and ordinary jobs. The products may use them all while nothing else
 * runs, and a sixteenth of them otherwise, which keeps them moving.
 */
public final class CpuThrottle {
    private static final int REST_PER_WORK = 15;
    private static final long LONGEST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Semaphore cores;
    private final BooleanSupplier othersRun;

    public CpuThrottle(int cores, BooleanSupplier othersRun) {
        this.cores = new Semaphore(cores, true);
        this.othersRun = othersRun;
    }

    /** Runs a few milliseconds of arithmetic on the calling thread. */
    public void work(Runnable arithmetic) throws InterruptedException {
        cores.acquire();
        try {
            long start = System.nanoTime();
            arithmetic.run();
            if (othersRun.getAsBoolean()) {
                TimeUnit.NANOSECONDS.sleep(Math.min(LONGEST_REST_NANOS, REST_PER_WORK * (System.nanoTime() - start)));
            }
        } finally {
            cores.release();
        }
    }
}
