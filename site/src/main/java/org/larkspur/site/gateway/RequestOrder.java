package org.larkspur.site.gateway;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.larkspur.protocol.Wire;

/**
 * Lets a short job's request pass those of other jobs that wait on a link. It passes nothing of its own job, and no beat that may
 * forbid the site to serve. All else keeps its order. Not for several threads.
 */
final class RequestOrder {
    private final Map<String, Integer> waitingOfJobs = new HashMap<>();
    private int waitingChecks;

    /** Runs the handling at once, or else returns it, to be run after all that were returned before. */
    Optional<Runnable> place(Wire.ToSite message, Runnable handling) {
        String job = jobOf(message);
        // An older list of holders must not be stored after a newer one.
        if (message.getIsShort()
                && (message.hasStep()
                        || (message.hasOpen() && !message.getOpen().hasHolders()))
                && waitingChecks == 0
                && !waitingOfJobs.containsKey(job)) {
            handling.run();
            return Optional.empty();
        }
        int checks = message.getBeat().hasAnchor() || message.getBeat().hasPublished() ? 1 : 0;
        waitingChecks += checks;
        waitingOfJobs.merge(job, 1, Integer::sum);
        return Optional.of(() -> {
            waitingChecks -= checks;
            waitingOfJobs.compute(job, (_, count) -> count == 1 ? null : count - 1);
            handling.run();
        });
    }

    private static String jobOf(Wire.ToSite message) {
        return switch (message.getKindCase()) {
            case OPEN -> message.getOpen().getStamp().getAttempt().getJob();
            case STEP -> message.getStep().getStamp().getAttempt().getJob();
            case CALL_OFF -> message.getCallOff().getAttempt().getJob();
            case CLOSE -> message.getClose().getAttempt().getJob();
            case BEAT, KIND_NOT_SET -> "";
        };
    }
}
