package org.larkspur.site.scan;

import java.util.Optional;
import org.larkspur.algebra.fragment.Refusal;

/**
 * What a whole pass showed of a cohort. It means nothing to a consumer that left early.
 *
 * @param refusal what rule 5 says of the cohort's filters
 */
public record PassResult(FilterCounts census, Optional<Refusal> refusal) {
    public long rows() {
        return census.members();
    }
}
