package org.larkspur.spark.gateway;

import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import org.larkspur.site.memory.KeptValues;

/** Numbers the attempts that have ridden at the workers, so that those can be told when to free what they keep. */
final class Guests {
    private final Map<KeptValues, Long> numbers = new IdentityHashMap<>();
    private long issued;

    synchronized long numberOf(KeptValues attempt) {
        return numbers.computeIfAbsent(attempt, _ -> ++issued);
    }

    /** A worker asks about those that it holds, so an answer cannot overtake a ticket. */
    synchronized Set<Long> departedAmong(Set<Long> asked) {
        numbers.keySet().removeIf(KeptValues::closed);
        Set<Long> departed = new HashSet<>(asked);
        numbers.values().forEach(departed::remove);
        return departed;
    }
}
