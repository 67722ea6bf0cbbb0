package org.larkspur.site.scan;

import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.Map;
import org.larkspur.site.memory.KeptValues;

/**
 * The attempts that have just ended a pass, each of which is likely to ask for the like again. An attempt is known by its
 * {@link KeptValues}, which are closed when it ends. Times are in nanoseconds. It is guarded by the scan's lock.
 */
final class ExpectedWork {
    /** Ample for a round trip and the coordinator's work on its replies. */
    static final long BACK_WITHIN = Duration.ofSeconds(3).toNanos();

    private final Map<KeptValues, LastPass> away = new IdentityHashMap<>();

    private record LastPass(CircularScan.Name circularScan, long flopsPerRow, long ended) {}

    void leave(KeptValues attempt, CircularScan.Name circularScan, long flopsPerRow, long now) {
        away.put(attempt, new LastPass(circularScan, flopsPerRow, now));
    }

    void arrive(KeptValues attempt) {
        away.remove(attempt);
    }

    /** Of all the attempts that are expected back in one circular scan. */
    long flopsPerRow(CircularScan.Name circularScan, long now) {
        away.entrySet().removeIf(entry -> entry.getKey().closed() || now - entry.getValue().ended >= BACK_WITHIN);
        long flops = 0;
        for (LastPass pass : away.values()) {
            flops += pass.circularScan.equals(circularScan) ? pass.flopsPerRow : 0;
        }
        return flops;
    }
}
