package org.larkspur.coordinator.batching;

import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;

/** The time by which batches leave, passed in so that a simulation can replay their departures. */
public interface BatchClock {
    BatchClock SYSTEM = new BatchClock() {
        @Override
        public long nanos() {
            return System.nanoTime();
        }

        @Override
        @SuppressWarnings("WaitNotInLoop") // The caller has the loop.
        public void await(Lock held, Condition changed, long nanos) throws InterruptedException {
            changed.awaitNanos(nanos);
        }
    };

    /** From an arbitrary origin, and never backwards. */
    long nanos();

    /** Gives up the lock until its condition is signalled or the time has passed. It may return sooner. */
    void await(Lock held, Condition changed, long nanos) throws InterruptedException;
}
