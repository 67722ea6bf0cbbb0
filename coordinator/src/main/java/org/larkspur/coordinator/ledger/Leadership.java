package org.larkspur.coordinator.ledger;

import java.util.Map;
import java.util.OptionalLong;
import org.larkspur.algebra.id.SiteId;

/** Is told, on one thread, when this coordinator begins and ceases to lead. */
public interface Leadership {
    /** By now the ledger holds all that earlier leaders committed. */
    void lead(LeaderTerm leaderTerm);

    void stepDown();

    /** For each site, the latest leader term that it has followed: 0 if none, and empty until it has said. */
    default Map<SiteId, OptionalLong> fences() {
        return Map.of();
    }
}
