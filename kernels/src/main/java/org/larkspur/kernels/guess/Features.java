package org.larkspur.kernels.guess;

import java.util.Arrays;
import java.util.Random;

/**
 * Describes a point by the responses of made-up rows. What {@link GaussianRows} misses is a sum of real rows' responses,
 * so along a path it is nearly a linear function of these.
 *
 * <p>The rows are never stored. They are a Hadamard matrix times random weights, so all their scores take one fast
 * transform.
 */
final class Features {
    static final int COUNT = 1024;

    /** The made-up rows are wider than the real ones, since the tails are what a normal distribution misses most. */
    private static final double STRETCH = 2.2;

    /** The spread of their own offsets, which tell them apart even if the real rows hardly differ. */
    private static final double OFFSET = 0.4;

    private final double[] weights;
    private final int[] columns;
    private final double[] offsets = new double[COUNT];

    Features(int width) {
        Random random = new Random(1); // its algorithm is the same in every release of Java
        weights = new double[Math.max(COUNT, width)];
        columns = new int[weights.length];
        for (int i = 0; i < columns.length; i++) {
            int other = random.nextInt(i + 1);
            columns[i] = columns[other];
            columns[other] = i % width;
        }
        double[] squares = new double[width];
        for (int i = 0; i < weights.length; i++) {
            weights[i] = random.nextGaussian();
            squares[columns[i]] += weights[i] * weights[i];
        }
        Arrays.setAll(offsets, _ -> OFFSET * random.nextGaussian());
        Arrays.setAll(weights, i -> STRETCH * weights[i] / Math.sqrt(squares[columns[i]]));
    }

    /** Fills {@code features} for a point with that {@link GaussianRows#score}. Their norm is under 1. */
    void describe(double meanScore, double[] loadings, double[] features) {
        Arrays.fill(features, 0);
        for (int i = 0; i < weights.length; i++) {
            features[i % COUNT] += weights[i] * loadings[columns[i]];
        }
        hadamard(features);
        // Shaped like the sigmoid, and singular at the same complex scores, but it vectorizes with exact rounding.
        for (int i = 0; i < COUNT; i++) {
            double score = meanScore + offsets[i] + features[i];
            features[i] = score / Math.sqrt(COUNT * (Math.PI * Math.PI + score * score));
        }
    }

    private static void hadamard(double[] values) {
        for (int half = 1; half < COUNT; half *= 2) {
            for (int pair = 0; pair < COUNT / 2; pair++) {
                int low = pair + (pair & -half);
                double difference = values[low] - values[low + half];
                values[low] += values[low + half];
                values[low + half] = difference;
            }
        }
    }
}
