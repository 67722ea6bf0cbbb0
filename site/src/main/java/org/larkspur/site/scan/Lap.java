package org.larkspur.site.scan;

import java.util.Optional;
import org.larkspur.algebra.fragment.Refusal;

/**
 * What a whole lap showed of a cohort. It means nothing to a rider that left early.
 *
 * @param refusal what rule 5 says of the cohort's filters
 */
public record Lap(Census census, Optional<Refusal> refusal) {
    public long rows() {
        return census.members();
    }
}
