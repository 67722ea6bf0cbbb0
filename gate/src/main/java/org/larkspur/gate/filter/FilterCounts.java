package org.larkspur.gate.filter;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.gate.Rules;

/**
 * What rule 5 asks about a cohort's filters, counted on some of a site's rows. It is for reading only.
 *
 * @param rows all that were looked at
 * @param members those that pass every filter
 * @param taken for each filter, the rows that pass it
 * @param inner the filters inside the filters
 */
public record FilterCounts(long rows, long members, List<Long> taken, FilterTallies inner) {
    public static FilterCounts unfiltered(long rows) {
        return new FilterCounts(rows, rows, List.of(), new FilterTallies());
    }

    /** With what was counted on other rows. */
    public FilterCounts plus(FilterCounts other, Rules rules) {
        List<Long> both = IntStream.range(0, taken.size())
                .mapToObj(filter -> taken.get(filter) + other.taken.get(filter))
                .toList();
        return new FilterCounts(rows + other.rows, members + other.members, both, inner.commonWith(other.inner, rules));
    }

    /** Only for counts of all the site's rows. */
    public Optional<Refusal> refusal(Rules rules) {
        if (taken.isEmpty()) {
            return rules.few(rows) ? Optional.of(Refusal.FEW_ROWS_IN_CELL) : Optional.empty();
        }
        boolean narrow = rules.narrow(members, rows)
                || taken.stream().anyMatch(count -> rules.narrow(count, rows))
                || inner.anyNarrow(rules);
        return narrow ? Optional.of(Refusal.NARROW_FILTER) : Optional.empty();
    }
}
