package org.larkspur.spark.gateway;

import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import org.larkspur.site.memory.KeptValues;
import org.larkspur.spark.wire.Cut;

/** The attempts that have ridden at the workers: where their kept values lie, and when those can be freed. */
final class RemoteAttempts {
    /** @param steps that had ended when it was given that cut */
    record Guest(long number, Cut cut, long steps) {}

    private final Map<KeptValues, Guest> guests = new IdentityHashMap<>();
    private long issued;

    /** A kept value lies in the shards that wrote it. So an attempt takes a new cut only between steps, and with none. */
    synchronized Guest admit(KeptValues attempt, Cut latest) {
        KeptValues.Inventory held = attempt.inventory();
        Guest known = guests.get(attempt);
        if (known == null || (held.values().isEmpty() && held.steps() > known.steps())) {
            guests.put(attempt, new Guest(known == null ? ++issued : known.number(), latest, held.steps()));
        }
        return guests.get(attempt);
    }

    /** Whether every kept value lies in the shards of that cut. */
    synchronized boolean keepOnlyIn(Cut cut) {
        return guests.entrySet().stream()
                .allMatch(guest -> guest.getValue().cut().equals(cut)
                        || guest.getKey().inventory().values().isEmpty());
    }

    /** A worker asks about those that it holds, so an answer cannot overtake a ticket. */
    synchronized Set<Long> departedAmong(Set<Long> asked) {
        guests.keySet().removeIf(KeptValues::closed);
        Set<Long> departed = new HashSet<>(asked);
        guests.values().forEach(guest -> departed.remove(guest.number()));
        return departed;
    }
}
