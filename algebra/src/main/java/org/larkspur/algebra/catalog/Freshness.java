package org.larkspur.algebra.catalog;

import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.larkspur.algebra.id.DataVersion;

/**
 * The days as of which one site answers about one dataset, as its owner has stated them.
 *
 * @param byView under {@link #ALL}, the day of the version that this goes with. Under the name of a column of segments, the day of the
 *     version that answers a cohort on that column. An undated version has no entry
 * @param earlier the versions before this one that still answer some cohorts
 * @param closed the views that an erasure has closed
 * @param superseded whether the owner has since published other rows of the dataset, be they served or waiting
 */
public record Freshness(
        Map<String, LocalDate> byView, List<DataVersion> earlier, List<String> closed, boolean superseded) {
    public static final String ALL = "all";
    public static final Freshness UNDATED = new Freshness(Map.of());

    public Freshness {
        byView = Map.copyOf(byView);
        earlier = List.copyOf(earlier);
        closed = List.copyOf(closed);
    }

    public Freshness(Map<String, LocalDate> byView, List<DataVersion> earlier, List<String> closed) {
        this(byView, earlier, closed, false);
    }

    public Freshness(Map<String, LocalDate> byView) {
        this(byView, List.of(), List.of());
    }

    public Freshness asSuperseded() {
        return new Freshness(byView, earlier, closed, true);
    }

    public Optional<LocalDate> asOf() {
        return Optional.ofNullable(byView.get(ALL));
    }
}
