package org.larkspur.algebra;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What a job repeats.
 *
 * @param job the id of the first run
 * @param versions those that it pinned, by the name of each site
 * @param datasets those that it read; empty if that was not stored
 */
public record Repeat(String job, SortedMap<String, String> versions, List<String> datasets) {
    public Repeat {
        datasets = List.copyOf(Objects.requireNonNullElse(datasets, List.of()));
        versions = Collections.unmodifiableSortedMap(new TreeMap<>(versions));
    }

    public static LarkspurException impossible(String why) {
        return new LarkspurException(
                ErrorCode.VERSION_UNAVAILABLE,
                "the job cannot be repeated: " + why,
                "Submit it anew, to run it on the current data. A site's owner sets how many versions it keeps, by \"kept_versions\".");
    }
}
