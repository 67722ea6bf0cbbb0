package org.larkspur.accuracy;

import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.larkspur.accuracy.ranges.AggregateHistory;
import org.larkspur.accuracy.ranges.AnswerStore;
import org.larkspur.accuracy.ranges.ClaimedRanges;
import org.larkspur.accuracy.ranges.MeasuredRanges;
import org.larkspur.accuracy.tables.OwnTables;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.kernels.ranges.RangedMatrix;
import org.larkspur.language.Demand;
import org.larkspur.language.Progress;
import org.larkspur.language.RangeObserver;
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
            Function<Rounding, PlannedRun> start, ReplySource source, OwnTables tables, double tolerance)
            throws InterruptedException {
        RangeVerification verification = new RangeVerification(start, source, AnswerStore.NONE);
        boolean measured = new CheckedRun(verification::start, verification::answer, tables, MIRRORED_PAIR, false)
                        .verdict(tolerance)
                        .filter(AccuracyVerdict.Vouched.class::isInstance)
                        .isPresent()
                && verification.confirmsWholeSums(tolerance, ranges -> new BesideLoop(ranges, verification.history()));
        return measured ? Optional.of(new MeasuredAggregates(verification, tolerance)) : Optional.empty();
    }

    /** Gives no range to the loop's own aggregates, which are made up in these runs. */
    private record BesideLoop(RangeObserver ranges, AggregateHistory history) implements RangeObserver {
        @Override
        public boolean proves() {
            return false;
        }

        @Override
        public void broadcasts(RangedMatrix value, Optional<Matrix> errors) {
            ranges.broadcasts(value, errors);
        }

        @Override
        public RangedMatrix aggregate(Fragment aggregate, Matrix answer, Place place) {
            return history.hasMeasured(aggregate)
                    ? ranges.aggregate(aggregate, answer, place)
                    : RangedMatrix.exact(answer);
        }

        @Override
        public void writes(Progress.Output output, RangedMatrix value) {}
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
                && verification
                        .proof()
                        .refusedAmong(claims)
                        .filter(Set::isEmpty)
                        .isPresent();
    }
}
