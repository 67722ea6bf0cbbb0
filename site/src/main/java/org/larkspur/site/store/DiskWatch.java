package org.larkspur.site.store;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * The calls to a disk that have not yet returned. A disk that stops answering raises no error, so only this shows it.
 * Each call must be small, and enclose no arithmetic: then no amount of work looks like a stall.
 */
public final class DiskWatch {
    private final LongSupplier nanos;
    private final Set<Call> calls = ConcurrentHashMap.newKeySet();

    /** Close it when the disk has answered. */
    public final class Call implements AutoCloseable {
        private final long began = nanos.getAsLong();

        private Call() {}

        @Override
        public void close() {
            calls.remove(this);
        }
    }

    public DiskWatch() {
        this(System::nanoTime);
    }

    public DiskWatch(LongSupplier nanos) {
        this.nanos = nanos;
    }

    public Call begin() {
        Call call = new Call();
        calls.add(call);
        return call;
    }

    /** It waits for no lock, since any may be held by a thread that is stuck. */
    public boolean hasWaited(Duration time) {
        long now = nanos.getAsLong();
        return calls.stream().anyMatch(call -> now - call.began >= time.toNanos());
    }
}
