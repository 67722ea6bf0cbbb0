package org.larkspur.accuracy.loops;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.larkspur.accuracy.ReplySource;
import org.larkspur.accuracy.proof.ProvenRanges;
import org.larkspur.accuracy.proof.Unproved;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.language.Demand;
import org.larkspur.language.Execution;
import org.larkspur.language.Fork;
import org.larkspur.language.Operands;
import org.larkspur.language.Progress;
import org.larkspur.planner.PlannedRun;
import org.larkspur.planner.loops.LogisticAggregate;
import org.larkspur.planner.loops.LogisticReader;
import org.larkspur.planner.loops.ScoreFold;

/** A run of a script whose logistic gradients and losses are answered here. It demands only its other aggregates. */
final class AnsweredLoop implements Execution {
    static final int MOST_OTHER_ROUNDS = 64;
    static final String MANY_TRIPS = "the script makes many other round trips";

    private final LoopReplies replies;
    private final LogisticReader reader = new LogisticReader();
    private final ScoreFold<Matrix> coefficients = ScoreFold.ofValues();
    private final Map<Matrix, Integer> numbers = new HashMap<>();
    private final AskedPoints points = new AskedPoints();
    private BiConsumer<Demand, LogisticAggregate> listener = (_, _) -> {};
    private Predicate<Demand> isMadeUp = _ -> false;
    private final SplittableRandom random = new SplittableRandom(0);
    private Predicate<Demand> settles = _ -> false;
    private int madeUp;
    private int lastPoint = Integer.MAX_VALUE;
    private Execution execution;

    AnsweredLoop(LoopReplies replies) {
        this.replies = replies;
    }

    AnsweredLoop running(Execution script) {
        execution = script;
        return this;
    }

    /** The listener hears of each gradient and loss before it is answered. */
    AnsweredLoop telling(BiConsumer<Demand, LogisticAggregate> newListener) {
        listener = newListener;
        return this;
    }

    /** Whichever of the other aggregates this settles is not demanded. */
    AnsweredLoop settling(Predicate<Demand> settler) {
        settles = settler;
        return this;
    }

    /** Those of the other aggregates get made-up values. */
    AnsweredLoop makingUp(Predicate<Demand> aggregates) {
        isMadeUp = aggregates;
        return this;
    }

    /** Makes the run end without outputs, and early once it has asked for more points than this. */
    AnsweredLoop cutOffAfter(int count) {
        lastPoint = count;
        return this;
    }

    AskedPoints points() {
        return points;
    }

    /** Empty if it is not one of the loop's aggregates. */
    Optional<ProvenRanges.Asked> find(Fragment aggregate) {
        return reader.read(aggregate).map(found -> {
            Matrix asked = coefficients.of(found.score());
            return new ProvenRanges.Asked(found, numbers.computeIfAbsent(asked, points::add));
        });
    }

    @Override
    public Progress advance() {
        while (points.count() <= lastPoint) {
            Progress progress = execution.advance();
            if (!(progress instanceof Progress.Waiting(List<Demand> demands))) {
                return lastPoint == Integer.MAX_VALUE ? progress : new Progress.Finished(List.of(), List.of());
            }
            List<Demand> others = new ArrayList<>();
            for (Demand demand : demands) {
                Optional<ProvenRanges.Asked> asked = find(demand.fragment());
                if (asked.isPresent()) {
                    answer(demand, asked.get());
                } else if (isMadeUp.test(demand)) {
                    makeUp(demand);
                } else if (!settles.test(demand)) {
                    others.add(demand);
                }
            }
            if (!others.isEmpty()) {
                return new Progress.Waiting(others);
            }
        }
        return new Progress.Finished(List.of(), List.of());
    }

    private void answer(Demand demand, ProvenRanges.Asked asked) {
        listener.accept(demand, asked.aggregate());
        int point = asked.point();
        double[] cells = asked.aggregate().isLoss()
                ? new double[] {replies.loss(point, points.get(point))}
                : replies.gradient(point, points.turnAt(point));
        Fragment shape = demand.fragment();
        demand.supply(Cellwise.zip(
                BinaryOp.MULTIPLY,
                new Matrix(shape.resultRows(), shape.resultCols(), cells),
                Matrix.scalar(asked.aggregate().multiple())));
    }

    private void makeUp(Demand demand) {
        Fragment shape = demand.fragment();
        madeUp++;
        demand.supply(
                Cellwise.tabulate(shape.resultRows(), shape.resultCols(), (_, _) -> random.nextInt(1 << 19, 1 << 20)));
    }

    /** How many aggregates have got made-up values. */
    int madeUp() {
        return madeUp;
    }

    /** Runs to the end, with the other aggregates answered by the plan. */
    Progress.Finished finish(Function<Execution, PlannedRun> plan, ReplySource source) {
        PlannedRun planned = plan.apply(this);
        for (int rounds = 0; !planned.questions().isEmpty(); rounds++) {
            Unproved.unless(rounds < MOST_OTHER_ROUNDS, MANY_TRIPS);
            Unproved.unless(
                    planned.answer(LoopSites.ask(source, planned.questions())).isEmpty(),
                    "a premise of the plan has failed");
        }
        return planned.result();
    }

    /** Runs to the end with no round trip. */
    Progress.Finished finish() {
        if (advance() instanceof Progress.Finished finished) {
            return finished;
        }
        throw new Unproved("its values decide what else the script asks of the sites");
    }

    /** No value is kept at the sites, since the few other aggregates would not pay for that. */
    @Override
    public Map<RowExpr, Integer> liveRows() {
        return Map.of();
    }

    /** The plan is not revised, since a rehearsal would lack the loop's answers. */
    @Override
    public List<Integer> linesSizedByData() {
        return List.of();
    }

    @Override
    public void follow(Map<Fork.Visit, Boolean> arms) {
        execution.follow(arms);
    }

    @Override
    public List<Fork> forks() {
        return execution.forks();
    }

    @Override
    public Operands operands() {
        return execution.operands();
    }
}
