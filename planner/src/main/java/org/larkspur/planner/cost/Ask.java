package org.larkspur.planner.cost;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.larkspur.planner.linear.Coverage;
import org.larkspur.planner.rewrite.MaterializationPolicy;

/**
 * One aggregate of a rehearsal, with all that is needed to price each way of answering it.
 *
 * @param scans what a pass would take under each residence; no loads if no site could run it
 * @param needs empty unless it follows from tables of moments
 */
public record Ask(
        CallSite origin,
        Map<MaterializationPolicy, List<Load>> scans,
        List<Coverage> needs,
        Optional<KeptTables> atSites) {
    public boolean allows(GramPlace place) {
        return switch (place) {
            case SCAN -> !scans.get(MaterializationPolicy.RECOMPUTE).isEmpty();
            case SITES -> atSites.isPresent();
            case CENTRE -> !needs.isEmpty();
        };
    }

    /** Whether this table could stay at the sites instead. */
    boolean couldKeep(Coverage need) {
        return atSites.isPresent()
                && atSites.get().kept().contains(need)
                && need.key().right().cols() > 1;
    }
}
