package org.larkspur.accuracy.ranges;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.GateProbe;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.ranges.Range;
import org.larkspur.kernels.ranges.RangedMatrix;
import org.larkspur.kernels.ranges.SolverRanges;
import org.larkspur.kernels.ranges.SumRanges;
import org.larkspur.language.Progress;
import org.larkspur.language.RangeObserver;
import org.larkspur.language.Rounding;

/**
 * Gives one replay its aggregates' ranges, and judges its outputs. No site tells a width, so the full range is measured: it
 * is as far as the perturbed runs would have gone with errors of {@link SumRanges#MOST_PLACES} last places. That is sound
 * where the recipe is nearly linear. Where it may not be, the sites are to confirm that no kink in the rows reaches further
 * than the amplified runs did.
 */
public final class MeasuredRanges implements RangeObserver {
    private static final double PLACE = Math.ulp(1.0);
    private static final int ALLOWED_PLACES = 8192;
    private static final double SMALL_KINK = 0x1p-32;
    private static final double KINK_OF_A_PART = 0x1p-36;
    private static final int MOST_CELLS_ALLOWED_SINGLY = 4096;

    /** A loop that takes a column at a time has a new aggregate in each turn, and its curves are checked in only so many. */
    private static final int FEW_CHECKS = 16;

    private static final int CELLS_OF_A_STEP = 16;
    private static final int CELLS_OF_A_WHOLE_SUM = 64;

    private static final String HINT = "Compare with a margin, put a threshold between two possible values, and do not "
            + "divide by, or take the root of, what may be zero. Print a residual that should be zero, and do not write it.";

    /** What the sites have said of a check. */
    public enum Finding {
        CONFIRMED,
        REFUTED,
        /** They could not be asked, or refused for another reason. */
        UNKNOWN,
        /** The replay only finds out whether it is worth asking. */
        NOT_YET_ASKED
    }

    private final AggregateHistory history;
    private final double tolerance;
    private final Assumptions assumptions;
    private final Function<Fragment, List<Fragment>> parts;
    private final Function<Lineage, Finding> findings;
    private final BroadcastRanges broadcasts = new BroadcastRanges();
    private final Map<Lineage, WantedCheck> wanted = new LinkedHashMap<>();
    private final Map<Lineage, WholeSum> wholeSums = new LinkedHashMap<>();
    private final UncheckedRecipes unchecked = new UncheckedRecipes(broadcasts::endsOf);
    private final Map<AggregateHistory.Kind, Turns> turnsSeen = new HashMap<>();
    private long cellsOfChecks;
    private boolean leftAHazardUnchecked;
    private boolean passedOnAKink;
    private OptionalInt uncheckedLine = OptionalInt.empty();

    /**
     * @param parts gives the sums that are checked in place of an aggregate over several groups of sites
     * @param findings by the lineage of a check
     */
    public MeasuredRanges(
            AggregateHistory history,
            double tolerance,
            Assumptions assumptions,
            Function<Fragment, List<Fragment>> parts,
            Function<Lineage, Finding> findings) {
        this.parts = parts;
        this.assumptions = assumptions;
        this.history = history;
        this.tolerance = tolerance;
        this.findings = findings;
    }

    /** The checks that the replay has relied on. */
    public List<WantedCheck> wanted() {
        return new ArrayList<>(wanted.values());
    }

    /** Whether it met a recipe with a jump, a clamp, a pole or an edge that the sites have not checked. */
    public boolean leftAHazardUnchecked() {
        return leftAHazardUnchecked || broadcasts.mayHaveForgotten();
    }

    /** The line of the first aggregate that stands for anything only because no site has checked it. */
    public OptionalInt uncheckedLine() {
        return uncheckedLine;
    }

    /** The memory of the checks that it has gathered, in doubles. */
    public long cells() {
        return cellsOfChecks + (long) CELLS_OF_A_WHOLE_SUM * wholeSums.size();
    }

    /** Whether the kink of a broadcast value has widened an aggregate beyond what the runs measured. */
    public boolean passedOnAKink() {
        return passedOnAKink;
    }

    public List<WholeSum> wholeSums() {
        return new ArrayList<>(wholeSums.values());
    }

    @Override
    public boolean relatesErrors() {
        return assumptions.relatesErrors();
    }

    @Override
    public boolean proves() {
        return false;
    }

    @Override
    public void broadcasts(RangedMatrix value, Optional<Matrix> errors) {
        broadcasts.add(value, errors);
    }

    @Override
    public void broadcastsLooseZero(Matrix value) {
        broadcasts.addLooseZero(value);
    }

    @Override
    public List<Matrix> counterparts(Rounding.LoopStep step, Matrix value) {
        return history.counterparts(step, value);
    }

    @Override
    public RangedMatrix aggregate(Fragment aggregate, Matrix answer, Place place) {
        if (GateProbe.asksForADecision(aggregate)) {
            return new RangedMatrix.Builder(answer).build();
        }
        AggregateHistory.Entry entry = history.entryOf(aggregate);
        Turns turns = place.inLoop()
                ? turnsSeen.computeIfAbsent(AggregateHistory.Kind.of(place.line(), aggregate), _ -> new Turns())
                : new Turns();
        if (assumptions.refuted().contains(aggregate.lineage())) {
            turns.refute();
        }
        boolean late = place.restsOnLoop() && turns.nextIsLate();
        boolean kinked = assumptions.allowsSmallKinks() && assumptions.refuted().contains(aggregate.lineage());
        BitSet doubts = doubts(aggregate, entry, place);
        Matrix allowance = allowance(entry, answer, kinked, assumptions.kinksWholeSums() && !doubts.isEmpty());
        Optional<RangeCheck> recipe = broadcasts
                .checkOf(aggregate, RangeCheck.Scope.KINK, forTheWire(allowance))
                .or(() -> unchecked.needsTheSites(aggregate)
                        ? broadcasts.checkOf(
                                aggregate, RangeCheck.Scope.KINK, forTheWire(allowance), RangeCheck.MOST_STEPS)
                        : Optional.empty());
        boolean settled = recipe.isPresent() && place.restsOnLoop() && turns.hasSettledAt(recipe.get());
        boolean newNoise = recipe.isPresent() && place.restsOnLoop() && turns.hasNewNoiseIn(recipe.get());
        boolean nearPole = place.restsOnLoop()
                && !settled
                && (newNoise || recipe.filter(Poles::mayBeMetIn).isPresent());
        Optional<RangeCheck> check = recipe.filter(
                found -> !late || nearPole || (!settled && (Hazard.jumps(found) || Turns.hasFewDigitsIn(found))));
        Hazard mildestChecked = !place.restsOnLoop() || turns.isRefuted()
                ? (recipe.filter(found -> Hazard.mayHaveOverflowed(found, answer))
                                .isPresent()
                        ? Hazard.NONE
                        : Hazard.SMOOTH)
                : nearPole || (turns.isFirst() && wanted.size() < FEW_CHECKS) ? Hazard.CURVE : Hazard.CLAMP;
        boolean trusted = recipe.isEmpty()
                ? mayLeaveToTheRuns(aggregate, place, late ? Hazard.JUMP : mildestChecked)
                : check.isEmpty() || mayTrust(check.get(), place, mildestChecked);
        if (!trusted) {
            passedOnAKink = true;
            return RangedMatrix.anything(answer);
        }
        boolean rounds = !(aggregate instanceof Fragment.Extremes)
                || check.map(known -> known.rounded()[known.roots().getFirst()])
                        .orElseGet(() ->
                                recipe.isEmpty() && unchecked.of(aggregate).rounded());

        boolean squares = Squares.areSummedBy(aggregate);
        boolean gram = Squares.areOnTheDiagonalOf(aggregate);
        Optional<RangeCheck> onWholeSums = check.filter(this::restsOnUnconfirmedKink);
        RangedMatrix.Builder ranges = new RangedMatrix.Builder(answer);
        for (int cell = 0; cell < answer.values().length; cell++) {
            double value = answer.values()[cell];
            double radius = SumRanges.MOST_PLACES * entry.movedAtMost(cell);
            radius = place.restsOnLoop() ? turns.radiusIfCarried(value, radius) : radius;
            if (Double.isInfinite(radius) && !place.restsOnLoop()) {
                ranges.both(cell, Range.ANYTHING);
            } else if (Double.isFinite(value)) {
                boolean doubted = doubts.get(cell);
                boolean inexact =
                        (rounds && value != Math.rint(value) && !broadcasts.isExactExtreme(aggregate, cell, value))
                                || doubted;
                double size = doubted ? entry.sizeOfTerms(cell) : Math.abs(value);
                radius = Math.max(radius, inexact ? SumRanges.MOST_PLACES * PLACE * size : 0);
                boolean neverNegative =
                        (squares || (gram && cell % (answer.cols() + 1) == 0)) && !entry.wasNegative(cell);
                double least = neverNegative ? 0 : Double.NEGATIVE_INFINITY;
                double kink = kinked && !place.inLoop() ? allowance.values()[cell] : 0;
                if (value == 0 && radius == 0 && onWholeSums.isPresent()) {
                    double reach = WholeSums.reachInto(onWholeSums.get(), cell);
                    passedOnAKink |= reach > 0;
                    kink += neverNegative ? reach * reach : reach;
                }
                ranges.full(cell, new Range(Math.max(least, value - radius - kink), value + radius + kink));
                kink += doubted && assumptions.kinksWholeSums() ? radius : 0;
                ranges.kink(cell, new Range(Math.max(least, value - kink), value + kink));
            }
        }
        RangedMatrix measured = ranges.build();
        turns.note(measured);
        return broadcasts.traced(aggregate, measured);
    }

    /** No run has moved a whole sum, so none has moved what is computed from it, such as the spread about its mean. */
    private boolean restsOnUnconfirmedKink(RangeCheck check) {
        return assumptions.kinksWholeSums()
                && check.steps().stream().anyMatch(RangeCheck.Step::hasKink)
                && !Hazard.jumps(check)
                && EnumSet.of(Finding.UNKNOWN, Finding.NOT_YET_ASKED).contains(findings.apply(check.lineage()));
    }

    /** The whole cells that are not to be taken for exact. */
    private BitSet doubts(Fragment aggregate, AggregateHistory.Entry entry, Place place) {
        Optional<WholeSum> sum = WholeSums.inDoubt(aggregate, place.line(), entry);
        sum.ifPresent(found -> wholeSums.put(aggregate.lineage(), found));
        return sum.map(assumptions.rounded()::of).orElseGet(BitSet::new);
    }

    /** Of a recipe that no site has checked. */
    private boolean mayLeaveToTheRuns(Fragment aggregate, Place place, Hazard mildestChecked) {
        UncheckedRecipes.Traits traits = unchecked.of(aggregate);
        leftAHazardUnchecked |= traits.hazard().compareTo(mildestChecked) >= 0 && traits.hazard() != Hazard.SMOOTH;
        boolean needsTheSites = unchecked.needsTheSites(aggregate);
        if (needsTheSites && uncheckedLine.isEmpty()) {
            uncheckedLine = OptionalInt.of(place.line());
        }
        return !needsTheSites;
    }

    private boolean mayTrust(RangeCheck check, Place place, Hazard mildestChecked) {
        Hazard hazard = Hazard.of(check);
        if (hazard.compareTo(mildestChecked) < 0) {
            return true;
        }
        // The ranges have only narrowed since, unless they have been given a kink.
        if (assumptions.confirmed().contains(check.fragment().lineage())
                && check.steps().stream().noneMatch(RangeCheck.Step::hasKink)) {
            return true;
        }
        boolean trusted = true;
        List<Fragment> ownParts = parts.apply(check.fragment());
        for (Fragment part : ownParts) {
            trusted &= broadcasts
                    .checkOf(part, RangeCheck.Scope.SHARE_OF_KINK, Matrix.scalar(KINK_OF_A_PART))
                    .map(ofPart -> mayTrust(ofPart, place, mildestChecked))
                    .orElseGet(() -> mayLeaveToTheRuns(part, place, mildestChecked));
        }
        Lineage name = check.lineage();
        WantedCheck one = new WantedCheck(check, place.line());
        if (wanted.putIfAbsent(name, one) == null) {
            cellsOfChecks +=
                    one.cells() + (long) CELLS_OF_A_STEP * check.steps().size();
        }
        boolean unsuspected = hazard != Hazard.KINK
                && !assumptions.refuted().contains(check.fragment().lineage());
        return trusted
                && switch (findings.apply(name)) {
                    case CONFIRMED -> true;
                    case REFUTED -> false;
                    case NOT_YET_ASKED -> unsuspected;
                    case UNKNOWN ->
                        unsuspected
                                && (!ownParts.isEmpty() || mayLeaveToTheRuns(check.fragment(), place, mildestChecked));
                };
    }

    /** @param hasFractions whether its whole cells have been rounded, at the size of their terms */
    private static Matrix allowance(AggregateHistory.Entry entry, Matrix answer, boolean kinked, boolean hasFractions) {
        return Cellwise.tabulate(answer.rows(), answer.cols(), (row, col) -> {
            double size = Math.abs(answer.get(row, col));
            int cell = row * answer.cols() + col;
            double place = PLACE * (hasFractions ? entry.sizeOfTerms(cell) : size);
            double measured = ALLOWED_PLACES * Math.max(entry.moved(cell), place);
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
