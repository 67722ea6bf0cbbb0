package org.larkspur.site.store;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * The calls to a disk that have not yet returned. A disk that stops answering raises no error, so only this shows it.
 * Each call must be small, and enclose no arithmetic: then no amount of work looks like a stall. A slow disk always
 * has some call waiting, so the wait begins anew whenever the oldest call returns. A later call's return shows nothing:
 * it may have gone to another disk, or to the page cache.
 */
public final class DiskWatch {
    /** If the oldest call was quicker than this, the others have hardly waited. */
    private static final long SLOW_NANOS = Duration.ofMillis(100).toNanos();

    private final LongSupplier nanos;
    private final Set<Call> calls = ConcurrentHashMap.newKeySet();
    private volatile long oldestReturned;

    /** Close it when the disk has answered. */
    public final class Call implements AutoCloseable {
        private final long began = nanos.getAsLong();

        private Call() {}

        @Override
        public void close() {
            long now = nanos.getAsLong();
            if (now - began >= SLOW_NANOS && calls.stream().noneMatch(other -> other.began - began < 0)) {
                oldestReturned = now;
            }
            calls.remove(this);
        }
    }

    public DiskWatch() {
        this(System::nanoTime);
    }

    public DiskWatch(LongSupplier nanos) {
        this.nanos = nanos;
        this.oldestReturned = nanos.getAsLong();
    }

    public Call begin() {
        Call call = new Call();
        calls.add(call);
        return call;
    }

    /** It waits for no lock, since any may be held by a thread that is stuck. */
    public boolean hasWaited(Duration time) {
        long now = nanos.getAsLong();
        return now - oldestReturned >= time.toNanos()
                && calls.stream().anyMatch(call -> now - call.began >= time.toNanos());
    }
}
