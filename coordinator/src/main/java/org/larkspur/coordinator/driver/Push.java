package org.larkspur.coordinator.driver;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.larkspur.algebra.Matrix;

/**
 * What the two probes of a {@link Descent} add to a gradient in every iteration, and how far its coefficients may move
 * for that. The two pushes are random, so only a step that takes each cell by itself moves in proportion to both.
 */
final class Push {
    private static final double SHARE_OF_GRADIENT = 0x1p-24;

    /** Of a coefficient: what the probes' own rounding may add up to. */
    private static final double ROUNDING = 0x1p-40;

    private static final double OUT_OF_PROPORTION = 0x1p-8;

    /** A plain step gives way by the same amount in each iteration, and momentum by at most so many times as much. */
    private static final double MOST_GAIN = 256;

    /** Momentum may overshoot by this many steps. A loop that takes back more has begun to climb. */
    private static final double MOST_TAKEN_BACK = 4;

    private final double[][] pushes;
    private final double[] largest;
    private final double[] firstGiven;
    private final double[] mostGiven;
    private int iterations;

    Push(long seed, Matrix gradient) {
        int cells = gradient.values().length;
        double size = SHARE_OF_GRADIENT * Nearness.norm(gradient.values());
        SplittableRandom random = new SplittableRandom(seed);
        pushes = new double[2][cells];
        for (double[] push : pushes) {
            Arrays.setAll(push, _ -> random.nextDouble(0.25, 1) * (random.nextBoolean() ? size : -size));
        }
        largest = new double[cells];
        firstGiven = new double[cells];
        mostGiven = new double[cells];
    }

    Matrix addedTo(Matrix gradient, int probe) {
        double[] cells = gradient.values().clone();
        for (int cell = 0; cell < cells.length; cell++) {
            cells[cell] += pushes[probe][cell];
        }
        return new Matrix(gradient.rows(), gradient.cols(), cells);
    }

    /**
     * Takes the next iteration's coefficients: the script's own, and each probe's.
     *
     * @param slope that of the gradient in these coefficients, which the planner may have negated
     */
    boolean isGivenWayTo(int slope, double[] own, double[] first, double[] second) {
        iterations++;
        for (int cell = 0; cell < own.length; cell++) {
            largest[cell] = Math.max(largest[cell], Math.abs(own[cell]));
            double noise = ROUNDING * largest[cell] / Math.abs(pushes[0][cell]);
            double given = slope * (own[cell] - first[cell]) / pushes[0][cell];
            double apart = Math.abs(given - slope * (own[cell] - second[cell]) / pushes[1][cell]);
            if (firstGiven[cell] <= noise) {
                firstGiven[cell] = given;
            }
            // A coefficient that has given nothing has been set anew, as for the next of several fits.
            mostGiven[cell] = given <= noise ? 0 : Math.max(mostGiven[cell], given);
            boolean yields = given >= Math.max(0, mostGiven[cell] - MOST_TAKEN_BACK * firstGiven[cell]) - noise
                    && apart <= OUT_OF_PROPORTION * given + noise
                    && given <= MOST_GAIN * iterations * Math.max(firstGiven[cell], noise);
            if (!yields) {
                return false;
            }
        }
        return true;
    }
}
