package org.larkspur.algebra.catalog;

import java.util.Set;
import org.larkspur.algebra.id.SiteId;

/**
 * A site's opt-in to masked exchange, as it announces it. The planner goes by this; the site goes by its policy.
 *
 * @param peers the names of the sites that it will exchange with, or {@code "*"} for all
 * @param listens whether it has a port that its peers can dial
 * @param threshold its policy's, since a product that was certified under a lower one must be built again
 */
public record MaskedTerms(Set<String> peers, boolean listens, int threshold) {
    public MaskedTerms {
        peers = Set.copyOf(peers);
    }

    public boolean admits(SiteId peer) {
        return peers.contains("*") || peers.contains(peer.name());
    }
}
