package org.larkspur.prediction.runtime;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.larkspur.language.value.MemoryAccount;

/**
 * Lets only as many predictions compute at once as there are cores. The replies to a pass wake all of them together, and
 * a hundred busy threads would delay the coordinator's API, its ledger and every light job by seconds.
 */
final class ComputeTurn {
    private static final Semaphore CORES = new Semaphore(Runtime.getRuntime().availableProcessors(), true);

    /** Then it goes ahead anyway, since those that have a turn may have very long loops. */
    private static final long LONGEST_WAIT_SECONDS = 30;

    private boolean wanted;
    private boolean held;

    void take() throws InterruptedException {
        wanted = true;
        // Otherwise the one job that may overdraw, and so free memory, would wait behind jobs that wait for it.
        MemoryAccount.current().beforeWaiting(this::release);
        held = CORES.tryAcquire(LONGEST_WAIT_SECONDS, TimeUnit.SECONDS);
    }

    /** Returns whether a turn had been asked for. */
    boolean giveUp() {
        release();
        boolean wasWanted = wanted;
        wanted = false;
        return wasWanted;
    }

    private void release() {
        if (held) {
            CORES.release();
        }
        held = false;
    }
}
