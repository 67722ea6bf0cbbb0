package org.larkspur.accuracy.loops;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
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
import org.larkspur.planner.loops.LogisticAggregate;
import org.larkspur.planner.loops.LogisticReader;
import org.larkspur.planner.loops.ScoreFold;

/** A run of a script whose logistic gradients and losses are answered here. It demands only its other aggregates. */
final class AnsweredLoop implements Execution, ProvenRanges.Loop {

    private final LoopReplies replies;
    private final OwnModel model;
    private final LogisticReader reader = new LogisticReader();
    private final ScoreFold<Matrix> coefficients = ScoreFold.ofValues();
    private final Map<Matrix, Integer> numbers = new HashMap<>();
    private final AskedPoints points = new AskedPoints();
    private Consumer<LogisticAggregate> listener = _ -> {};
    private Predicate<Demand> isMadeUp = _ -> false;
    private final SplittableRandom random = new SplittableRandom(0);
    private Predicate<Demand> settles = _ -> false;
    private final List<Demand> madeUp = new ArrayList<>();
    private int lastPoint = Integer.MAX_VALUE;
    private Execution execution;

    AnsweredLoop(LoopReplies replies, OwnModel model) {
        this.replies = replies;
        this.model = model;
    }

    AnsweredLoop running(Execution script) {
        execution = script;
        return this;
    }

    /** The listener hears of each gradient and loss before it is answered. */
    AnsweredLoop telling(Consumer<LogisticAggregate> newListener) {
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

    @Override
    public Optional<ProvenRanges.Asked> find(Fragment aggregate) {
        return reader.read(aggregate).filter(model::has).map(found -> {
            Matrix asked = coefficients.of(found.score());
            return new ProvenRanges.Asked(found, numbers.computeIfAbsent(asked, points::add));
        });
    }

    @Override
    public Set<Double> clamps() {
        return reader.clamps();
    }

    /** If the aggregate is a loss of any model, what the function makes of it and its coefficients. */
    <T> Optional<T> asLoss(Fragment aggregate, BiFunction<LogisticAggregate, Matrix, Optional<T>> function) {
        return reader.read(aggregate)
                .filter(LogisticAggregate::isLoss)
                .flatMap(found -> function.apply(found, coefficients.of(found.score())));
    }

    @Override
    public Progress advance() {
        while (points.count() <= lastPoint) {
            Progress progress = execution.advance();
            if (!(progress instanceof Progress.Waiting(List<Demand> demands))) {
                return lastPoint == Integer.MAX_VALUE ? progress : new Progress.Finished(List.of(), List.of());
            }
            demands.forEach(demand -> reader.read(demand.fragment()).ifPresent(found -> model.learn(demand, found)));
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
        listener.accept(asked.aggregate());
        int point = asked.point();
        double[] cells = asked.aggregate().isLoss()
                ? new double[] {replies.loss(point, points.get(point))}
                : asked.aggregate().part().of(replies.gradient(point, points.turnAt(point)));
        Fragment shape = demand.fragment();
        demand.supply(Cellwise.zip(
                BinaryOp.MULTIPLY,
                new Matrix(shape.resultRows(), shape.resultCols(), cells),
                Matrix.scalar(asked.aggregate().multiple())));
    }

    private void makeUp(Demand demand) {
        Fragment shape = demand.fragment();
        madeUp.add(demand);
        demand.supply(
                Cellwise.tabulate(shape.resultRows(), shape.resultCols(), (_, _) -> random.nextInt(1 << 19, 1 << 20)));
    }

    /** The aggregates that have got made-up values. */
    List<Demand> madeUp() {
        return madeUp;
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
