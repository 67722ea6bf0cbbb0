package org.larkspur.language.value;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import org.larkspur.algebra.Matrix;
import org.larkspur.kernels.ranges.Range;
import org.larkspur.kernels.ranges.RangedMatrix;
import org.larkspur.language.Rounding;

/**
 * Cuts back the ranges of what one instruction computes in a loop, which would otherwise grow without bound. A residual that
 * sinks into rounding is cut like any value, so that a loop may run past convergence. But a value that has been nothing but
 * rounding in every turn is not given digits that it never had. After the loop, a result gets back as much of its range as the
 * perturbed runs have measured.
 */
final class LoopCut {
    /** A kink under this share of a value's largest cell is forgotten at the end of a turn. */
    static final double FORGOTTEN = 1e-11;

    private static final double KEPT = 0x1p-44;
    private static final double KEPT_OF_NOISE = 64;

    /** Another engine's result may be this many times further off than the perturbed runs' were. */
    private static final double MARGIN = 8;

    /** A value that ends under this share of its peak is taken for a residual or a step. */
    private static final double DIED_AWAY = 1.0 / 64;

    /** One under this share has converged. */
    private static final double VANISHED = 0x1p-30;

    private final BiFunction<Rounding.LoopStep, Matrix, List<Matrix>> counterparts;
    private boolean hadDigits;
    private double firstRadius;
    private double peak;

    /** For each cell, the furthest that a run was from the last result that any had too. */
    private double[] drift = {};

    /** @param counterparts gives what the perturbed runs had in place of a result */
    LoopCut(BiFunction<Rounding.LoopStep, Matrix, List<Matrix>> counterparts) {
        this.counterparts = counterparts;
    }

    /** Hears of each rounded value that the instruction computes. */
    void note(RangedMatrix ranges) {
        peak = Math.max(peak, largestOf(ranges.value().values()));
        hadDigits = hadDigits || !ranges.isNoise();
        if (!hadDigits && firstRadius == 0) {
            firstRadius =
                    Arrays.stream(ranges.radii(ranges.full()).values()).max().orElse(0);
        }
    }

    boolean hasVanished(RangedMatrix ranges) {
        return hadDigits && largestOf(ranges.value().values()) < VANISHED * peak;
    }

    RangedMatrix of(RangedMatrix ranges) {
        double[] values = ranges.value().values();
        double largest = largestOf(values);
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

    /**
     * The ranges as wide as the runs have drifted, or the same object if they are so already. A residual is left alone: it
     * differs from run to run, yet each run has it under the bound that ended the loop.
     */
    RangedMatrix afterLoop(RangedMatrix ranges, Rounding.LoopStep step) {
        double[] values = ranges.value().values();
        if (largestOf(values) < DIED_AWAY * peak) {
            return ranges;
        }
        double[] low = ranges.full().low().clone();
        double[] high = ranges.full().high().clone();
        measure(values, counterparts.apply(step, ranges.value()));
        for (int cell = 0; cell < values.length; cell++) {
            if (low[cell] < high[cell] && drift[cell] > 0) {
                low[cell] = Math.min(low[cell], values[cell] - MARGIN * drift[cell]);
                high[cell] = Math.max(high[cell], values[cell] + MARGIN * drift[cell]);
            }
        }
        return Arrays.equals(low, ranges.full().low())
                        && Arrays.equals(high, ranges.full().high())
                ? ranges
                : new RangedMatrix(ranges.value(), new RangedMatrix.Ends(low, high), ranges.kink(), ranges.names());
    }

    /** Whether the drift has made a result as wide as it is large, as chaos does. */
    static boolean hasLostItsDigits(RangedMatrix inLoop, RangedMatrix afterLoop) {
        double added = largestOf(afterLoop.radii(afterLoop.full()).values())
                - largestOf(inLoop.radii(inLoop.full()).values());
        return added > largestOf(inLoop.value().values()) / 2;
    }

    /** In a turn of an outer loop that no run has noted, the drift of an earlier turn stands. */
    private void measure(double[] values, List<Matrix> others) {
        drift = others.isEmpty() && drift.length == values.length ? drift : new double[values.length];
        for (Matrix other : others) {
            for (int cell = 0; cell < values.length; cell++) {
                double apart = Math.abs(other.values()[cell] - values[cell]);
                drift[cell] = Double.isFinite(MARGIN * apart) ? Math.max(drift[cell], apart) : drift[cell];
            }
        }
    }

    private static double largestOf(double[] values) {
        double largest = 0;
        for (double value : values) {
            largest = Double.isFinite(value) ? Math.max(largest, Math.abs(value)) : largest;
        }
        return largest;
    }
}
