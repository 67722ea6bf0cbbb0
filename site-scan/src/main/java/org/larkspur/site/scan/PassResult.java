package org.larkspur.site.scan;

import java.util.Optional;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.gate.Rules;
import org.larkspur.gate.filter.FilterCounts;
import org.larkspur.site.memory.Shard;

/**
 * What a whole pass showed of a cohort. It means nothing to a consumer that left early.
 *
 * @param refusal what rule 5 says of the cohort's filters
 */
public record PassResult(FilterCounts filterCounts, Optional<Refusal> refusal) {
    /** The rules are for a site's total, so they say nothing of one shard among several. */
    public static PassResult of(FilterCounts filterCounts, Rules rules, Shard counted) {
        return new PassResult(
                filterCounts, counted.equals(Shard.WHOLE) ? filterCounts.refusal(rules) : Optional.empty());
    }

    public long rows() {
        return filterCounts.members();
    }
}
