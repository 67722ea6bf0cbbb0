package org.larkspur.protocol.masked;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Shares a node's cores between its masked products and ordinary jobs. The products may use them all while nothing else
 * runs, and a sixteenth of them otherwise, which keeps them moving.
 */
public final class CpuThrottle {
    private static final int CORES_FOR_EACH_OF_THEIRS = 16;
    private static final long LONGEST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final int allCores;
    private final Semaphore cores;
    private final BooleanSupplier othersRun;

    public CpuThrottle(int cores, BooleanSupplier othersRun) {
        this.allCores = cores;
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
                int busy = allCores - cores.availablePermits();
                TimeUnit.NANOSECONDS.sleep(restAfter(System.nanoTime() - start, busy, allCores));
            }
        } finally {
            cores.release();
        }
    }

    /** @param busy the threads that work or rest here, and so divide the products' share */
    static long restAfter(long workNanos, int busy, int cores) {
        return Math.clamp(workNanos * CORES_FOR_EACH_OF_THEIRS * busy / cores - workNanos, 0, LONGEST_REST_NANOS);
    }
}
