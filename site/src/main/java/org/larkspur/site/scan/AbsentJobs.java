package org.larkspur.site.scan;

import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.Map;
import org.larkspur.site.memory.KeptValues;

/**
 * The attempts that have lately ended a pass, and are away on a round trip. An attempt is known by its {@link KeptValues},
 * which are closed when it ends. Times are in nanoseconds. It is guarded by the scan's lock.
 */
final class AbsentJobs {
    /** Ample for a slower site's pass, a round trip and the coordinator's work on the replies. */
    static final long BACK_WITHIN = Duration.ofSeconds(10).toNanos();

    private record LastPass(long ended, boolean urgent, boolean tiny) {}

    private final Map<KeptValues, LastPass> lastPassEnded = new IdentityHashMap<>();

    void passEnded(KeptValues attempt, boolean urgent, long now) {
        lastPassEnded.put(attempt, new LastPass(now, urgent, false));
    }

    void tinyPassEnded(KeptValues attempt, long now) {
        lastPassEnded.put(attempt, new LastPass(now, true, true));
    }

    /** Whether the last pass of any was {@link ServiceClass#TINY}, and its next may be so too. */
    boolean anyIsTiny(long now) {
        forgetOld(now);
        return lastPassEnded.entrySet().stream()
                .anyMatch(entry -> entry.getValue().tiny() && mayComeTo(ServiceClass.TINY, entry.getKey()));
    }

    /**
     * Those that might come back to a pass of one class. A short job is not held up for long loops, nor an urgent pass
     * for jobs that are no longer urgent.
     */
    int count(ServiceClass service, boolean urgent, long now) {
        forgetOld(now);
        return (int) lastPassEnded.keySet().stream()
                .filter(attempt -> mayComeTo(service, attempt))
                .filter(attempt -> !urgent || lastPassEnded.get(attempt).urgent())
                .count();
    }

    private static boolean mayComeTo(ServiceClass service, KeptValues attempt) {
        return attempt.isBetweenSteps() && service.isOpenTo(attempt.steps());
    }

    private void forgetOld(long now) {
        lastPassEnded
                .entrySet()
                .removeIf(entry ->
                        entry.getKey().closed() || now - entry.getValue().ended() >= BACK_WITHIN);
    }
}
