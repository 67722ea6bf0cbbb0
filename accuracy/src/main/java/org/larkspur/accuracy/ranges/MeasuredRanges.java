package org.larkspur.accuracy.ranges;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.ranges.Range;
import org.larkspur.kernels.ranges.RangedMatrix;
import org.larkspur.kernels.ranges.SolverRanges;
import org.larkspur.kernels.ranges.SumRanges;
import org.larkspur.language.Progress;
import org.larkspur.language.RangeObserver;

/**
 * Gives one replay its aggregates' ranges, and judges its outputs. No site tells a width, so the full range is measured: it
 * is as far as the perturbed runs would have gone with errors of {@link SumRanges#MOST_PLACES} last places. That is sound
 * where the recipe is nearly linear. Where it may not be, the sites are to confirm that no kink in the rows reaches further
 * than the amplified runs did.
 */
public final class MeasuredRanges implements RangeObserver {
    private static final double PLACE = Math.ulp(1.0);
    private static final double KEPT_AFTER_LOOPS = 0x1p-44;
    private static final int ALLOWED_PLACES = 8192;
    private static final double SMALL_KINK = 0x1p-32;
    private static final int MOST_CELLS_ALLOWED_SINGLY = 4096;

    private static final int MOST_CHECKS_OF_A_LOOP = 4;
    private static final long MOST_CELLS_OF_CHECKS = 1 << 20;

    private static final String HINT = "Compare with a margin, put a threshold between two possible values, and do not "
            + "divide by, or take the root of, what may be zero. Print a residual that should be zero, and do not write it.";

    /** What the sites have said of a check. */
    public enum Finding {
        CONFIRMED,
        REFUTED,
        /** They could not be asked, or refused for another reason. */
        UNKNOWN
    }

    private final AggregateHistory history;
    private final double tolerance;
    private final Set<Lineage> widened;
    private final Function<Lineage, Finding> findings;
    private final BroadcastRanges broadcasts = new BroadcastRanges();
    private final Map<Lineage, WantedCheck> wanted = new LinkedHashMap<>();
    private final Map<AggregateHistory.Kind, Integer> turnsSeen = new HashMap<>();
    private long cellsOfChecks;

    /**
     * @param widened the aggregates whose first checks the sites have refused. They are allowed a small kink, which goes on with them
     * @param findings by the lineage of a check
     */
    public MeasuredRanges(
            AggregateHistory history, double tolerance, Set<Lineage> widened, Function<Lineage, Finding> findings) {
        this.widened = widened;
        this.history = history;
        this.tolerance = tolerance;
        this.findings = findings;
    }

    /** The checks that the replay has relied on. */
    public List<WantedCheck> wanted() {
        return new ArrayList<>(wanted.values());
    }

    @Override
    public boolean proves() {
        return false;
    }

    @Override
    public void broadcasts(RangedMatrix value) {
        broadcasts.add(value);
    }

    @Override
    public RangedMatrix aggregate(Fragment aggregate, Matrix answer, Place place) {
        AggregateHistory.Entry entry = history.entryOf(aggregate);
        boolean late = place.inLoop()
                && turnsSeen.merge(AggregateHistory.Kind.of(place.line(), aggregate), 1, Integer::sum)
                        > MOST_CHECKS_OF_A_LOOP;
        boolean kinked = !widened.isEmpty() && widened.contains(aggregate.lineage());
        Matrix allowance = allowance(entry, answer, kinked);
        Optional<RangeCheck> check =
                late ? Optional.empty() : broadcasts.checkOf(aggregate, RangeCheck.Scope.KINK, forTheWire(allowance));
        if (check.isPresent() && !mayTrust(check.get(), place)) {
            return RangedMatrix.anything(answer);
        }
        boolean rounds = !(aggregate instanceof Fragment.Extremes)
                || check.map(known -> known.rounded()[known.roots().getFirst()]).orElse(false);
        boolean squares = Squares.areSummedBy(aggregate);
        boolean gram = Squares.areOnTheDiagonalOf(aggregate);
        RangedMatrix.Builder ranges = new RangedMatrix.Builder(answer);
        for (int cell = 0; cell < answer.values().length; cell++) {
            double value = answer.values()[cell];
            double radius = SumRanges.MOST_PLACES * entry.moved(cell);
            // The runs of a loop may have drifted apart on their ways to one result.
            radius = place.restsOnLoop() ? Math.min(radius, KEPT_AFTER_LOOPS * Math.abs(value)) : radius;
            if (Double.isInfinite(radius) && !place.restsOnLoop()) {
                ranges.both(cell, Range.ANYTHING);
            } else if (Double.isFinite(value)) {
                radius = Math.max(
                        radius,
                        rounds && value != Math.rint(value) ? SumRanges.MOST_PLACES * PLACE * Math.abs(value) : 0);
                boolean neverNegative =
                        (squares || (gram && cell % (answer.cols() + 1) == 0)) && !entry.wasNegative(cell);
                double least = neverNegative ? 0 : Double.NEGATIVE_INFINITY;
                double kink = kinked && !place.inLoop() ? allowance.values()[cell] : 0;
                ranges.full(cell, new Range(Math.max(least, value - radius - kink), value + radius + kink));
                ranges.kink(cell, new Range(Math.max(least, value - kink), value + kink));
            }
        }
        return broadcasts.traced(aggregate, ranges.build());
    }

    private boolean mayTrust(RangeCheck check, Place place) {
        Hazard hazard = Hazard.of(check);
        if (hazard == Hazard.NONE || (hazard == Hazard.CURVE && place.inLoop())) {
            return true;
        }
        Lineage name = check.lineage();
        if (wanted.size() < RangeCheck.MOST_IN_A_STEP
                && cellsOfChecks < MOST_CELLS_OF_CHECKS
                && !wanted.containsKey(name)) {
            wanted.put(name, new WantedCheck(check, place.line()));
            cellsOfChecks += check.allowance().values().length
                    + check.steps().stream()
                            .mapToLong(step -> step.ends().values().length)
                            .sum();
        }
        return switch (wanted.containsKey(name) ? findings.apply(name) : Finding.UNKNOWN) {
            case CONFIRMED -> true;
            case REFUTED -> false;
            case UNKNOWN -> hazard != Hazard.KINK;
        };
    }

    private static Matrix allowance(AggregateHistory.Entry entry, Matrix answer, boolean kinked) {
        return Cellwise.tabulate(answer.rows(), answer.cols(), (row, col) -> {
            double size = Math.abs(answer.get(row, col));
            double measured = ALLOWED_PLACES * Math.max(entry.moved(row * answer.cols() + col), PLACE * size);
            return Double.isFinite(size)
                    ? Math.max(measured, kinked ? SMALL_KINK * size : 0)
                    : RangeCheck.ANY_FINITE_WIDTH;
        });
    }

    /** The cells of a large aggregate are all allowed the mean of what each might be. */
    private static Matrix forTheWire(Matrix allowance) {
        return allowance.values().length <= MOST_CELLS_ALLOWED_SINGLY
                ? allowance
                : Matrix.scalar(Arrays.stream(allowance.values())
                        .filter(cell -> cell < RangeCheck.ANY_FINITE_WIDTH)
                        .average()
                        .orElse(RangeCheck.ANY_FINITE_WIDTH));
    }

    @Override
    public void writes(Progress.Output output, RangedMatrix value) {
        double size = SolverRanges.norm(value.value().values());
        double kink = SolverRanges.norm(value.radii(value.kink()).values());
        if (!(kink <= tolerance * size)) {
            throw new LarkspurException(
                    ErrorCode.NUMERICALLY_UNSTABLE,
                    "rounding alone decides a jump, a pole or a clamp on the way to output '" + output.name() + "'",
                    HINT,
                    output.line());
        }
    }
}
