package org.larkspur.kernels.ranges;

import static org.larkspur.algebra.fragment.RangeCheck.SAMPLES;

import java.util.function.IntFunction;
import org.larkspur.algebra.Matrix;

/**
 * Ranges that remember how their errors are related. A range bounds each cell by itself, so it does not know that the
 * errors of a fit's coefficients cancel in its scores. Here a few samples of all the errors, each as large as its range, are
 * taken through every step. A cell that has no kink is linear in them, so their spread tells its range.
 *
 * @param errors a row for each sample, and a column for each cell. It is NaN where a range has no bound.
 */
public record SampledRanges(RangedMatrix ranges, Matrix errors) {
    /** A range reaches so many times the root of the samples' mean square. */
    private static final double MARGIN = 2;

    /** Samples are left to chance, and a range is not. So it is given up only if it is so many times wider. */
    private static final double LEAST_GAIN = 8;

    /** Operands that differ round differently, even in a step that every engine takes alike. */
    private static final int PLACES_OF_A_STEP = 2;

    private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

    /** With errors that have nothing to do with each other, or with those of another seed. */
    public static SampledRanges unrelated(RangedMatrix ranges, long seed) {
        double[] errors = new double[SAMPLES * ranges.size()];
        for (int cell = 0; cell < ranges.size() && !ranges.isExact(); cell++) {
            draw(errors, ranges, cell, seed);
        }
        return new SampledRanges(ranges, new Matrix(SAMPLES, ranges.size(), errors));
    }

    /**
     * The result of a step.
     *
     * @param ranges as its operands' ranges give them
     * @param own how far the step's own rounding may move each cell
     * @param rerun the result for each sample of the operands
     */
    public static SampledRanges after(RangedMatrix ranges, Matrix own, IntFunction<Matrix> rerun, long seed) {
        int size = ranges.size();
        double[] values = ranges.value().values();
        double[] errors = new double[SAMPLES * size];
        for (int sample = 0; sample < SAMPLES; sample++) {
            double[] moved = rerun.apply(sample).values();
            for (int cell = 0; cell < size; cell++) {
                if (ranges.full().get(cell).isOpen()) {
                    errors[sample * size + cell] =
                            moved[cell] - values[cell] + errorOf(values[cell], own.values()[cell], seed, sample, cell);
                }
            }
        }
        RangedMatrix.Builder narrowed = new RangedMatrix.Builder(ranges.value());
        double[] ofCell = new double[SAMPLES];
        for (int cell = 0; cell < size; cell++) {
            for (int sample = 0; sample < SAMPLES; sample++) {
                ofCell[sample] = errors[sample * size + cell];
            }
            double reach = MARGIN * SolverRanges.norm(ofCell) / Math.sqrt(SAMPLES);
            Range full = ranges.full().get(cell);
            if (ranges.kink().get(cell).isOpen() || !Double.isFinite(reach)) {
                draw(errors, ranges, cell, seed);
            } else if (LEAST_GAIN * reach < full.radiusAbout(values[cell])) {
                full = new Range(
                        Math.max(full.low(), values[cell] - reach), Math.min(full.high(), values[cell] + reach));
            }
            narrowed.full(cell, full);
            narrowed.kink(cell, ranges.kink().get(cell));
        }
        return new SampledRanges(narrowed.build().withNames(ranges.names()), new Matrix(SAMPLES, size, errors));
    }

    /** The value with the errors of one sample. */
    public Matrix sample(int sample) {
        double[] cells = ranges.value().values().clone();
        for (int cell = 0; cell < cells.length; cell++) {
            double error = errors.get(sample, cell);
            cells[cell] = error == 0 ? cells[cell] : cells[cell] + error;
        }
        return ranges.shaped(cells);
    }

    /** Likewise for the input of a solver, whose own rounding amounts to a change in that. */
    public Matrix sampleForSolver(int sample, long seed) {
        Matrix moved = sample(sample);
        double[] cells = moved.values();
        for (int cell = 0; cell < cells.length; cell++) {
            cells[cell] *= 1 + SolverRanges.BACKWARD_ERROR * uniform(seed, sample, cell, cells[cell]);
        }
        return moved;
    }

    private static void draw(double[] errors, RangedMatrix ranges, int cell, long seed) {
        double value = ranges.value().values()[cell];
        double radius = ranges.full().get(cell).radiusAbout(value);
        for (int sample = 0; sample < SAMPLES; sample++) {
            errors[sample * ranges.size() + cell] =
                    radius == 0 ? 0 : Double.isFinite(radius) ? errorOf(value, radius, seed, sample, cell) : Double.NaN;
        }
    }

    private static double errorOf(double value, double radius, long seed, int sample, int cell) {
        return (radius + PLACES_OF_A_STEP * Math.ulp(value)) * uniform(seed, sample, cell, value);
    }

    /** Between -1 and 1. */
    private static double uniform(long seed, int sample, int cell, double value) {
        long key = mix(mix(seed) + (long) cell * SAMPLES + sample);
        return mix(key + Double.doubleToLongBits(value)) * 0x1p-63;
    }

    private static long mix(long seed) {
        long bits = seed + GOLDEN_RATIO;
        for (int round = 0; round < 3; round++) {
            bits = (bits ^ (bits >>> 31)) * GOLDEN_RATIO;
        }
        return bits;
    }
}
