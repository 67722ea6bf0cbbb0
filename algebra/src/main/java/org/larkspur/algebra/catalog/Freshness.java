package org.larkspur.algebra.catalog;

import java.time.LocalDate;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The days as of which one site answers about one dataset, as its owner has stated them.
 *
 * @param byView under {@link #ALL}, the day of the version that this goes with. Under the name of a column of segments, the day of the
 *     version that answers a cohort on that column. An undated version has no entry
 */
public record Freshness(Map<String, LocalDate> byView) {
    public static final String ALL = "all";
    public static final Freshness UNDATED = new Freshness(Map.of());

    public Freshness {
        byView = Collections.unmodifiableMap(new TreeMap<>(byView));
    }

    public Optional<LocalDate> asOf() {
        return Optional.ofNullable(byView.get(ALL));
    }
}
