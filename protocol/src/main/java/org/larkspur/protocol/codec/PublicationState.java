package org.larkspur.protocol.codec;

import java.util.List;
import org.larkspur.algebra.id.DatasetName;

/**
 * How far a site's publications have got.
 *
 * @param number of the publication that is current
 * @param schemas a hash, under the site's own secret, of the schemas and formats that it reads its files by; empty if not known
 * @param proposal tells one proposal from the next, and is 0 if there is none
 * @param proposed the new datasets that the site will serve once the ledger has their names
 */
public record PublicationState(long number, String schemas, long proposal, List<DatasetName> proposed) {
    /** Goes with a version that a job has pinned, which need not be the current one. */
    public static final PublicationState UNSTATED = new PublicationState(0, "", 0, List.of());

    public PublicationState {
        proposed = List.copyOf(proposed);
    }
}
