package org.larkspur.planner;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.larkspur.algebra.fragment.TableLimit;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.planner.cost.CostModel;
import org.larkspur.planner.cost.Estimate;
import org.larkspur.planner.loops.LogisticAggregate;
import org.larkspur.planner.loops.LogisticReader;
import org.larkspur.planner.loops.LoopPolicy;
import org.larkspur.planner.physical.PlanNode;

/**
 * A loop that asks for a logistic gradient in each turn, and the two ways to run it.
 *
 * @param stepped and {@code predicted} are estimates of the whole plan
 */
public record DescentChoice(int line, Estimate stepped, Estimate predicted, LoopPolicy policy) {
    /** A shorter loop is over before a guess at its path has settled. */
    static final int FEWEST_TURNS = 32;

    /** The first in the plan, unless the plan has been told how to answer its aggregates. */
    static Optional<DescentChoice> in(Plan plan, CostModel costs) {
        Optional<LoopPolicy> forced = plan.forcing().loops();
        boolean insisted = forced.equals(Optional.of(LoopPolicy.PREDICT));
        for (PlanNode.Loop loop :
                insisted || plan.forcing().leavesThePlanOpen() ? plan.loops() : List.<PlanNode.Loop>of()) {
            LogisticReader reader = new LogisticReader();
            for (PlanNode.Result result : loop.inputs()) {
                long turns = plan.at(result.aggregate().origin()).times();
                Optional<LogisticAggregate> gradient = reader.read(
                                result.aggregate().written())
                        .filter(found -> found.isGradientOfColumns()
                                && hasATable(found.model().design())
                                && result.aggregate().joined().isEmpty());
                if (gradient.isPresent() && (insisted || turns >= FEWEST_TURNS)) {
                    Estimate predicted = without(plan, loop, turns)
                            .plus(costs.ofPrediction(gradient.get().model().design(), turns));
                    boolean pays = predicted.seconds() < plan.estimate().seconds();
                    return Optional.of(new DescentChoice(
                            loop.line(),
                            plan.estimate(),
                            predicted,
                            forced.orElse(pays ? LoopPolicy.PREDICT : LoopPolicy.STEP)));
                }
            }
        }
        return Optional.empty();
    }

    /** The proof needs a bound that the sites take from the design's X'X. */
    private static boolean hasATable(RowExpr design) {
        return TableLimit.admits(design.cols(), design.cols());
    }

    private static Estimate without(Plan plan, PlanNode.Loop loop, long turns) {
        Estimate whole = plan.estimate();
        Estimate part = loop.subtree()
                .map(plan.usages()::get)
                .filter(Objects::nonNull)
                .map(Plan.Usage::estimate)
                .reduce(Estimate.ZERO, Estimate::plus);
        return Estimate.of(Math.max(1, whole.roundTrips() - turns), Math.max(0, whole.passes() - turns), 0)
                .plus(Estimate.ofTraffic(
                        whole.bytesFromSites() - part.bytesFromSites(),
                        whole.bytesToSites() - part.bytesToSites(),
                        whole.seconds() - part.seconds()));
    }

    public boolean runsAhead() {
        return policy == LoopPolicy.PREDICT;
    }

    Estimate estimate() {
        return runsAhead() ? predicted : stepped;
    }

    Explanation.Choice choice() {
        return new Explanation.Choice(
                Forcing.LOOPS,
                line,
                "a logistic descent",
                List.of(
                        new Explanation.Alternative("step", policy == LoopPolicy.STEP, stepped),
                        new Explanation.Alternative("predict", policy == LoopPolicy.PREDICT, predicted)));
    }
}
