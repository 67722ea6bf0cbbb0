package org.larkspur.accuracy;

import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.larkspur.accuracy.ranges.AggregateHistory;
import org.larkspur.accuracy.ranges.ClaimedRanges;
import org.larkspur.accuracy.ranges.MeasuredRanges;
import org.larkspur.language.Demand;
import org.larkspur.language.Rounding;
import org.larkspur.planner.PlannedRun;

/** The aggregates beside a proven loop, such as its columns' means, each with a range that a pair of perturbed runs has measured. */
public final class MeasuredAggregates {
    private static final int MIRRORED_PAIR = 2;

    private final RangeVerification verification;
    private final double tolerance;

    private MeasuredAggregates(RangeVerification verification, double tolerance) {
        this.verification = verification;
        this.tolerance = tolerance;
    }

    /** Empty if a premise of the plan fails, or the runs show a sign of having agreed by luck. */
    public static Optional<MeasuredAggregates> of(
            Function<Rounding, PlannedRun> start, ReplySource source, double tolerance) throws InterruptedException {
        RangeVerification verification = new RangeVerification(start, source);
        return new CheckedRun(verification::start, verification::answer, MIRRORED_PAIR, false)
                .verdict(tolerance)
                .filter(AccuracyVerdict.Vouched.class::isInstance)
                .map(_ -> new MeasuredAggregates(verification, tolerance));
    }

    /** Returns false if the demand is not one of them. */
    public boolean settle(Demand demand) {
        AggregateHistory history = verification.history();
        return history.hasMeasured(demand.fragment()) && history.settle(demand);
    }

    /** For one replay. Its ranges hold only if they {@link #areConfirmed}. */
    public MeasuredRanges ranges() {
        return verification.hopefulRanges(tolerance);
    }

    /** Asks the sites whether any row has met a jump or a clamp within the ranges of that replay. */
    public boolean areConfirmed(MeasuredRanges replayed) throws InterruptedException {
        return verification.confirms(replayed);
    }

    /** Asks them whether each aggregate stays within its claim, wherever in their ranges its central values lie. */
    public boolean areConfirmed(ClaimedRanges claims) throws InterruptedException {
        return !claims.mayHaveLostARange()
                && verification.refusedAmong(claims).filter(Set::isEmpty).isPresent();
    }
}
