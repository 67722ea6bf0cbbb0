package org.larkspur.kernels.guess;

import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;

/**
 * The gradient that normally distributed rows would give. Such a row is {@code mean + L z} for a standard normal z, so
 * its score is a normal number, and by Stein's lemma the gradient needs only two integrals over that number.
 */
final class GaussianRows {
    /** Correlations are shrunk by the first of these that makes them positive definite. The last always does. */
    private static final double[] SHRINKAGES = {1e-9, 1e-4, 0.01, 0.05, 0.2, 0.5, 1};

    /** The trapezoid rule's step and its points on either side, in standard deviations of the score. */
    private static final double STEP = 0.25;

    private static final int POINTS = 22;
    private static final double[] DENSITIES = IntStream.rangeClosed(-POINTS, POINTS)
            .mapToDouble(i -> StrictMath.exp(-STEP * STEP * i * i / 2))
            .toArray();

    static {
        Vectors.scale(DENSITIES, 1 / Arrays.stream(DENSITIES).sum());
    }

    private final double weight;
    private final double[] mean;
    private final double[] deviations;

    /** The rows of L, each up to the diagonal. */
    private final double[][] factor;

    GaussianRows(RowMoments moments) {
        weight = moments.weight();
        mean = Arrays.stream(moments.mean())
                .map(cell -> Double.isFinite(cell) ? cell : 0)
                .toArray();
        deviations = deviations(moments.covariance());
        factor = Arrays.stream(SHRINKAGES)
                .mapToObj(shrinkage -> factorCorrelations(moments.covariance(), shrinkage))
                .flatMap(Optional::stream)
                .findFirst()
                .orElseThrow();
        for (int col = 0; col < mean.length; col++) {
            Vectors.scale(factor[col], deviations[col]);
        }
    }

    /** Sets {@code loadings} to L'w, the score's coefficients on z, and returns the mean score. */
    double score(double[] point, double[] loadings) {
        Arrays.fill(loadings, 0);
        for (int col = 0; col < mean.length; col++) {
            Vectors.addTo(loadings, point[col], factor[col]);
        }
        return Vectors.dot(mean, point);
    }

    /**
     * The gradient at a point with that {@link #score}, if every label is 0. Also fills {@code shifts} with how much
     * higher a row scores, on average, for each standard deviation that it has in a column.
     */
    double[] gradient(double meanScore, double[] loadings, double[] shifts) {
        double spread = Vectors.norm(loadings);
        double response = 0;
        double slope = 0;
        for (int i = -POINTS; i <= POINTS; i++) {
            double sigmoid = 1 / (1 + StrictMath.exp(-meanScore - spread * STEP * i));
            response += DENSITIES[i + POINTS] * sigmoid;
            slope += DENSITIES[i + POINTS] * sigmoid * (1 - sigmoid);
        }
        double[] gradient = new double[mean.length];
        for (int col = 0; col < mean.length; col++) {
            double covariance = Vectors.dot(factor[col], loadings);
            gradient[col] = weight * (response * mean[col] + slope * covariance);
            shifts[col] = deviations[col] == 0 ? 0 : covariance / deviations[col];
        }
        return gradient;
    }

    double[] weightedDeviations() {
        return Arrays.stream(deviations).map(deviation -> weight * deviation).toArray();
    }

    /** A variance is withheld where few rows are not zero, so it is taken to be the least that any column has. */
    private double[] deviations(Matrix covariance) {
        double least = IntStream.range(0, mean.length)
                .filter(col -> covariance.get(col, col) > 1e-12 * mean[col] * mean[col])
                .mapToDouble(col -> covariance.get(col, col))
                .min()
                .orElse(1);
        return IntStream.range(0, mean.length)
                .mapToDouble(col -> Double.isFinite(covariance.get(col, col)) ? covariance.get(col, col) : least)
                .map(variance -> variance < least ? 0 : Math.sqrt(variance))
                .toArray();
    }

    /** An unknown correlation is taken to be 0. */
    private Optional<double[][]> factorCorrelations(Matrix covariance, double shrinkage) {
        Triangle.Cells correlations = (row, col) -> {
            double correlation = covariance.get(row, col) / deviations[row] / deviations[col];
            return row == col ? 1 : Double.isFinite(correlation) ? (1 - shrinkage) * Math.clamp(correlation, -1, 1) : 0;
        };
        return Triangle.factor(mean.length, correlations, shrinkage / 2);
    }
}
