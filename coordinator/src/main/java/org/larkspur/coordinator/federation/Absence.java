package org.larkspur.coordinator.federation;

import java.time.Duration;
import org.larkspur.algebra.id.SiteId;

/** A site that cannot be asked anything just now, and how long it has been silent, under this leader and earlier ones. */
public record Absence(SiteId site, Duration silence) {
    /** How long a job waits for a site unless its analyst has said otherwise. */
    public static final Duration USUAL_PATIENCE = Duration.ofMinutes(2);

    /**
     * A job fails so much later than its patience, and the promise allows 10 s. The last heartbeat may have come a beat before the
     * outage began, and a site whose link heals at the last moment needs a few seconds to dial again.
     */
    public static final Duration ALLOWANCE = Duration.ofSeconds(6);

    /** In words for the analyst. */
    @Override
    public String toString() {
        return "%s, last heard %d s ago".formatted(site, silence.toSeconds());
    }
}
