package org.larkspur.planner;

import java.util.List;
import java.util.Map;
import org.larkspur.planner.cost.CallSite;
import org.larkspur.planner.cost.Estimate;
import org.larkspur.planner.cost.GramDecision;
import org.larkspur.planner.rewrite.MaterializationPolicy;

/**
 * The planner's decisions for one script, its arguments and one catalog.
 *
 * @param guessedSizes the lines at which the data will decide a size or a loop's count, and the plan will be revised
 */
public record Plan(
        Forcing forcing,
        Map<CallSite, GramDecision> decisions,
        Map<CallSite, Long> times,
        MaterializationPolicy residence,
        Estimate estimate,
        List<Explanation.Choice> choices,
        List<Integer> guessedSizes) {
    public GramDecision decisionAt(CallSite origin) {
        return decisions.getOrDefault(
                origin,
                forcing.gram()
                        .filter(_ -> !times.containsKey(origin))
                        .map(GramDecision::at)
                        .orElse(GramDecision.SCAN));
    }

    /** How often the rehearsal came by the call site. */
    long timesAt(CallSite origin) {
        return times.getOrDefault(origin, 0L);
    }
}
