package org.larkspur.site.store;

import java.util.Collection;
import java.util.List;

/**
 * The declared cuts of a number or a date at which one version tells rows apart. The segments between two of them are pooled, and are
 * judged as one part.
 *
 * @param summed for any sum. Empty if there is no such part
 * @param counted for counts of rows that read no outcome. It has all the others
 */
public record ServedCuts(List<Double> summed, List<Double> counted) {
    public static final ServedCuts NONE = new ServedCuts(List.of(), List.of());

    public ServedCuts {
        summed = List.copyOf(summed);
        counted = List.copyOf(counted);
    }

    public List<Double> of(boolean onlyCounts) {
        return onlyCounts ? counted : summed;
    }

    public boolean serve(Collection<Double> tested, boolean onlyCounts) {
        return !of(onlyCounts).isEmpty() && of(onlyCounts).containsAll(tested);
    }

    boolean containAll(ServedCuts other) {
        return summed.containsAll(other.summed) && counted.containsAll(other.counted);
    }
}
