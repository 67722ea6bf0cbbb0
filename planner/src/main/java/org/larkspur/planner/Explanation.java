package org.larkspur.planner;

import java.util.List;
import org.larkspur.planner.cost.Estimate;

/**
 * A plan as the analyst sees it. It is sent as JSON just as it stands, and {@link #text} is the same for a terminal.
 *
 * @param warnings one for each forced alternative that cannot apply
 */
public record Explanation(
        Estimate estimate,
        List<Operator> operators,
        List<Choice> choices,
        List<String> warnings,
        String text,
        boolean tripsAreKnown) {
    /**
     * @param place central, push-down, keep-remote or combine
     * @param inputs the ids of other operators
     * @param sites those that hold its output, or that send it
     * @param times how often it is expected to run
     * @param estimate its share of the plan's. A scan's row operators are counted with its aggregate
     */
    public record Operator(
            int id,
            int line,
            String name,
            String shape,
            String place,
            List<Integer> inputs,
            List<String> sites,
            long times,
            Estimate estimate) {}

    /** The placements that were priced for the operators of a line. Each estimate is that of the whole plan with it. */
    public record Choice(String name, int line, String subject, List<Alternative> alternatives) {}

    public record Alternative(String name, boolean chosen, Estimate estimate) {}
}
