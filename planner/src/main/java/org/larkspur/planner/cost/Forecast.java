package org.larkspur.planner.cost;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.larkspur.language.Rehearsal;
import org.larkspur.planner.physical.Aggregate;
import org.larkspur.planner.physical.CallSite;

/**
 * What a rehearsal says the script will ask for, with its loops unrolled. It does not depend on the {@link Conditions}.
 *
 * @param rounds the aggregates that become ready together
 * @param specimens one for all of a call site's aggregates that need the same tables, and so take the same route
 * @param bytesOfSpecimens what their coefficients take of the heap, for as long as a plan has them
 * @param loops the outermost loop around each call site that has one
 * @param guessedSizes the lines at which the data will decide a size or a loop's count
 */
public record Forecast(
        List<List<Ask>> rounds,
        List<Aggregate> specimens,
        long bytesOfSpecimens,
        Map<CallSite, Rehearsal.Loop> loops,
        PassTrials passes,
        List<Integer> guessedSizes) {
    /**
     * One aggregate.
     *
     * @param number its place among all of them
     * @param specimen the index of the one that stands for it
     */
    public record Ask(int number, int specimen) {}

    public Stream<Aggregate> aggregates() {
        return rounds.stream().flatMap(List::stream).map(ask -> specimens.get(ask.specimen()));
    }
}
