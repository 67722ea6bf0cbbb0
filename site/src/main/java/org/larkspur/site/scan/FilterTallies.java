package org.larkspur.site.scan;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.larkspur.algebra.Lineage;
import org.larkspur.site.gate.FilterEvidence;
import org.larkspur.site.gate.Rules;

/** The evidence on a program's {@link InnerFilter}s, under names that mean the same in every process. */
public record FilterTallies(Map<Name, List<FilterEvidence>> columns) {
    record Name(Lineage vector, boolean condition) {}

    FilterTallies() {
        this(new HashMap<>());
    }

    void put(InnerFilter filter, List<FilterEvidence> evidence) {
        columns.put(new Name(filter.vector().lineage(), filter.condition()), evidence);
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

    boolean anyNarrow(Rules rules) {
        return columns.values().stream().flatMap(List::stream).anyMatch(column -> column.narrow(rules));
    }

    private static void merge(List<FilterEvidence> total, List<FilterEvidence> more) {
        for (int col = 0; col < total.size(); col++) {
            total.get(col).merge(more.get(col));
        }
    }
}
