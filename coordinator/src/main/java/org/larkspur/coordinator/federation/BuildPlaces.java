package org.larkspur.coordinator.federation;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.masked.Pairing;

/** A site turns away what its buffers cannot hold, which wastes its peer's call. So masked builds wait their turn here. */
final class BuildPlaces {
    private static final int PLACES_AT_A_SITE = 20;
    private static final int COLUMNS_IN_A_PLACE = 512;

    /** Closing it again does nothing. */
    final class Held implements AutoCloseable {
        private final Map<Semaphore, Integer> places = new HashMap<>();

        @Override
        public synchronized void close() {
            places.forEach(Semaphore::release);
            places.clear();
            holders.remove(this);
        }
    }

    private final Map<SiteId, Semaphore> room = new ConcurrentHashMap<>();
    private final Map<Held, Pairing> holders = new ConcurrentHashMap<>();

    /** Room is taken in the order of the sites' names, so that no two builds can wait for each other. */
    Held take(Pairing pairing) throws InterruptedException {
        Held held = new Held();
        try {
            for (Pairing.Party party : pairing.parties().stream()
                    .sorted(Comparator.comparing(Pairing.Party::site))
                    .toList()) {
                Semaphore places = room.computeIfAbsent(party.site(), _ -> new Semaphore(PLACES_AT_A_SITE, true));
                int needed = 1 + 2 * (party.side().resultRows() / COLUMNS_IN_A_PLACE);
                places.acquire(needed);
                held.places.put(places, needed);
            }
            holders.put(held, pairing);
            return held;
        } catch (InterruptedException | RuntimeException | Error e) {
            held.close();
            throw e;
        }
    }

    /** A try that waits for a site to come back has no use for its places at the other. */
    void takeBackFrom(Predicate<SiteId> away) {
        holders.forEach((held, pairing) -> {
            if (pairing.parties().stream().map(Pairing.Party::site).anyMatch(away)) {
                held.close();
            }
        });
    }
}
