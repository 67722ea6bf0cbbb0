package org.larkspur.accuracy.ranges;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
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
import org.larkspur.language.Progress;
import org.larkspur.language.RangeObserver;

/**
 * Tries to prove a result by ranges alone, in one replay. A perturbed run cannot tell a value that is exact from one that
 * only came out so, and refuses both. Here each aggregate is claimed to lie in a narrow range, or to be exact if it looks so.
 * If the outputs' full ranges are then within the tolerance, and the sites confirm every claim, no luck is involved.
 */
public final class ClaimedRanges implements RangeObserver {
    /** A claim that the sites refuse is made again at the next level, up to this one. */
    public static final int WIDEST_LEVEL = 3;

    /** The share of its value that a cell may be off by, at each level. */
    private static final double[] SHARES = {0x1p-37, 0x1p-33, 0x1p-30, 0x1p-26};

    private static final int WIDE_PLACES = 1 << 14;

    /** Two engines may be at opposite ends of the sites' range, and a rewrite may add half as much again. */
    private static final int PARTS_OF_A_CLAIM = 3;

    private static final int MOST_CLAIMS = 64;
    private static final int MOST_CELLS_OF_A_CLAIM = 4096;

    private final AggregateHistory history;
    private final double tolerance;
    private final Map<Lineage, Integer> levels;
    private final double leastShare;
    private final BroadcastRanges broadcasts = new BroadcastRanges();
    private final Map<Lineage, WantedCheck> wanted = new LinkedHashMap<>();
    private final List<Double> errors = new ArrayList<>();

    /** Of the names of each broadcast value's cells, by that of its contents. */
    private final Map<Lineage, Lineage> names = new HashMap<>();

    private boolean hasLookalikes;
    private boolean hasOpenWholeCell;

    /** @param levels of the aggregates whose claims the sites have refused */
    public ClaimedRanges(AggregateHistory history, double tolerance, Map<Lineage, Integer> levels) {
        this(history, tolerance, levels, 0);
    }

    /** For a caller that judges the outputs itself, and will make no second claim. */
    public static ClaimedRanges ofShare(AggregateHistory history, double share) {
        return new ClaimedRanges(history, 0, Map.of(), share);
    }

    private ClaimedRanges(AggregateHistory history, double tolerance, Map<Lineage, Integer> levels, double leastShare) {
        this.leastShare = leastShare;
        this.history = history;
        this.tolerance = tolerance;
        this.levels = levels;
    }

    public List<WantedCheck> wanted() {
        return List.copyOf(wanted.values());
    }

    public boolean mayHaveLostARange() {
        return hasLookalikes || broadcasts.hasGuessed();
    }

    /** A bound for each output. */
    public List<Double> errors() {
        return errors;
    }

    /** Whether the aggregate as it was written is as near to the script's own value as was claimed. */
    public boolean agrees(RangeCheck check, Matrix asWritten) {
        Matrix own = history.entryOf(check.fragment()).answer();
        for (int cell = 0; cell < own.values().length; cell++) {
            double theirs = asWritten.values()[cell];
            if (Double.compare(own.values()[cell], theirs) != 0
                    && !(Math.abs(own.values()[cell] - theirs)
                            <= check.allowance().values()[cell])) {
                return false;
            }
        }
        return true;
    }

    @Override
    public boolean proves() {
        return true;
    }

    /**
     * Recipes go by their values' bits: a second filter that equals the first is dropped, and so is a product with a row of
     * ones. A rounded value that looks like another may therefore be in no check.
     */
    @Override
    public void broadcasts(RangedMatrix value, Optional<Matrix> samples) {
        Lineage own = Matrix.row(IntStream.range(0, value.size())
                        .mapToDouble(value::name)
                        .toArray())
                .lineage();
        hasLookalikes |= !own.equals(names.computeIfAbsent(value.value().lineage(), _ -> own))
                || (!value.isExact() && Arrays.stream(value.value().values()).allMatch(cell -> cell == 1));
        broadcasts.add(value, samples);
    }

    @Override
    public RangedMatrix aggregate(Fragment aggregate, Matrix answer, Place place) {
        if (aggregate instanceof Fragment.Groups) {
            return new RangedMatrix.Builder(answer).build();
        }
        if (wanted.size() == MOST_CLAIMS || answer.values().length > MOST_CELLS_OF_A_CLAIM) {
            throw unproved();
        }
        int level = levels.getOrDefault(aggregate.lineage(), 0);
        AggregateHistory.Entry entry = history.entryOf(aggregate);
        Matrix allowance = Cellwise.tabulate(answer.rows(), answer.cols(), (row, col) -> {
            double size = Math.abs(answer.get(row, col));
            return Double.isFinite(size)
                    ? claimOf(size, entry.moved(row * answer.cols() + col), level) / PARTS_OF_A_CLAIM
                    : RangeCheck.ANY_FINITE_WIDTH;
        });
        RangeCheck check =
                broadcasts.checkOf(aggregate, RangeCheck.Scope.FULL, allowance).orElseThrow(ClaimedRanges::unproved);
        boolean picked = aggregate instanceof Fragment.Extremes
                && level == 0
                && !check.rounded()[check.roots().getFirst()];
        if (picked) {
            check = new RangeCheck(
                    aggregate, check.scope(), check.steps(), check.roots(), Matrix.filled(1, answer.cols(), 0));
        }
        wanted.put(check.lineage(), new WantedCheck(check, place.line()));
        RangedMatrix.Builder ranges = new RangedMatrix.Builder(answer);
        for (int cell = 0; cell < answer.values().length; cell++) {
            double value = answer.values()[cell];
            double radius = PARTS_OF_A_CLAIM * check.allowance().values()[cell];
            // An extreme of zero leaves a site without its sign.
            radius = value == 0 && aggregate instanceof Fragment.Extremes ? Math.max(radius, Double.MIN_VALUE) : radius;
            ranges.full(cell, Double.isFinite(value) ? new Range(value - radius, value + radius) : Range.of(value));
        }
        return ranges.build();
    }

    /** A sum that has cancelled has no digits to go by. The perturbed runs tell its scale, unless they have gone astray. */
    private double claimOf(double size, double moved, int level) {
        if (level < 2) {
            return RangeCheck.addsExactly(size) ? 0 : Math.max(leastShare, SHARES[level]) * size;
        }
        return Math.max(SHARES[level] * size, Double.isFinite(WIDE_PLACES * moved) ? WIDE_PLACES * moved : 0);
    }

    @Override
    public void writes(Progress.Output output, RangedMatrix value) {
        double radius = SolverRanges.norm(value.radii(value.full()).values());
        double error =
                radius == 0 ? 0 : radius / SolverRanges.norm(value.value().values());
        if (mayHaveLostARange()
                || !(error <= tolerance)
                || !Arrays.stream(value.value().values()).allMatch(Double::isFinite)) {
            throw unproved();
        }
        errors.add(Math.max(error, Math.ulp(1.0)));
        double[] cells = value.value().values();
        hasOpenWholeCell |= IntStream.range(0, cells.length)
                .anyMatch(cell -> cells[cell] == Math.rint(cells[cell])
                        && value.full().get(cell).width() >= Math.max(1, tolerance * Math.abs(cells[cell])));
    }

    /** Whether no count or sign in an output may be another. */
    public boolean hasExactWholeCells() {
        return !hasOpenWholeCell;
    }

    private static LarkspurException unproved() {
        return new LarkspurException(
                ErrorCode.NUMERICALLY_UNSTABLE, "the ranges prove nothing", "Accept fewer digits.");
    }
}
