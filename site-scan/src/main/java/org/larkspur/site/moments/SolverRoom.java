package org.larkspur.site.moments;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * The heap that {@link SolverTable}s hold beside their pages. When it is full, a solver waits for another to end or to fall idle. If
 * it pushed a busy one out, each would read the rows again in every iteration.
 */
final class SolverRoom {
    /** A solver that has asked nothing for so long may be waiting for room at another site. */
    static final Duration IDLE = Duration.ofSeconds(15);

    private static final long MILLIS_BETWEEN_LOOKS = 100;

    interface Tenant {
        /** Called with no lock held. */
        void evict();
    }

    /** @param idleFrom empty while it is at work */
    private record Place(long bytes, OptionalLong idleFrom) {}

    private final long limit;
    private final LongSupplier nanos;

    /** The least recently used first. */
    private final SequencedMap<Tenant, Place> places = new LinkedHashMap<>();

    private long used;

    SolverRoom(long limit, LongSupplier nanos) {
        this.limit = limit;
        this.nanos = nanos;
    }

    /** For a table that may never be used: it takes only room that is free, and is the first to lose it. */
    synchronized boolean tryPark(Tenant tenant, long bytes) {
        if (used + bytes > limit || places.containsKey(tenant)) {
            return false;
        }
        used += bytes;
        places.putFirst(tenant, new Place(bytes, OptionalLong.of(nanos.getAsLong())));
        return true;
    }

    /** Blocks until the tenant has so many bytes in all, which must be within the limit, and keeps it there until it {@linkplain #rest rests}. */
    void occupy(Tenant tenant, long bytes, BooleanSupplier cancelled) {
        List<Tenant> evicted = new ArrayList<>();
        try {
            await(tenant, bytes, cancelled, evicted);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException();
        } finally {
            evicted.forEach(Tenant::evict);
        }
    }

    private synchronized void await(Tenant tenant, long bytes, BooleanSupplier cancelled, List<Tenant> evicted)
            throws InterruptedException {
        rest(tenant);
        while (used - bytesOf(tenant) + bytes > limit) {
            Optional<Tenant> idle = places.keySet().stream()
                    .filter(other -> !other.equals(tenant) && isIdle(places.get(other)))
                    .findFirst();
            if (idle.isPresent()) {
                evicted.add(idle.get());
                leave(idle.get());
            } else if (cancelled.getAsBoolean()) {
                throw new CancellationException();
            } else {
                wait(MILLIS_BETWEEN_LOOKS);
            }
        }
        used += bytes - bytesOf(tenant);
        places.putLast(tenant, new Place(bytes, OptionalLong.empty()));
    }

    /** Its product is done. Unless it asks for another soon, it counts as idle. */
    synchronized void rest(Tenant tenant) {
        places.computeIfPresent(
                tenant, (_, place) -> new Place(place.bytes, OptionalLong.of(nanos.getAsLong() + IDLE.toNanos())));
    }

    private boolean isIdle(Place place) {
        return place.idleFrom.isPresent() && nanos.getAsLong() - place.idleFrom.getAsLong() >= 0;
    }

    private long bytesOf(Tenant tenant) {
        return places.containsKey(tenant) ? places.get(tenant).bytes : 0;
    }

    synchronized void leave(Tenant tenant) {
        used -= bytesOf(tenant);
        places.remove(tenant);
        notifyAll();
    }
}
