package org.larkspur.site.store;

import java.util.List;
import java.util.Optional;

/**
 * What a job needs of one view.
 *
 * @param cuts those that its cohorts test, or empty if it needs every segment
 * @param onlyCounts see {@link ServedCuts#counted}
 */
public record WantedView(String view, Optional<List<Double>> cuts, boolean onlyCounts) {
    public static WantedView allOf(String view) {
        return new WantedView(view, Optional.empty(), false);
    }

    boolean isMetBy(Publication version) {
        return !version.waitingViews().contains(view)
                || cuts.filter(tested -> version.cutsOf(view).serve(tested, onlyCounts))
                        .isPresent();
    }
}
