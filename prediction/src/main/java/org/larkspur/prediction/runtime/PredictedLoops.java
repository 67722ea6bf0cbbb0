package org.larkspur.prediction.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.planner.Question;
import org.larkspur.planner.cost.Conditions;
import org.larkspur.planner.cost.Estimate;
import org.larkspur.planner.cost.LoopPredictor;
import org.larkspur.planner.physical.PlanNode;
import org.larkspur.planner.rewrite.SiteGroups;
import org.larkspur.prediction.model.ScoreAggregate;

/** Offers the planner prediction for a loop that scans for a gradient, and prices it. */
public final class PredictedLoops implements LoopPredictor {
    /** In a shorter loop, a prediction would have to evaluate nearly every iterate. */
    private static final int FEWEST_ROUND_TRIPS = 16;

    /** A try that fails may add this share to a loop's round trips. One that could add more is priced as if it would. */
    private static final double MOST_AT_RISK = 0.25;

    private final SiteGroups groups;
    private final Conditions conditions;

    public PredictedLoops(SiteGroups groups, Conditions conditions) {
        this.groups = groups;
        this.conditions = conditions;
    }

    @Override
    public Optional<Estimate> price(PlanNode.Loop loop, Estimate stepped) {
        List<Question> scans = new ArrayList<>();
        for (PlanNode.Result result : loop.inputs()) {
            result.subtree().forEach(node -> {
                if (node instanceof PlanNode.Combine(PlanNode.Scan scan, List<SiteId> sites)) {
                    scans.add(new Question(
                            scan.fragment(), sites, result.aggregate().origin()));
                }
            });
        }
        long rounds = stepped.roundTrips();
        return scans.stream()
                .filter(scan -> rounds >= FEWEST_ROUND_TRIPS
                        && groups.answerAnything(scan.sites())
                        && ScoreAggregate.isLikelyGradient(scan))
                .findFirst()
                .map(gradient -> {
                    LoopPrices prices = LoopPrices.of(gradient.fragment(), groups, conditions);
                    double evaluations = LoopPrices.usualEvaluations(rounds);
                    int trips = LoopPrices.USUAL_PASSES + LoopPrices.OTHER_TRIPS;
                    double share = evaluations / (2 * rounds);
                    // The plan's seconds leave out the other jobs' arithmetic, so only a ratio can be compared with
                    // them.
                    double ratio =
                            (prices.surveying() + prices.predicting(rounds, LoopPrices.USUAL_PASSES, evaluations))
                                    / prices.stepping(rounds);
                    double ifItFails = trips > MOST_AT_RISK * rounds ? 1 : 0;
                    return Estimate.of(trips, trips, (ratio + ifItFails) * stepped.seconds())
                            .plus(Estimate.ofTraffic(
                                    (long) (share * stepped.bytesFromSites()),
                                    (long) (share * stepped.bytesToSites()),
                                    0));
                });
    }
}
