package org.larkspur.site.gateway;

import java.util.Optional;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.site.boundary.Purpose;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a site says to a request that it does not serve, to the coordinator and in its own log. */
record Refusals(String coordinator, Outbox outbox) {
    private static final Logger LOG = LoggerFactory.getLogger(Refusals.class);

    void refuse(Purpose purpose, Refusal refusal) {
        note(purpose, refusal);
        outbox.post(OutgoingMessage.refusal(coordinator, purpose, refusal));
    }

    static void note(Purpose purpose, Refusal refusal) {
        LOG.info(
                "job {}: step {} refused as {}",
                purpose.stamp().attempt().job(),
                purpose.stamp().step(),
                refusal);
    }

    /** Replies to whatever was not granted. */
    <T> Optional<Attempts.Granted<T>> granted(Attempts.Outcome<T> outcome, Purpose purpose) {
        switch (outcome) {
            case Attempts.Granted<T> grant -> {
                return Optional.of(grant);
            }
            case Attempts.Refused<T>(Refusal refusal) -> refuse(purpose, refusal);
            case Attempts.Busy<T> _ -> outbox.post(OutgoingMessage.busy(coordinator, purpose));

            case Attempts.Fenced<T> _ ->
                LOG.debug("{} no longer leads, so {} is not served", coordinator, purpose.stamp());
        }
        return Optional.empty();
    }
}
