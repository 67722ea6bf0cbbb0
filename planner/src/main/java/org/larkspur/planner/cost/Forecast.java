package org.larkspur.planner.cost;

import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.larkspur.planner.rewrite.MaterializationPolicy;

/**
 * What a rehearsal says the script will ask for, with its loops unrolled.
 *
 * @param rounds the aggregates that become ready together
 * @param columnsKept under each residence that was rehearsed, the most row-length columns held at once
 * @param guessedSizes the lines at which the data will decide a size or a loop's count
 */
public record Forecast(
        List<List<Ask>> rounds, Map<MaterializationPolicy, Integer> columnsKept, List<Integer> guessedSizes) {
    public Stream<Ask> asks() {
        return rounds.stream().flatMap(List::stream);
    }

    /** The line of the first aggregate whose pass differs between the two. */
    public OptionalInt firstDifference(MaterializationPolicy one, MaterializationPolicy other) {
        return asks().filter(ask -> !ask.scans().get(one).equals(ask.scans().get(other)))
                .mapToInt(ask -> ask.origin().line())
                .findFirst();
    }
}
