package org.larkspur.prediction.runtime;

import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.planner.cost.Conditions;
import org.larkspur.planner.cost.PassPrices;
import org.larkspur.planner.rewrite.SiteGroups;
import org.larkspur.prediction.surrogate.Features;

/** What the ways of running one loop cost, in seconds. */
record LoopPrices(PassPrices pass, int columns) {
    static final int USUAL_PASSES = 8;

    /** The round trips that survey the design, and that measure a perturbed run's rows. */
    static final int OTHER_TRIPS = 3;

    /** The runs of the script besides one for each pass: to find the recurrence of the first path and of the last. */
    private static final int OTHER_REPLAYS = 2;

    private static final double SECONDS_TO_REPLAY_A_ROUND = 5e-5;
    private static final double SECONDS_PER_CENTRAL_CELL = 3e-10;

    static LoopPrices of(Fragment gradient, SiteGroups groups, Conditions conditions) {
        int columns = gradient.resultRows() * gradient.resultCols();
        return new LoopPrices(PassPrices.of(groups.of(gradient.cohort().base()), columns, conditions), columns);
    }

    /** It grows with the logarithm of the loop's length. Momentum takes twice as many. */
    static double usualEvaluations(long iterations) {
        return Math.min(iterations, 14 * Math.log((double) iterations));
    }

    double stepping(long iterations) {
        return iterations * (pass.trip() + pass.evaluation());
    }

    /** @param rounds the script's up to the loop's end, all of which the centre runs again for each pass */
    double predicting(long rounds, double passes, double evaluations) {
        return passes * pass.trip() + evaluations * pass.evaluation() + (passes + OTHER_REPLAYS) * replaying(rounds);
    }

    /** What prediction and the bound on a stepped loop's curvature both need first. */
    double surveying() {
        return OTHER_TRIPS * pass.trip() + pass.table();
    }

    /** Whether a bound on its curvature is cheaper for a stepped loop than a perturbed run at the sites. */
    boolean isWorthBounding(long iterations) {
        return surveying() + replaying(iterations) < iterations * pass.evaluation();
    }

    private double replaying(long rounds) {
        return rounds
                * (SECONDS_TO_REPLAY_A_ROUND
                        + (double) columns * (columns + Features.COUNT) * SECONDS_PER_CENTRAL_CELL);
    }
}
