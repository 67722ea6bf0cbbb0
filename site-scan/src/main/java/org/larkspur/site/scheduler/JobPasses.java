package org.larkspur.site.scheduler;

import java.util.Map;
import java.util.WeakHashMap;
import org.larkspur.site.memory.KeptValues;
import org.larkspur.site.scheduler.CircularScan.Turn;

/**
 * Counts the passes that each attempt has joined. A block counts once for an attempt, however many of its consumers see it, and a
 * shared table counts for the attempt that asked first.
 */
final class JobPasses {
    private final Map<KeptValues, Double> byAttempt = new WeakHashMap<>();
    private double most;

    synchronized void add(Turn turn) {
        double share = 1.0 / turn.passes().getFirst().task().blocks();
        turn.passes().stream()
                .map(pass -> pass.task().request.kept())
                .distinct()
                .forEach(attempt -> most = Math.max(most, byAttempt.merge(attempt, share, Double::sum)));
    }

    synchronized double most() {
        return most;
    }
}
