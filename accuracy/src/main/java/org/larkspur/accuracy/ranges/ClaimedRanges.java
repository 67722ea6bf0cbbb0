package org.larkspur.accuracy.ranges;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    private static final double NARROW = 0x1p-37;
    private static final double WIDE = 0x1p-32;
    private static final int WIDE_PLACES = 1 << 14;

    /** Two engines may be at opposite ends of the sites' range, and a rewrite may be as far from both. */
    private static final int PARTS_OF_A_CLAIM = 4;

    private static final int MOST_CLAIMS = 64;
    private static final int MOST_CELLS_OF_A_CLAIM = 4096;

    private final AggregateHistory history;
    private final double tolerance;
    private final Set<Lineage> widened;
    private final BroadcastRanges broadcasts = new BroadcastRanges();
    private final Map<Lineage, WantedCheck> wanted = new LinkedHashMap<>();
    private final List<Double> errors = new ArrayList<>();

    /** @param widened the aggregates whose narrow claims the sites have refused */
    public ClaimedRanges(AggregateHistory history, double tolerance, Set<Lineage> widened) {
        this.history = history;
        this.tolerance = tolerance;
        this.widened = widened;
    }

    public List<WantedCheck> wanted() {
        return List.copyOf(wanted.values());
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
                            <= 2 * check.allowance().values()[cell])) {
                return false;
            }
        }
        return true;
    }

    @Override
    public boolean proves() {
        return true;
    }

    @Override
    public void broadcasts(RangedMatrix value) {
        broadcasts.add(value);
    }

    @Override
    public RangedMatrix aggregate(Fragment aggregate, Matrix answer, Place place) {
        if (wanted.size() == MOST_CLAIMS || answer.values().length > MOST_CELLS_OF_A_CLAIM) {
            throw unproved();
        }
        boolean wide = widened.contains(aggregate.lineage());
        AggregateHistory.Entry entry = history.entryOf(aggregate);
        Matrix allowance = Cellwise.tabulate(answer.rows(), answer.cols(), (row, col) -> {
            double size = Math.abs(answer.get(row, col));
            double claim = wide
                    ? Math.max(WIDE * size, WIDE_PLACES * entry.moved(row * answer.cols() + col))
                    : RangeCheck.addsExactly(size) ? 0 : NARROW * size;
            return Double.isFinite(claim) ? claim / PARTS_OF_A_CLAIM : 0;
        });
        RangeCheck check =
                broadcasts.checkOf(aggregate, RangeCheck.Scope.FULL, allowance).orElseThrow(ClaimedRanges::unproved);
        boolean picked = aggregate instanceof Fragment.Extremes
                && !wide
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
            ranges.full(cell, new Range(value - radius, value + radius));
        }
        return ranges.build();
    }

    @Override
    public void writes(Progress.Output output, RangedMatrix value) {
        double radius = SolverRanges.norm(value.radii(value.full()).values());
        double error =
                radius == 0 ? 0 : radius / SolverRanges.norm(value.value().values());
        if (!(error <= tolerance) || !Arrays.stream(value.value().values()).allMatch(Double::isFinite)) {
            throw unproved();
        }
        errors.add(Math.max(error, Math.ulp(1.0)));
    }

    private static LarkspurException unproved() {
        return new LarkspurException(
                ErrorCode.NUMERICALLY_UNSTABLE, "the ranges prove nothing", "Accept fewer digits.");
    }
}
