package org.larkspur.accuracy.loops;

import org.larkspur.accuracy.Asker;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.accuracy.Combined;
import org.larkspur.language.Demand;
import org.larkspur.language.Execution;
import org.larkspur.algebra.fragment.Fragment;
import java.util.List;
import org.larkspur.planner.loops.LogisticAggregate;
import org.larkspur.algebra.Matrix;
import org.larkspur.planner.ModelQuestions;
import java.util.Optional;
import org.larkspur.planner.Plan;
import org.larkspur.planner.PlannedRun;
import org.larkspur.planner.Planner;
import org.larkspur.accuracy.proof.ProvenRanges;
import org.larkspur.accuracy.proof.Recognition;
import org.larkspur.accuracy.proof.Recurrence;
import org.larkspur.planner.Reply;
import org.larkspur.accuracy.ReplySource;
import org.larkspur.accuracy.Round;
import org.larkspur.language.Rounding;
import java.util.SplittableRandom;
import org.larkspur.accuracy.proof.Unproved;

/** What one run of a script on made-up gradients shows of its descent, before the sites have done any work for that. */
final class TracedLoop {
    /** Each is asked by a pair of perturbed runs too. */
    private static final int MOST_OTHER_ROUNDS = 20;

    private final Planner planner;
    private final Recognition recognition = new Recognition();
    private final AnsweredLoop run = new AnsweredLoop(GuessedReplies.madeUp());
    private final ProvenRanges ranges = new ProvenRanges(recognition, Optional.empty(), run::find);
    private ModelQuestions questions;
    private int pointsBesideOthers;

    private TracedLoop(Planner planner) {
        this.planner = planner;
        run.telling(this::hear).running(planner.startUnplanned(ranges));
    }

    /** With the true values of the script's other aggregates. */
    static TracedLoop of(Planner planner, Plan plan, ReplySource source) throws InterruptedException {
        TracedLoop loop = new TracedLoop(planner);
        PlannedRun planned = planner.start(plan, Rounding.NONE, loop.run);
        for (int rounds = 0; !planned.questions().isEmpty(); rounds++) {
            Unproved.unless(rounds < MOST_OTHER_ROUNDS, "the script makes many other round trips");
            List<Round.Request> requests = planned.questions().stream()
                    .map(question -> new Round.Request(question, Asker.OWN))
                    .toList();
            List<Reply> replies = source.answer(new Round(requests, List::of)).stream()
                    .map(Combined::reply)
                    .toList();
            Unproved.unless(planned.answer(replies).isEmpty(), "a premise of the plan has failed");
        }
        return loop.complete();
    }

    /** With made-up values for those too, so that no site is asked. */
    static TracedLoop rehearsed(Planner planner) {
        TracedLoop loop = new TracedLoop(planner);
        SplittableRandom random = new SplittableRandom(0);
        loop.run.finish(demand -> {
            Fragment shape = demand.fragment();
            demand.supply(Cellwise.tabulate(shape.resultRows(), shape.resultCols(), (_, _) -> random.nextInt(1 << 19, 1 << 20)));
            return true;
        });
        return loop.complete();
    }

    private void hear(Demand demand, Optional<LogisticAggregate> ofLoop) {
        if (ofLoop.isEmpty()) {
            ranges.requireApartFromLoop(demand.fragment());
            pointsBesideOthers = run.points().count();
        } else {
            questions = questions == null ? planner.questionsOf(ofLoop.get().model(), demand) : questions;
            Unproved.unless(questions.cover(ofLoop.get()), "its gradients and losses are not all over the same rows and columns");
        }
    }

    private TracedLoop complete() {
        Recurrence _ = recognition.recurrence();
        return this;
    }

    Recognition recognition() {
        return recognition;
    }

    ModelQuestions questions() {
        return questions;
    }

    /** The first turn's point, which rests on no gradient. */
    Matrix start() {
        return run.points().get(run.points().turns().getFirst());
    }

    /** The script as far as its last other aggregate. */
    Execution beside(Rounding rounding) {
        return new AnsweredLoop(GuessedReplies.madeUp())
                .cutOffAfter(pointsBesideOthers + 1)
                .running(planner.startUnplanned(rounding));
    }
}
