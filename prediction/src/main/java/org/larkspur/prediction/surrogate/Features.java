package org.larkspur.prediction.surrogate;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.larkspur.algebra.Matrix;

/**
 * Describes coefficients by how made-up rows respond to them. What a prior misses is a sum of such responses over the
 * real rows, so it is close to a linear function of these. Not for several threads.
 */
public final class Features {
    public static final int COUNT = 768;

    /** Made-up rows that are more extreme than real ones stand in for the tails, which are the hardest to fit. */
    private static final double STRETCH = 1.5;

    private final Matrix rows;
    private final double[] biases;
    private final double scale;

    /** A path's are needed to predict each of its aggregates, and again to choose among its iterates. */
    private final Map<Matrix, double[]> ofPath = new HashMap<>();

    /**
     * @param origin the coefficients around which the responses bend
     * @param scale the distance between scores over which they do
     */
    public Features(RowDistribution distribution, double[] origin, double scale, SplittableRandom random) {
        this.rows = distribution.draw(COUNT, STRETCH, random);
        this.scale = scale;
        this.biases = Vectors.times(rows, origin);
        Arrays.setAll(biases, i -> random.nextGaussian() - biases[i] / scale);
    }

    /** Its length is near 1. */
    public double[] of(double[] coefficients) {
        return ofPath.computeIfAbsent(Matrix.column(coefficients), _ -> {
            double[] scores = Vectors.times(rows, coefficients);
            double unit = 1 / Math.sqrt(COUNT);
            Arrays.setAll(scores, i -> unit / (1 + Math.exp(-scores[i] / scale - biases[i])));
            return scores;
        });
    }

    public void forgetPath() {
        ofPath.clear();
    }
}
