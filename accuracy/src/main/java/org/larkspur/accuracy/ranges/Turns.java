package org.larkspur.accuracy.ranges;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.approval.CanonicalText;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.kernels.ranges.RangedMatrix;
import org.larkspur.kernels.ranges.SolverRanges;

/**
 * What a replay has seen of one aggregate in the turns of a loop. The early turns tell whether the later ones need more than
 * their jumps checked. Those are checked until the loop has settled, since a bisection ends on a tie by design.
 */
final class Turns {
    private static final int CHECKED_IF_CARRIED = 4;
    private static final double KEPT = 0x1p-44;

    /** A value that converges on a tie has moved by less than this share long before it gets there. */
    private static final double SETTLED = 0x1p-20;

    private List<Matrix> lastBroadcasts = List.of();
    private double[] peaks = {};
    private boolean seen;
    private int carried;
    private boolean refuted;
    private boolean hadDigits;
    private double noise;
    private long noisyBroadcasts;

    /** Counts a turn whose recipe rests on an earlier turn. Returns whether it is past those that are checked in full. */
    boolean nextIsLate() {
        return ++carried > CHECKED_IF_CARRIED && !refuted;
    }

    /** Hears of the recipe of each turn. Returns whether its broadcast values are nearly those of the turn before. */
    boolean hasSettledAt(RangeCheck check) {
        List<Matrix> broadcasts = check.nodes().stream()
                .flatMap(node -> CanonicalText.broadcastOf(node.op()).stream())
                .toList();
        boolean comparable = broadcasts.size() == lastBroadcasts.size();
        boolean settled = comparable;
        peaks = comparable ? peaks : new double[broadcasts.size()];
        for (int i = 0; i < peaks.length; i++) {
            double[] now = broadcasts.get(i).values();
            // Means and deviations are the same in every turn.
            if (comparable && broadcasts.get(i).equals(lastBroadcasts.get(i))) {
                continue;
            }
            peaks[i] = Math.max(peaks[i], SolverRanges.norm(now));
            settled = settled
                    && areWithin(SETTLED * peaks[i], now, lastBroadcasts.get(i).values());
        }
        lastBroadcasts = broadcasts;
        return settled;
    }

    /**
     * Hears of the recipe of each turn. Returns whether more of its broadcast values are nothing but rounding than in the turn
     * before. One that is so in every turn, as the means of centred columns are, is not worth a slow pass in each.
     */
    boolean hasNewNoiseIn(RangeCheck check) {
        long before = noisyBroadcasts;
        noisyBroadcasts = check.steps().stream().filter(Turns::isOnlyRounding).count();
        return seen && noisyBroadcasts > before;
    }

    /** Whether the recipe broadcasts a value that is far wider than a loop leaves it, as an inner loop's result may be. */
    static boolean hasFewDigitsIn(RangeCheck check) {
        return check.steps().stream()
                .anyMatch(step -> step.isRanged() && !isOnlyRounding(step) && hasFewDigits(step.ends()));
    }

    private static boolean hasFewDigits(Matrix ends) {
        double widest = 0;
        double largest = 0;
        for (int cell = 0; cell < ends.cols(); cell++) {
            widest = Math.max(widest, ends.get(1, cell) - ends.get(0, cell));
            largest = Math.max(largest, Math.abs(ends.get(1, cell)));
        }
        return widest > SETTLED * largest;
    }

    /** Whether the step broadcasts a rounded value whose cells may all be zero. */
    static boolean isOnlyRounding(RangeCheck.Step step) {
        Matrix ends = step.ends();
        return step.isRanged()
                && IntStream.range(0, ends.cols()).allMatch(cell -> ends.get(0, cell) <= 0 && ends.get(1, cell) >= 0);
    }

    private static boolean areWithin(double distance, double[] now, double[] before) {
        return now.length == before.length
                && IntStream.range(0, now.length).noneMatch(cell -> Math.abs(now[cell] - before[cell]) > distance);
    }

    /** The first need not be in the loop's first turn, since an aggregate that nothing uses is never asked for. */
    boolean isFirst() {
        return !seen;
    }

    /** The sites have found a kink in one turn. */
    void refute() {
        refuted = true;
    }

    boolean isRefuted() {
        return refuted;
    }

    /**
     * The runs of a loop may have drifted apart on their ways to one result, so the radius that they measure is cut
     * after the first. An aggregate that has been nothing but rounding in every turn keeps that one.
     */
    double radiusIfCarried(double value, double measured) {
        if (isFirst() && Double.isFinite(measured)) {
            return measured;
        }
        double cut = Math.min(measured, KEPT * Math.abs(value));
        return hadDigits ? cut : Math.max(cut, noise);
    }

    void note(RangedMatrix ranges) {
        seen = true;
        hadDigits = hadDigits || !ranges.isNoise();
        if (!hadDigits && noise == 0) {
            noise = Arrays.stream(ranges.radii(ranges.full()).values())
                    .filter(radius -> radius > 0)
                    .min()
                    .orElse(0);
        }
    }
}
