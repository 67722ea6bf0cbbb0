package org.larkspur.spark.gateway;

import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import org.larkspur.site.memory.KeptValues;
import org.larkspur.spark.wire.ShardBounds;

/** The attempts that have had passes at the workers: where their kept values lie, and when those can be freed. */
final class RemoteAttempts {
    /** @param steps that had ended when it was given that cut */
    record Registration(long number, ShardBounds cut, long steps) {}

    private final Map<KeptValues, Registration> registrations = new IdentityHashMap<>();
    private long issued;

    /** A kept value lies in the shards that wrote it. So an attempt takes a new cut only between steps, and with none. */
    synchronized Registration admit(KeptValues attempt, ShardBounds latest) {
        KeptValues.Inventory held = attempt.inventory();
        Registration known = registrations.get(attempt);
        if (known == null || (held.values().isEmpty() && held.steps() > known.steps())) {
            registrations.put(
                    attempt, new Registration(known == null ? ++issued : known.number(), latest, held.steps()));
        }
        return registrations.get(attempt);
    }

    /** Whether every kept value lies in the shards of that cut. */
    synchronized boolean keepOnlyIn(ShardBounds cut) {
        return registrations.entrySet().stream()
                .allMatch(registration -> registration.getValue().cut().equals(cut)
                        || registration.getKey().inventory().values().isEmpty());
    }

    /** A worker asks about those that it holds, so an answer cannot overtake a request. */
    synchronized Set<Long> endedAmong(Set<Long> asked) {
        registrations.keySet().removeIf(KeptValues::closed);
        Set<Long> ended = new HashSet<>(asked);
        registrations.values().forEach(registration -> ended.remove(registration.number()));
        return ended;
    }
}
