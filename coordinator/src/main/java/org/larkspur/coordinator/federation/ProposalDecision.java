package org.larkspur.coordinator.federation;

import java.util.Optional;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.Wire;

/**
 * What the {@link DatasetHolders} say to a site's proposal of new datasets.
 *
 * @param awaited the site that it waits for, if any
 */
record ProposalDecision(long proposal, Optional<SiteId> awaited) {
    static final ProposalDecision NONE = new ProposalDecision(0, Optional.empty());

    /** @param recorded the proposal that the ledger has, which may be another */
    void addTo(Wire.Beat.Builder beat, long recorded) {
        if (proposal == recorded) {
            awaited.ifPresentOrElse(
                    holder -> beat.setProposalAwaits(holder.name()), () -> beat.setRecordedProposal(proposal));
        }
    }
}
