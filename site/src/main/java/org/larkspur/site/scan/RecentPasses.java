package org.larkspur.site.scan;

import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.Map;
import org.larkspur.site.memory.KeptValues;

/**
 * How many passes each attempt has made, and what it is likely to ask for next: the same as last time. An attempt is
 * known by its {@link KeptValues}, which are closed when it ends. Times are in nanoseconds. It is guarded by the scan's
 * lock.
 */
final class RecentPasses {
    /** Ample for a round trip and the coordinator's work on its replies. */
    static final long EXPECTED_BACK_WITHIN = Duration.ofSeconds(3).toNanos();

    private static final long REMEMBERED_FOR = Duration.ofMinutes(10).toNanos();

    private final Map<KeptValues, History> attempts = new IdentityHashMap<>();

    private static final class History {
        int passes;

        /** Where its last pass ended, or null if it has begun another since. */
        CircularScan.Name left;

        long flopsPerRow;
        long lastSeen;
    }

    /** Returns how many passes the attempt began before this one. */
    int begin(KeptValues attempt, long now) {
        attempts.entrySet()
                .removeIf(entry -> entry.getKey().closed()
                        || (entry.getValue().left != null && now - entry.getValue().lastSeen > REMEMBERED_FOR));
        History history = attempts.computeIfAbsent(attempt, _ -> new History());
        history.left = null;
        history.lastSeen = now;
        return history.passes++;
    }

    void end(KeptValues attempt, CircularScan.Name circle, long flopsPerRow, long now) {
        History history = attempts.get(attempt);
        if (history != null) {
            history.left = circle;
            history.flopsPerRow = flopsPerRow;
            history.lastSeen = now;
        }
    }

    /** The arithmetic for each row of the attempts that have left a circular scan, and are likely to be back soon. */
    long expectedFlops(CircularScan.Name circle, long now) {
        long flops = 0;
        for (Map.Entry<KeptValues, History> entry : attempts.entrySet()) {
            History history = entry.getValue();
            if (now - history.lastSeen < EXPECTED_BACK_WITHIN
                    && circle.equals(history.left)
                    && !entry.getKey().closed()) {
                flops += history.flopsPerRow;
            }
        }
        return flops;
    }
}
