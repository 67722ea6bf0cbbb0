package org.larkspur.accuracy.loops;

import java.util.Collections;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.larkspur.accuracy.ReplySource;
import org.larkspur.accuracy.proof.ProvenRanges;
import org.larkspur.accuracy.proof.Recognition;
import org.larkspur.accuracy.proof.Recurrence;
import org.larkspur.accuracy.proof.Unproved;
import org.larkspur.accuracy.ranges.AggregateHistory;
import org.larkspur.algebra.Matrix;
import org.larkspur.language.Demand;
import org.larkspur.language.Execution;
import org.larkspur.language.Rounding;
import org.larkspur.planner.ModelQuestions;
import org.larkspur.planner.Plan;
import org.larkspur.planner.Planner;
import org.larkspur.planner.loops.LogisticAggregate;

/** What one run of a script on made-up gradients shows of its descent, before the sites have done any work for that. */
final class TracedLoop {
    private final Planner planner;
    private final Recognition recognition = new Recognition();

    /** These two are null once the run has ended, since they hold tens of megabytes. */
    private AnsweredLoop run = new AnsweredLoop(GuessedReplies.madeUp());

    private ProvenRanges ranges = new ProvenRanges(recognition, Optional.empty(), Optional.empty(), run::find);
    private Matrix start;
    private ModelQuestions questions;
    private final Set<AggregateHistory.Kind> restingOnLoop = new HashSet<>();
    private final Set<AggregateHistory.Kind> apartFromLoop = new HashSet<>();
    private int pointsBesideOthers;
    private boolean writesScores;

    private TracedLoop(Planner planner) {
        this.planner = planner;
        run.telling(this::hear).running(planner.startUnplanned(ranges));
    }

    /** With the true values of the aggregates that do not rest on the loop. */
    static TracedLoop of(Planner planner, Plan plan, ReplySource source) {
        TracedLoop loop = new TracedLoop(planner);
        loop.run.makingUp(loop::sorts).finish(script -> planner.start(plan, Rounding.NONE, script), source);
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

    /** For the runs that carry no ranges, and so go by where the script asks. */
    boolean restsOnLoop(Demand demand) {
        return restingOnLoop.contains(AggregateHistory.Kind.of(demand.line(), demand.fragment()));
    }

    /** Returns whether it rests on the loop. */
    private boolean sorts(Demand demand) {
        if (ranges.restsOnLoop(demand.fragment())) {
            restingOnLoop.add(AggregateHistory.Kind.of(demand.line(), demand.fragment()));
            Unproved.unless(run.madeUp() < AnsweredLoop.MOST_OTHER_ROUNDS / 2, AnsweredLoop.MANY_TRIPS);
            return true;
        }
        apartFromLoop.add(AggregateHistory.Kind.of(demand.line(), demand.fragment()));
        pointsBesideOthers = run.points().count();
        return false;
    }

    private void hear(Demand demand, LogisticAggregate aggregate) {
        questions = questions == null ? planner.questionsOf(aggregate.model(), demand) : questions;
        Unproved.unless(
                questions.cover(aggregate), "its gradients and losses are not all over the same rows and columns");
    }

    private TracedLoop complete() {
        writesScores = run.madeUp() > 0 && !ranges.errors().stream().allMatch(Double::isFinite);
        Unproved.unless(
                Collections.disjoint(restingOnLoop, apartFromLoop),
                "one aggregate is taken both with and without its coefficients");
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

    Recognition recognition() {
        return recognition;
    }

    ModelQuestions questions() {
        return questions;
    }

    /** The first turn's point, which rests on no gradient. */
    Matrix start() {
        return start;
    }

    /** The script as far as its last other aggregate. */
    Execution beside(Rounding rounding) {
        return new AnsweredLoop(GuessedReplies.madeUp())
                .makingUp(this::restsOnLoop)
                .cutOffAfter(pointsBesideOthers + 1)
                .running(planner.startUnplanned(rounding));
    }
}
