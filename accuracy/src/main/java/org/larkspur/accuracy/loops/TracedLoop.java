package org.larkspur.accuracy.loops;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.larkspur.accuracy.ReplySource;
import org.larkspur.accuracy.proof.PlainSumErrors;
import org.larkspur.accuracy.proof.ProvenRanges;
import org.larkspur.accuracy.proof.Recognition;
import org.larkspur.accuracy.proof.Recurrence;
import org.larkspur.accuracy.proof.Unproved;
import org.larkspur.accuracy.ranges.AggregateHistory;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.language.Demand;
import org.larkspur.language.Execution;
import org.larkspur.language.Rounding;
import org.larkspur.planner.ModelQuestions;
import org.larkspur.planner.Plan;
import org.larkspur.planner.PlannedRun;
import org.larkspur.planner.Planner;
import org.larkspur.planner.loops.LogisticAggregate;

/** What one run of a script on made-up gradients shows of its descent, before the sites have done any work for that. */
final class TracedLoop {
    /** The aggregates of its scores are asked at once, with at most so many steps in all their recipes. */
    private static final int MOST_STEPS_SCORED = 1 << 16;

    private final Planner planner;
    private final OwnModel model;
    private final Recognition recognition = new Recognition();

    /** These two are null once the run has ended, since they hold tens of megabytes. */
    private AnsweredLoop run;

    private ProvenRanges ranges;
    private Matrix start;

    private final Set<AggregateHistory.Kind> restingOnLoop = new HashSet<>();

    /** How often each was taken before it rested on the loop, as one is in the first turn. */
    private final Map<AggregateHistory.Kind, Integer> apartFromLoop = new HashMap<>();

    private Set<Lineage> compensated = Set.of();
    private int pointsBesideOthers;
    private int stepsScored;
    private boolean writesScores;

    private TracedLoop(Planner planner) {
        this.planner = planner;
        this.model = new OwnModel(planner);
        this.run = answering(GuessedReplies.madeUp());
        this.ranges = new ProvenRanges(recognition, Optional.empty(), Optional.empty(), run);
        run.telling(this::hear).running(planner.startUnplanned(ranges));
    }

    /** With the true values of the aggregates that do not rest on the loop. */
    static TracedLoop of(Planner planner, Plan plan, ReplySource source) {
        TracedLoop loop = new TracedLoop(planner);
        PlannedRun planned = planner.start(plan, Rounding.NONE, loop.run.makingUp(loop::sorts));
        LoopSites.finish(planned, source, LoopSites.MOST_OTHER_ROUNDS);
        loop.compensated = planned.compensatedSums();
        return loop.complete();
    }

    /** With made-up values for those too, so that no site is asked. */
    static TracedLoop rehearsed(Planner planner) {
        TracedLoop loop = new TracedLoop(planner);
        loop.run
                .makingUp(demand -> {
                    boolean _ = loop.sorts(demand);
                    return true;
                })
                .finish();
        return loop.complete();
    }

    AnsweredLoop answering(LoopReplies replies) {
        return new AnsweredLoop(replies, model);
    }

    /** For one run that carries no ranges, and so goes by where the script asks. */
    Predicate<Demand> restingOnLoop() {
        Map<AggregateHistory.Kind, Integer> seen = new HashMap<>();
        return demand -> {
            AggregateHistory.Kind kind = AggregateHistory.Kind.of(demand.line(), demand.fragment());
            return restingOnLoop.contains(kind)
                    && seen.merge(kind, 1, Integer::sum) > apartFromLoop.getOrDefault(kind, 0);
        };
    }

    /** Returns whether it rests on the loop. */
    private boolean sorts(Demand demand) {
        AggregateHistory.Kind kind = AggregateHistory.Kind.of(demand.line(), demand.fragment());
        if (ranges.restsOnLoop(demand.fragment())) {
            restingOnLoop.add(kind);
            stepsScored += RowExpr.inputsFirst(demand.fragment().roots()).size();
            Unproved.unless(stepsScored <= MOST_STEPS_SCORED, LoopSites.MANY_TRIPS);
            return true;
        }
        Unproved.unless(!restingOnLoop.contains(kind), "one aggregate is taken both with and without its coefficients");
        apartFromLoop.merge(kind, 1, Integer::sum);
        pointsBesideOthers = run.points().count();
        return false;
    }

    private void hear(LogisticAggregate aggregate) {
        Unproved.unless(
                questions().cover(aggregate), "its gradients and losses are not all over the same rows and columns");
    }

    private TracedLoop complete() {
        writesScores = !run.madeUp().isEmpty() && !ranges.errors().stream().allMatch(Double::isFinite);
        Unproved.unless(!writesScores || run.madeUp().size() <= LoopSites.MOST_OTHER_ROUNDS / 2, LoopSites.MANY_TRIPS);

        Recurrence _ = recognition.recurrence();
        start = run.points().get(run.points().turns().getFirst());
        run = null;
        ranges = null;
        return this;
    }

    /** Whether an output rests on an aggregate of the loop's values, other than a gradient or a loss. */
    boolean writesScores() {
        return writesScores;
    }

    /** For one run. */
    PlainSumErrors plainSums() {
        return new PlainSumErrors(compensated, planner::rowsOf);
    }

    Recognition recognition() {
        return recognition;
    }

    ModelQuestions questions() {
        return model.questions();
    }

    /** The first turn's point, which rests on no gradient. */
    Matrix start() {
        return start;
    }

    /** The script as far as its last other aggregate. Its model is its own, if rounded values go into the columns. */
    Execution beside(Rounding rounding) {
        return new AnsweredLoop(GuessedReplies.madeUp(), new OwnModel(planner))
                .makingUp(restingOnLoop())
                .cutOffAfter(pointsBesideOthers + 1)
                .running(planner.startUnplanned(rounding));
    }
}
