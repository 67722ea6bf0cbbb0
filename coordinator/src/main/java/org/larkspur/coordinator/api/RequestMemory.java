package org.larkspur.coordinator.api;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.larkspur.algebra.id.AnalystId;

/**
 * The heap that requests hold for as long as their clients take to send or to read them. Beyond a first request, an analyst
 * may hold no more than stays free. If many such analysts fill it all the same, the one who holds most loses a connection, though never the last.
 */
final class RequestMemory {
    /** So much counts as part of a connection. */
    static final int FREE_BYTES = 8 << 10;

    /** So much is each analyst's own, so that ordinary replies never queue behind the others' downloads. */
    private static final int ALLOWANCE_BYTES = 256 << 10;

    /** An analyst who holds nothing makes room this often before giving up. */
    private static final int EVICTIONS_IN_A_WAIT = 60;

    /** The request should let go of what it has read, {@link Lease#await} the bytes, and start again. */
    static final class NoRoom extends RuntimeException {
        final long bytes;

        NoRoom(long bytes) {
            super(null, null, false, false);
            this.bytes = bytes;
        }
    }

    private static final class Share {
        final SequencedSet<Lease> evictable = new LinkedHashSet<>();
        long held;
    }

    private final long limit;
    private final Duration patience;
    private final Map<AnalystId, Share> shares = new HashMap<>();
    private long used;

    RequestMemory(ApiLimits limits) {
        this.limit = limits.bytes();
        this.patience = limits.patience();
    }

    synchronized Lease lease(AnalystId analyst, Runnable hangUp) {
        return new Lease(shares.computeIfAbsent(analyst, _ -> new Share()), hangUp);
    }

    private static Rejection full() {
        return Rejection.overloaded("requests and replies that are still on their way fill the memory for them");
    }

    /** What one request holds. */
    final class Lease implements AutoCloseable {
        private final Share share;
        private final Runnable hangUp;
        private long held;

        private Lease(Share share, Runnable hangUp) {
            this.share = share;
            this.hangUp = hangUp;
        }

        /** @throws NoRoom unless it now holds at least so much */
        void require(long bytes) {
            if (!tryHold(bytes, false)) {
                throw new NoRoom(bytes);
            }
        }

        /** For a reply that cannot be made again. Each analyst may have one beyond the limit. */
        void requireNow(long bytes) {
            if (!tryHold(bytes, true)) {
                throw full();
            }
        }

        void await(long bytes) throws InterruptedException {
            close();
            for (int turn = 0; !awaitBriefly(bytes); turn++) {
                if (turn == EVICTIONS_IN_A_WAIT - 1) {
                    throw full();
                }
                evictionFor(share).run();
            }
        }

        private boolean awaitBriefly(long bytes) throws InterruptedException {
            long deadline = System.nanoTime() + patience.toNanos() / EVICTIONS_IN_A_WAIT;
            synchronized (RequestMemory.this) {
                while (!tryHold(bytes, false)) {
                    long left = deadline - System.nanoTime();
                    if (left <= 0) {
                        return false;
                    }
                    TimeUnit.NANOSECONDS.timedWait(RequestMemory.this, left);
                }
                return true;
            }
        }

        private boolean tryHold(long bytes, boolean mayOverdraw) {
            // In a very small heap the largest reply would otherwise never be served.
            long more = Math.min(bytes, limit) - held;
            if (bytes <= FREE_BYTES || more <= 0) {
                return true;
            }
            synchronized (RequestMemory.this) {
                boolean alone = share.held == held;
                boolean fits = limit - used - more >= (alone ? 0 : share.held + more);
                if (!fits && !(alone && mayOverdraw) && share.held + more > ALLOWANCE_BYTES) {
                    return false;
                }
                add(more);
                share.evictable.add(this);
                return true;
            }
        }

        @Override
        public void close() {
            if (held > 0) {
                synchronized (RequestMemory.this) {
                    add(-held);
                    share.evictable.remove(this);
                    RequestMemory.this.notifyAll();
                }
            }
        }

        private void add(long more) {
            held += more;
            share.held += more;
            used += more;
        }
    }

    private synchronized Runnable evictionFor(Share waiting) {
        return shares.values().stream()
                .filter(share -> waiting.held == 0 && share.evictable.size() > 1)
                .max(Comparator.comparingLong(share -> share.held))
                .map(share -> share.evictable.removeFirst().hangUp)
                .orElse(() -> {});
    }
}
