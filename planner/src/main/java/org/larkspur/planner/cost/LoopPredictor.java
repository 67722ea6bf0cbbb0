package org.larkspur.planner.cost;

import java.util.Optional;
import org.larkspur.planner.physical.PlanNode;

/** Says whether a loop could run at the centre against a surrogate, and at what cost. */
@FunctionalInterface
public interface LoopPredictor {
    LoopPredictor NONE = (_, _) -> Optional.empty();

    /**
     * @param loop with the nodes that it would have if stepped, and with its carried scores fused where they can be
     * @param stepped what its aggregates add to the plan if it is stepped
     * @return what they would add if it were predicted, or nothing if it cannot be
     */
    Optional<Estimate> price(PlanNode.Loop loop, Estimate stepped);
}
