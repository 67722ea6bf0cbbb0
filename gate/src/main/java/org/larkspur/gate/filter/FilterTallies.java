package org.larkspur.gate.filter;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.FilterEvidence;
import org.larkspur.gate.Rules;
import org.larkspur.gate.view.DatasetStatistics;

/** The evidence on a program's {@link InnerFilter}s, under names that mean the same in every process. */
public record FilterTallies(Map<Name, List<FilterEvidence>> columns) {
    record Name(Lineage vector, boolean condition) {
        static Name of(InnerFilter filter) {
            return new Name(filter.vector().lineage(), filter.condition());
        }
    }

    public FilterTallies() {
        this(new HashMap<>());
    }

    public void put(InnerFilter filter, List<FilterEvidence> evidence) {
        columns.put(Name.of(filter), evidence);
    }

    /** Adds what the same program counted on other rows. */
    public void merge(FilterTallies other) {
        if (!columns.keySet().equals(other.columns.keySet())) {
            throw new IllegalArgumentException("the tallies are of different programs");
        }
        columns.forEach((name, total) -> merge(total, other.columns.get(name)));
    }

    /**
     * The sum of the tallies that both have. One lacks a filter only if it recalled a value that the other computed, and
     * a value can be recalled only once the gate has cleared the filters inside it.
     */
    FilterTallies commonWith(FilterTallies other, Rules rules) {
        FilterTallies common = new FilterTallies();
        columns.forEach((name, own) -> {
            if (other.columns.containsKey(name)) {
                List<FilterEvidence> total = InnerFilter.newEvidence(rules, own.size(), name.condition());
                merge(total, own);
                merge(total, other.columns.get(name));
                common.columns.put(name, total);
            }
        });
        return common;
    }

    /** What rule 5 says of the filters inside one aggregate's operands. The recipe is read only if some count is narrow. */
    public Optional<Refusal> refusal(Rules rules, DatasetStatistics datasets, List<RowExpr> operands) {
        Set<Name> narrow = new HashSet<>();
        columns.forEach((name, evidence) -> {
            if (evidence.stream().anyMatch(column -> column.narrow(rules))) {
                narrow.add(name);
            }
        });
        return narrow.isEmpty()
                        || InnerFilter.in(operands, rules, datasets)
                                .map(Name::of)
                                .noneMatch(narrow::contains)
                ? Optional.empty()
                : Optional.of(Refusal.NARROW_FILTER);
    }

    boolean anyNarrow(Rules rules) {
        return columns.values().stream().flatMap(List::stream).anyMatch(column -> column.narrow(rules));
    }

    private static void merge(List<FilterEvidence> total, List<FilterEvidence> more) {
        for (int col = 0; col < total.size(); col++) {
            total.get(col).merge(more.get(col));
        }
    }
}
