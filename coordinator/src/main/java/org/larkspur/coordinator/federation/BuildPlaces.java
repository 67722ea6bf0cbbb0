package org.larkspur.coordinator.federation;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.masked.Pairing;

/** A site turns away what its buffers cannot hold, which wastes its peer's call. So masked builds wait their turn here. */
final class BuildPlaces {
    private static final int PLACES_AT_A_SITE = 20;
    private static final int COLUMNS_IN_A_PLACE = 512;

    interface Held extends AutoCloseable {
        @Override
        void close();
    }

    private final Map<SiteId, Semaphore> room = new ConcurrentHashMap<>();

    /** Room is taken in the order of the sites' names, so that no two builds can wait for each other. */
    Held take(Pairing pairing) throws InterruptedException {
        Map<Semaphore, Integer> held = new HashMap<>();
        Held all = () -> held.forEach(Semaphore::release);
        try {
            for (Pairing.Party party : pairing.parties().stream()
                    .sorted(Comparator.comparing(Pairing.Party::site))
                    .toList()) {
                Semaphore places = room.computeIfAbsent(party.site(), _ -> new Semaphore(PLACES_AT_A_SITE, true));
                int needed = 1 + 2 * (party.side().resultRows() / COLUMNS_IN_A_PLACE);
                places.acquire(needed);
                held.put(places, needed);
            }
            return all;
        } catch (InterruptedException | RuntimeException | Error e) {
            all.close();
            throw e;
        }
    }
}
