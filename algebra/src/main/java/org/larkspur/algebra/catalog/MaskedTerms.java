package org.larkspur.algebra.catalog;

import java.util.Set;
import org.larkspur.algebra.id.SiteId;

/**
 * A site's opt-in to masked exchange, as it announces it. The planner goes by this; the site goes by its policy.
 *
 * @param peers the names of the sites that it will exchange with, or {@code "*"} for all
 * @param listens whether it has a port that its peers can dial
 * @param threshold its policy's, since a product that was certified under a lower one must be built again
 * @param dealers those that it trusts with the masks of a joined sum, and can dial
 */
public record MaskedTerms(Set<String> peers, boolean listens, int threshold, Set<SiteId> dealers) {
    public MaskedTerms {
        peers = Set.copyOf(peers);
        dealers = Set.copyOf(dealers);
    }

    public boolean admits(SiteId peer) {
        return peers.contains("*") || peers.contains(peer.name());
    }
}
