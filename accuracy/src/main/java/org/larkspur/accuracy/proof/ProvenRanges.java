package org.larkspur.accuracy.proof;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.ranges.RangedMatrix;
import org.larkspur.language.Progress;
import org.larkspur.language.RangeObserver;
import org.larkspur.language.Rounding;
import org.larkspur.planner.loops.LogisticAggregate;
import org.larkspur.planner.loops.LogisticModel;
import org.larkspur.planner.loops.LogisticReader;
import org.larkspur.planner.loops.Part;
import org.larkspur.planner.loops.Score;

/** Gives one run of a script the ranges that a proof of its descent leaves, and notes how wide those of its outputs are. */
public final class ProvenRanges implements RangeObserver, Rounding {
    private final LoopErrors turns;
    private final Optional<Beside> others;
    private final Optional<Scored> scored;
    private final Loop loop;
    private final SentValues sent = new SentValues();
    private final RowErrors rows = new RowErrors(sent);
    private final LoopValues values;
    private final Set<LogisticModel> covered = new HashSet<>();
    private final List<Double> errors = new ArrayList<>();
    private Score lastScore;
    private LinearError lastGradient;

    /** A gradient or a loss, and the number of its point. */
    public record Asked(LogisticAggregate aggregate, int point) {}

    /** Tells the loop's aggregates from the others. */
    public interface Loop {
        Optional<Asked> find(Fragment aggregate);

        /** See {@link LogisticReader#clamps}. */
        Set<Double> clamps();
    }

    /** Bounds the aggregates that do not rest on the loop. */
    public record Beside(RangeObserver measured, PlainSumErrors sums) {}

    /** Bounds the other aggregates that rest on the loop's values: a loss by its gradient, and all else by ranges. */
    public record Scored(Function<Fragment, Optional<HeldOutLoss>> losses, RangeObserver ranges) {}

    /**
     * @param others gives the ranges of the aggregates beside the loop. Without it they are exact
     * @param scored without it, those aggregates may be anything
     */
    public ProvenRanges(LoopErrors turns, Optional<Beside> others, Optional<Scored> scored, Loop loop) {
        this.turns = turns;
        this.others = others;
        this.scored = scored;
        this.loop = loop;
        this.values = new LoopValues(turns, sent);
    }

    /** Once the script has ended, a bound on each output's relative error. It may be NaN. */
    public List<Double> errors() {
        rows.requireStillFixed();
        Unproved.unless(
                loop.clamps().stream().allMatch(limit -> sent.radiusSoFar(limit) <= LogisticReader.PLAY_OF_A_CLAMP),
                "rounding may decide where it clamps its scores");
        return errors;
    }

    public boolean restsOnLoop(Fragment aggregate) {
        return sent.restsOnLoop(aggregate);
    }

    @Override
    public boolean comparesArms() {
        return false;
    }

    @Override
    public boolean proves() {
        return true;
    }

    @Override
    public void broadcasts(RangedMatrix value, Optional<Matrix> samples) {
        sent.add(value, values.restsOnLoop(value));
        scored.ifPresent(bounds -> bounds.ranges.broadcasts(value, samples));
        if (!values.restsOnLoop(value)) {
            values.broadcasts(value);
            others.ifPresent(beside -> beside.measured.broadcasts(value, samples));
        }
    }

    @Override
    public RangedMatrix computes(Supplier<Operation> operation, Supplier<RangedMatrix> byCells) {
        return values.computes(operation.get(), byCells);
    }

    @Override
    public RangedMatrix aggregate(Fragment aggregate, Matrix answer, Place place) {
        return loop.find(aggregate).map(asked -> ofLoop(asked, answer)).orElseGet(() -> {
            if (restsOnLoop(aggregate)) {
                return scored.map(bounds -> bounds.losses
                                .apply(aggregate)
                                .map(loss -> heldOut(loss, answer))
                                .orElseGet(() -> bounds.ranges.aggregate(aggregate, answer, place)))
                        .map(ranges -> values.note(ranges, Norms.ofRanges(ranges)))
                        .orElseGet(() -> values.unbounded(answer));
            }
            return others.map(beside ->
                            beside.sums.narrowed(aggregate, beside.measured.aggregate(aggregate, answer, place), sent))
                    .orElseGet(() -> RangedMatrix.exact(answer));
        });
    }

    private RangedMatrix heldOut(HeldOutLoss found, Matrix answer) {
        LogisticAggregate aggregate = found.aggregate();
        rows.requireCovered(aggregate.model());
        double ofSpelling = Math.abs(answer.get(0, 0) / aggregate.multiple() - found.loss());
        return ofLoss(aggregate, answer, ofSpelling + found.radius(values.at(aggregate.score()), rows));
    }

    /** @param ofSum the radius of the loss before the script's multiple */
    private RangedMatrix ofLoss(LogisticAggregate aggregate, Matrix answer, double ofSum) {
        double multiple = Math.abs(aggregate.multiple());
        double ofMultiple = radiusOfMultiple(aggregate);
        double radius = (multiple + ofMultiple) * ofSum
                + (ofMultiple / multiple + 4 * Norms.PLACE) * Math.abs(answer.get(0, 0));
        Unproved.unless(Double.isFinite(radius), "its loss is not finite");
        return values.note(LoopValues.around(answer, radius), radius);
    }

    private double radiusOfMultiple(LogisticAggregate aggregate) {
        double radius = rows.of(aggregate.scale()).getFirst().radius();
        Unproved.unless(
                radius < Math.abs(aggregate.multiple()) / 2,
                "it scales its residuals by a value that is only rounding, or changes with the loop");
        return radius;
    }

    private RangedMatrix ofLoop(Asked asked, Matrix answer) {
        LogisticAggregate aggregate = asked.aggregate;
        if (covered.add(aggregate.model())) {
            rows.requireCovered(aggregate.model());
            turns.describe(aggregate.model(), rows);
        }
        LoopValues.Vector at = values.at(aggregate.score());
        LoopErrors.Point point = new LoopErrors.Point(asked.point, at.value(), at.error(), at.radius());
        if (aggregate.isLoss()) {
            return ofLoss(aggregate, answer, turns.lossAt(point));
        }
        if (lastScore == null || !lastScore.isAt(aggregate.score())) {
            lastGradient = LinearError.of(turns.sources.addGradient(turns.gradientAt(point)));
            lastScore = aggregate.score();
        }
        LinearError error =
                aggregate.part() == Part.ALL ? lastGradient : lastGradient.only(LoopValues.groupOf(aggregate.part()));
        Matrix number = Matrix.scalar(aggregate.multiple());
        LoopValues.Vector gradient = new LoopValues.Vector(
                Cellwise.zip(BinaryOp.DIVIDE, answer, number), error, error.length(turns.sources));
        return values.note(values.scaled(BinaryOp.MULTIPLY, gradient, number, radiusOfMultiple(aggregate), answer));
    }

    @Override
    public void writes(Progress.Output output, RangedMatrix value) {
        double radius = values.radiusOf(value);
        double size = Norms.of(value.value().values());
        errors.add(Double.isFinite(size) ? Math.max(radius == 0 ? 0 : radius / size, Norms.PLACE) : Double.NaN);
    }

    @Override
    public double disturb(double value, double magnitude) {
        return value;
    }

    @Override
    public boolean isExact() {
        return true;
    }

    @Override
    public Optional<RangeObserver> ranges() {
        return Optional.of(this);
    }

    /** Two turns with the same bits share an answer, but not its error, so each gets a copy. */
    @Override
    public Matrix aggregate(Asking place, Fragment aggregate, Matrix answer) {
        return new Matrix(answer.rows(), answer.cols(), answer.values().clone());
    }
}
