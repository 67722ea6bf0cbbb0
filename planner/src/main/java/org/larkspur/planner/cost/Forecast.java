package org.larkspur.planner.cost;

import java.util.List;
import java.util.stream.Stream;

/**
 * What a rehearsal says the script will ask for, with its loops unrolled.
 *
 * @param rounds the aggregates that become ready together
 * @param columnsKept the most row-length columns that were held at once
 */
public record Forecast(List<List<Ask>> rounds, int columnsKept) {
    public Stream<Ask> asks() {
        return rounds.stream().flatMap(List::stream);
    }
}
