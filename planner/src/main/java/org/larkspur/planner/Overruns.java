package org.larkspur.planner;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.planner.cost.CallSite;
import org.larkspur.planner.cost.CostModel;
import org.larkspur.planner.cost.GramDecision;
import org.larkspur.planner.cost.GramPlace;
import org.larkspur.planner.cost.Load;
import org.larkspur.planner.cost.ScanLoads;
import org.larkspur.planner.linear.Bilinear;
import org.larkspur.planner.linear.Coverage;
import org.larkspur.planner.linear.TableKey;

/**
 * Departs from a plan when the run outgrows its rehearsal, as a loop may that ends on convergence or lies in a branch
 * that was not foreseen. Once the passes over one table's rows have cost as much as the table would, it builds the table.
 * That is never worse than twice the best choice in statistics.
 */
final class Overruns {
    private static final GramDecision BUILD = GramDecision.at(GramPlace.CENTRE);
    private static final int TABLES_WATCHED = 256;

    private final Lowering lowering;
    private final CostModel costs;
    private final ScanLoads scans;
    private final SharedTableWatch sharedTables;
    private final Map<CallSite, Long> runs = new HashMap<>();
    private final Map<TableKey, Double> secondsSpent = new HashMap<>();
    private Plan plan;

    Overruns(Plan plan, Lowering lowering, CostModel costs, SharedTableWatch sharedTables) {
        this.plan = plan;
        this.lowering = lowering;
        this.costs = costs;
        this.scans = lowering.newScanLoads();
        this.sharedTables = sharedTables;
    }

    /** A revised plan counts only what is still to come. */
    void follow(Plan revised) {
        plan = revised;
        runs.clear();
    }

    GramDecision decide(Lowering.Lowered lowered, Bilinear bilinear) {
        CallSite origin = lowered.origin();
        GramDecision planned = plan.decisionAt(origin);
        if (lowered.pieces().isEmpty()) {
            return planned.movedTo(GramPlace.CENTRE);
        }
        boolean foreseen = runs.merge(origin, 1L, Long::sum) <= plan.timesAt(origin);
        if (planned.place() == GramPlace.CENTRE || plan.forcing().gram().isPresent()) {
            return planned;
        }
        // A lone sum has no decision, and stays as it was written whatever is shared.
        if (plan.decisions().containsKey(origin)
                && sharedTables.at(origin, () -> tablesFor(origin, planned, bilinear))) {
            return planned.movedTo(GramPlace.CENTRE);
        }
        return foreseen ? planned : onceTheTableWouldHavePaid(lowered, bilinear, planned);
    }

    private List<Fragment.Moments> tablesFor(CallSite origin, GramDecision decision, Bilinear bilinear) {
        return bilinear.needs().stream()
                .map(need -> (Fragment.Moments) lowering.question(lowering.tableFor(decision, need), origin)
                        .fragment())
                .toList();
    }

    private GramDecision onceTheTableWouldHavePaid(Lowering.Lowered lowered, Bilinear bilinear, GramDecision planned) {
        CallSite origin = lowered.origin();
        if (secondsSpent.size() > TABLES_WATCHED) {
            secondsSpent.clear();
        }
        Coverage largest = bilinear.largestNeed();
        boolean repeated = secondsSpent.containsKey(largest.key()) || (origin.rows() > 1 && origin.cols() > 1);
        List<Load> loads = lowered.scans().stream().map(scans::of).toList();
        double spent = secondsSpent.merge(largest.key(), costs.seconds(loads), Double::sum);
        return repeated && spent >= costs.seconds(List.of(costs.loadOf(lowering.tableFor(BUILD, largest))))
                ? BUILD
                : planned;
    }
}
