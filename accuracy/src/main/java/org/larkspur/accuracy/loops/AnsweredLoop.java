package org.larkspur.accuracy.loops;

import java.util.ArrayList;
import java.util.function.BiConsumer;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.language.Demand;
import org.larkspur.language.Execution;
import org.larkspur.language.Fork;
import org.larkspur.algebra.fragment.Fragment;
import java.util.HashMap;
import java.util.List;
import org.larkspur.planner.loops.LogisticAggregate;
import org.larkspur.planner.loops.LogisticReader;
import java.util.Map;
import org.larkspur.algebra.Matrix;
import org.larkspur.language.Operands;
import java.util.Optional;
import java.util.function.Predicate;
import org.larkspur.language.Progress;
import org.larkspur.accuracy.proof.ProvenRanges;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.planner.loops.ScoreFold;
import org.larkspur.accuracy.proof.Unproved;

/** A run of a script whose logistic gradients and losses are answered here. It demands only its other aggregates. */
final class AnsweredLoop implements Execution {
    private final LoopReplies replies;
    private final LogisticReader reader = new LogisticReader();
    private final ScoreFold<Matrix> coefficients = ScoreFold.ofValues();
    private final Map<Matrix, Integer> numbers = new HashMap<>();
    private final AskedPoints points = new AskedPoints();
    private BiConsumer<Demand, Optional<LogisticAggregate>> listener = (_, _) -> {};
    private int lastPoint = Integer.MAX_VALUE;
    private Execution execution;

    AnsweredLoop(LoopReplies replies) {
        this.replies = replies;
    }

    AnsweredLoop running(Execution script) {
        execution = script;
        return this;
    }

    /** The listener hears of every demand before it is answered or passed on. */
    AnsweredLoop telling(BiConsumer<Demand, Optional<LogisticAggregate>> newListener) {
        listener = newListener;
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
                listener.accept(demand, asked.map(ProvenRanges.Asked::aggregate));
                asked.ifPresentOrElse(found -> answer(demand, found), () -> others.add(demand));
            }
            if (!others.isEmpty()) {
                return new Progress.Waiting(others);
            }
        }
        return new Progress.Finished(List.of(), List.of());
    }

    private void answer(Demand demand, ProvenRanges.Asked asked) {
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

    /** Runs to the end with no round trip. */
    Progress.Finished finish(Predicate<Demand> settles) {
        while (true) {
            switch (advance()) {
                case Progress.Finished finished -> {
                    return finished;
                }
                case Progress.Waiting(List<Demand> demands) ->
                    Unproved.unless(demands.stream().allMatch(settles), "its values decide what else the script asks of the sites");
            }
        }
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
