package org.larkspur.site.memory;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.larkspur.algebra.id.AttemptId;

/**
 * Lets only so many attempts keep values as there is room for, in the order in which they asked. Were all let in, each
 * would lose pages to the others and replay its recipe in every step. Times are passed in, in nanoseconds.
 *
 * <p>A job holds its reservations at some sites while it waits at others, so two jobs may wait for each other. And those that hold one
 * may run for days. So when nobody has been let in for a while, the first in line is, room or not: that can only cost
 * replays.
 */
final class MemoryReservations {
    static final Duration PATIENCE = Duration.ofSeconds(60);

    /** The rest is for those who come to keep more than they did at first. */
    private static final double SHARE_PROMISED = 0.75;

    private final LongSupplier room;
    private final Map<AttemptId, Long> holders = new HashMap<>();
    private final SequencedMap<AttemptId, Long> waiting = new LinkedHashMap<>();
    private long promised;
    private long lineMovedAt;

    /** @param room the bytes that all kept values together may take at present */
    MemoryReservations(LongSupplier room) {
        this.room = room;
    }

    /**
     * If it says no, the attempt must ask again or {@link #leave}.
     *
     * @param underWay the attempt has kept values before, and so has its reservations at the other sites
     */
    synchronized boolean tryTake(AttemptId attempt, long bytes, boolean underWay, long now) {
        if (!holders.containsKey(attempt)) {
            if (!underWay && !isDue(attempt, bytes, now)) {
                return false;
            }
            waiting.remove(attempt);
            lineMovedAt = now;
        }
        long before = holders.getOrDefault(attempt, 0L);
        holders.put(attempt, Math.max(before, bytes));
        promised += Math.max(0, bytes - before);
        return true;
    }

    synchronized void leave(AttemptId attempt) {
        waiting.remove(attempt);
        promised -= Objects.requireNonNullElse(holders.remove(attempt), 0L);
    }

    /** The values of these attempts stay for as long as there is room, and one that goes on from them is let in at once. */
    synchronized void reclaim(Predicate<AttemptId> idle) {
        holders.keySet().stream().filter(idle).toList().forEach(this::leave);
    }

    private boolean isDue(AttemptId attempt, long bytes, long now) {
        if (waiting.isEmpty()) {
            lineMovedAt = now;
        }
        waiting.put(attempt, bytes);
        if (waiting.firstEntry().getKey().equals(attempt)
                && (holders.isEmpty() || now - lineMovedAt >= PATIENCE.toNanos())) {
            return true;
        }
        long ahead = waiting.entrySet().stream()
                .takeWhile(other -> !other.getKey().equals(attempt))
                .mapToLong(Map.Entry::getValue)
                .sum();
        return promised + ahead + bytes <= SHARE_PROMISED * room.getAsLong();
    }
}
