package org.larkspur.coordinator.federation;

import org.larkspur.algebra.id.SiteId;

/** A site found corruption in data from which it had answered this attempt. Only a new attempt can be trusted. */
public final class CorruptionDetected extends RuntimeException {
    public CorruptionDetected(SiteId site) {
        super(site + " found damage in data that the attempt had read", null, false, false);
    }
}
