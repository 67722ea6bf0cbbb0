package org.larkspur.coordinator.jobs;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.ObjLongConsumer;

/** What several jobs hold together. The first of a part's users pays for it, and the next takes that over. Not thread-safe. */
final class SharedParts<J> {
    private record Part<J>(long bytes, SequencedSet<J> users) {}

    private final Map<Object, Part<J>> parts = new HashMap<>();
    private final ObjLongConsumer<J> charge;

    /** @param charge is told by how many bytes a job's payment changes when a part is left */
    SharedParts(ObjLongConsumer<J> charge) {
        this.charge = charge;
    }

    /** What a job must pay before it joins these. */
    long bytesUnpaid(Map<?, Long> cellsByKey) {
        return cellsByKey.entrySet().stream()
                .filter(part -> !parts.containsKey(part.getKey()))
                .mapToLong(part -> part.getValue() * Double.BYTES)
                .sum();
    }

    void join(J job, Map<?, Long> cellsByKey) {
        cellsByKey.forEach((key, cells) -> parts.computeIfAbsent(
                        key, _ -> new Part<>(cells * Double.BYTES, new LinkedHashSet<>()))
                .users()
                .add(job));
    }

    void leave(J job, Set<?> keys) {
        for (Object key : keys) {
            Part<J> part = parts.get(key);
            boolean hasPaid = part.users().getFirst().equals(job);
            part.users().remove(job);
            if (hasPaid) {
                charge.accept(job, -part.bytes());
                if (part.users().isEmpty()) {
                    parts.remove(key);
                } else {
                    charge.accept(part.users().getFirst(), part.bytes());
                }
            }
        }
    }
}
