package org.larkspur.accuracy.loops;

import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.DoublePredicate;
import java.util.function.Supplier;
import org.larkspur.accuracy.AccuracyVerdict;
import org.larkspur.accuracy.MeasuredAggregates;
import org.larkspur.accuracy.ReplySource;
import org.larkspur.accuracy.proof.DescentBound;
import org.larkspur.accuracy.proof.HeldOutLoss;
import org.larkspur.accuracy.proof.ProvenRanges;
import org.larkspur.accuracy.proof.Unproved;
import org.larkspur.accuracy.ranges.AggregateHistory;
import org.larkspur.accuracy.ranges.AnswerStore;
import org.larkspur.accuracy.ranges.ClaimedRanges;
import org.larkspur.accuracy.ranges.MeasuredRanges;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.language.Demand;
import org.larkspur.language.Progress;
import org.larkspur.language.RangeObserver;
import org.larkspur.language.Rounding;
import org.larkspur.planner.ModelQuestions;
import org.larkspur.planner.Plan;
import org.larkspur.planner.Planner;
import org.larkspur.planner.loops.LogisticAggregate;

/** A script on one path's replies, with a radius beside each value. No site is asked until its {@link #verdict} is wanted. */
final class ProvenRun {
    private static final String TOO_WIDE = "its proof is too wide for an output or a branch";
    static final String OTHERS_IN_DOUBT = "rounding may decide one of the script's other aggregates";

    /** The path is not made more precise for a score that is only printed, which then has about six digits. */
    private static final double SHARE_OF_A_PRINTED_SCORE = 0x1p-24;

    private final Planner planner;
    private final Plan plan;
    private final ReplySource source;
    private final TracedLoop traced;
    private final MeasuredAggregates others;
    private final LoopReplies replies;
    private final Supplier<DescentBound> bounds;
    private final Replay first;

    /** What bounds the aggregates of the loop's scores: a loss's gradient where there is one, and else the sites' ranges. */
    private record Claims(RangeObserver ranges, BiFunction<LogisticAggregate, Matrix, Optional<HeldOutLoss>> losses) {}

    /** One run from the first line. */
    private final class Replay {
        final DescentBound bound = bounds.get();
        final MeasuredRanges measured = others.ranges();
        final AnsweredLoop run = traced.answering(replies);
        final ProvenRanges ranges;
        Progress.Finished result;

        Replay(Optional<Claims> claims) {
            ranges = new ProvenRanges(
                    bound,
                    Optional.of(new ProvenRanges.Beside(measured, traced.plainSums())),
                    claims.map(given ->
                            new ProvenRanges.Scored(aggregate -> run.asLoss(aggregate, given.losses), given.ranges)),
                    run);
            run.telling(asked -> Unproved.unless(
                            traced.questions().covers(asked), "its values decide what it asks of the sites"))
                    .settling(this::settlesIfApartFromLoop)
                    .running(planner.startUnplanned(ranges));
        }

        private boolean settlesIfApartFromLoop(Demand demand) {
            boolean apart = !ranges.restsOnLoop(demand.fragment());
            Unproved.unless(!apart || others.settle(demand), OTHERS_IN_DOUBT);
            return apart;
        }

        /** A reply from a point that the guess did not foresee counts too, since it may be printed. */
        double widest(DoublePredicate counted) {
            return run.forks().isEmpty()
                    ? ranges.errors().stream()
                            .mapToDouble(Double::doubleValue)
                            .filter(counted)
                            .reduce(bound.stray(), Math::max)
                    : Double.POSITIVE_INFINITY;
        }
    }

    ProvenRun(
            Planner planner,
            Plan plan,
            ReplySource source,
            TracedLoop traced,
            MeasuredAggregates others,
            LoopReplies replies,
            Supplier<DescentBound> bounds) {
        this.planner = planner;
        this.plan = plan;
        this.source = source;
        this.traced = traced;
        this.others = others;
        this.replies = replies;
        this.bounds = bounds;
        this.first = new Replay(Optional.empty());
        first.result = first.run
                .makingUp(demand -> first.ranges.restsOnLoop(demand.fragment()))
                .finish();
    }

    /** Empty if the sites refuse: no approval covers the gradient of rows whose loss alone the script takes. */
    private Optional<HeldOutLoss> heldOut(LogisticAggregate loss, Matrix point) {
        ModelQuestions questions = traced.questions().about(loss.model());
        try {
            return questions.cover(loss)
                    ? Optional.of(new LoopSites(questions, source).heldOut(loss, point))
                    : Optional.empty();
        } catch (Unproved _) {
            return Optional.empty();
        }
    }

    int turns() {
        return first.bound.turns();
    }

    /** The widest error of an output, but for those that wait for the sites to score their rows. An open branch makes it infinite. */
    double widest() {
        return first.widest(error -> Double.isFinite(error) || !traced.writesScores());
    }

    AccuracyVerdict.Vouched verdict(double tolerance) throws InterruptedException {
        Unproved.unless(widest() <= tolerance, TOO_WIDE);
        Replay last = first.run.madeUp().isEmpty() ? first : withTrueScores(tolerance);
        Unproved.unless(last.widest(_ -> true) <= tolerance, TOO_WIDE);
        Unproved.unless(others.areConfirmed(last.measured), OTHERS_IN_DOUBT);
        return new AccuracyVerdict.Vouched(last.result, last.ranges.errors());
    }

    private Replay withTrueScores(double tolerance) throws InterruptedException {
        List<Demand> wanted = first.run.madeUp();
        LoopSites.finish(
                planner.start(plan, Rounding.NONE, new EarlyDemands(wanted)), source, LoopSites.MOST_OTHER_ROUNDS);
        if (traced.writesScores()) {
            return withClaimedScores(tolerance / 2, this::heldOut);
        }
        return withBoundsOnPrintedScores()
                .orElseGet(() -> scored(Optional.empty(), new AggregateHistory(AnswerStore.NONE)));
    }

    /** Where the sites confirm no bounds, those numbers are printed as unchecked. That is no reason to step the loop. */
    private Optional<Replay> withBoundsOnPrintedScores() throws InterruptedException {
        if (first.result.lines().stream()
                .flatMap(line -> line.figures().stream())
                .allMatch(figure -> Double.isFinite(figure.radius()))) {
            return Optional.empty();
        }
        try {
            return Optional.of(withClaimedScores(SHARE_OF_A_PRINTED_SCORE, (_, _) -> Optional.empty()));
        } catch (Unproved _) {
            return Optional.empty();
        } catch (LarkspurException failure) {
            if (failure.code() != ErrorCode.NUMERICALLY_UNSTABLE) {
                throw failure;
            }
            return Optional.empty();
        }
    }

    private Replay withClaimedScores(double share, BiFunction<LogisticAggregate, Matrix, Optional<HeldOutLoss>> losses)
            throws InterruptedException {
        AggregateHistory scores = new AggregateHistory(AnswerStore.NONE);
        ClaimedRanges claims = ClaimedRanges.ofShare(scores, share);
        Replay replay = scored(Optional.of(new Claims(claims, losses)), scores);
        Unproved.unless(others.areConfirmed(claims), "its proof is too wide for an aggregate of its scores");
        return replay;
    }

    private Replay scored(Optional<Claims> claims, AggregateHistory scores) {
        Replay replay = new Replay(claims);
        replay.result = LoopSites.finish(
                planner.start(plan, Rounding.NONE, replay.run).through(scores.ofOwnRun()),
                source,
                LoopSites.MOST_OTHER_ROUNDS + first.run.madeUp().size());
        return replay;
    }
}
