package org.larkspur.coordinator.ledger;

import java.util.Map;
import java.util.Optional;
import org.larkspur.algebra.id.SiteId;

/** Is told, on one thread, when this coordinator begins and ceases to lead. */
public interface Leadership {
    /** By now the ledger holds all that earlier leaders committed. */
    void lead(LeaderTerm leaderTerm);

    void stepDown();

    /** What each site remembers of earlier leaders, once it has said. */
    default Map<SiteId, Optional<SiteReport>> reports() {
        return Map.of();
    }
}
