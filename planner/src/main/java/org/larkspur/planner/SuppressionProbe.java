package org.larkspur.planner;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.planner.cost.CostModel;
import org.larkspur.planner.cost.GramDecision;
import org.larkspur.planner.linear.Coverage;
import org.larkspur.planner.linear.GramTable;

/**
 * Where X'X is dear to send, the smallest site sends its own first. If the gate withholds a cell there, the consortium's
 * table would be of no use either, and the other sites keep theirs. If not, nothing was sent in vain.
 */
final class SuppressionProbe {
    private static final int REMEMBERED = 256;

    private final Lowering lowering;
    private final CostModel costs;
    private final Map<Coverage, Boolean> gaps = new HashMap<>();

    SuppressionProbe(Lowering lowering, CostModel costs) {
        this.lowering = lowering;
        this.costs = costs;
    }

    /** @param then the route to take once the scout has reported */
    Optional<Route> errandFor(
            Lowering.Lowered lowered, GramDecision decision, TableCache shelf, Supplier<Optional<Route>> then) {
        Coverage need = lowered.bilinear().orElseThrow().largestNeed();
        if (lowered.pieces().isEmpty() || shelf.has(need) || gaps.containsKey(need)) {
            return Optional.empty();
        }
        Coverage table = lowering.tableFor(decision, need);
        return costs.isWorthScouting(table) && lowered.canKeepItsGram()
                ? Optional.of(
                        new Errand(this, need, table, List.of(lowering.ofSmallestSite(table, lowered.origin())), then))
                : Optional.empty();
    }

    boolean foundGapsFor(Lowering.Lowered lowered) {
        return !gaps.isEmpty()
                && gaps.getOrDefault(lowered.bilinear().orElseThrow().largestNeed(), false)
                && lowered.canKeepItsGram();
    }

    private void report(Coverage need, boolean hasGaps) {
        if (gaps.size() > REMEMBERED) {
            gaps.clear();
        }
        gaps.put(need, hasGaps);
    }

    /** Its reply is one site's table, and so is never part of a value. */
    record Errand(
            SuppressionProbe scouts,
            Coverage need,
            Coverage table,
            List<Question> questions,
            Supplier<Optional<Route>> then)
            implements Route {
        @Override
        public Optional<Route> settle(List<Reply> replies) {
            scouts.report(
                    need,
                    replies.getFirst() instanceof Reply.Table(MomentTable moments)
                            && new GramTable(table, moments).hasGapsIn(need));
            return then.get();
        }
    }
}
