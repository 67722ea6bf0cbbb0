package org.larkspur.planner;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.larkspur.planner.cost.Estimate;
import org.larkspur.planner.kept.Materialization;
import org.larkspur.planner.physical.CallSite;
import org.larkspur.planner.physical.GramDecision;
import org.larkspur.planner.physical.PlanNode;

/**
 * The physical plan of one script, for its arguments and one catalog. It is immutable, and any number of runs may follow it.
 *
 * @param roots the loops, the aggregates outside them, and the row-length values that are kept
 * @param usages of each node that is expected to run, by identity
 * @param callSites the choices that the nodes were built with, and that a run builds each iteration's nodes with
 * @param choices each with the alternatives that were rejected, and their costs
 * @param guessedSizes the lines at which the data will decide a size or a loop's count, and the plan will be revised
 */
public record Plan(
        Forcing forcing,
        List<PlanNode> roots,
        Map<PlanNode, Usage> usages,
        Map<CallSite, CallSitePlan> callSites,
        Materialization materialization,
        Estimate estimate,
        List<Explanation.Choice> choices,
        List<Integer> guessedSizes) {
    /** How often a node runs, and what it costs in all. */
    public record Usage(long times, Estimate estimate) {
        Usage plus(Usage other) {
            return new Usage(times + other.times, estimate.plus(other.estimate));
        }
    }

    /** @param gram empty if there was no choice to make */
    public record CallSitePlan(long times, Optional<GramDecision> gram) {}

    List<PlanNode.Loop> loops() {
        return roots.stream()
                .filter(PlanNode.Loop.class::isInstance)
                .map(PlanNode.Loop.class::cast)
                .toList();
    }

    /** A call site that the rehearsal did not reach is scanned, unless something else is forced. */
    public CallSitePlan at(CallSite origin) {
        CallSitePlan foreseen = callSites.get(origin);
        return foreseen != null ? foreseen : new CallSitePlan(0, forcing.gram().map(GramDecision::at));
    }
}
