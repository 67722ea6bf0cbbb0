package org.larkspur.accuracy.ranges;

import java.util.Arrays;
import org.larkspur.kernels.ranges.RangedMatrix;

/**
 * What a replay has seen of one aggregate in the turns of a loop. A tie that the script's structure makes is there in every
 * turn, so the early turns tell whether the later ones need a check.
 */
final class Turns {
    private static final int CHECKED_IF_CARRIED = 4;
    private static final double KEPT = 0x1p-44;

    private boolean seen;
    private int carried;
    private boolean refuted;
    private boolean hadDigits;
    private double noise;

    /** Counts a turn whose recipe rests on an earlier turn. Returns whether it goes without a check. */
    boolean passesOverNext() {
        return ++carried > CHECKED_IF_CARRIED && !refuted;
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
