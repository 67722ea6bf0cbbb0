package org.larkspur.language.value;

import java.util.Arrays;
import org.larkspur.kernels.ranges.Range;
import org.larkspur.kernels.ranges.RangedMatrix;

/**
 * Cuts back the ranges of what one instruction computes in a loop, which would otherwise grow without bound. A residual that
 * sinks into rounding is cut like any value, so that a loop may run past convergence. But a value that has been nothing but
 * rounding in every turn is not given digits that it never had.
 */
final class LoopCut {
    /** A kink under this share of a value's largest cell is forgotten at the end of a turn. */
    static final double FORGOTTEN = 1e-11;

    private static final double KEPT = 0x1p-44;
    private static final double KEPT_OF_NOISE = 64;

    private boolean hadDigits;
    private double firstRadius;

    /** Hears of each rounded value that the instruction computes. */
    void note(RangedMatrix ranges) {
        hadDigits = hadDigits || !ranges.isNoise();
        if (!hadDigits && firstRadius == 0) {
            firstRadius =
                    Arrays.stream(ranges.radii(ranges.full()).values()).max().orElse(0);
        }
    }

    RangedMatrix of(RangedMatrix ranges) {
        double[] values = ranges.value().values();
        double largest = Arrays.stream(values)
                .filter(Double::isFinite)
                .map(Math::abs)
                .max()
                .orElse(0);
        RangedMatrix.Builder cut = new RangedMatrix.Builder(ranges.value());
        for (int cell = 0; cell < values.length; cell++) {
            Range full = ranges.full().get(cell);
            Range kink = ranges.kink().get(cell);
            double size = Math.abs(values[cell]);
            double kept = hadDigits ? KEPT * size : Math.max(KEPT_OF_NOISE * size, firstRadius);
            Range near =
                    new Range(Math.max(full.low(), values[cell] - kept), Math.min(full.high(), values[cell] + kept));
            if (kink.width() > FORGOTTEN * largest) {
                cut.full(cell, near.isOpen() ? kink.with(near) : kink);
                cut.kink(cell, kink);
            } else {
                cut.full(cell, near);
            }
        }
        return cut.build().withNames(ranges.names());
    }
}
