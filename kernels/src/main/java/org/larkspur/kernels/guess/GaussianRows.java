package org.larkspur.kernels.guess;

import java.util.Arrays;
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
            .mapToDouble(i -> STEP * StrictMath.exp(-STEP * STEP * i * i / 2) / Math.sqrt(2 * Math.PI))
            .toArray();

    private final double weight;
    private final double[] mean;

    /** The rows of L, each up to the diagonal. */
    private final double[][] factor;

    GaussianRows(RowMoments moments) {
        weight = moments.weight();
        mean = Arrays.stream(moments.mean())
                .map(cell -> Double.isFinite(cell) ? cell : 0)
                .toArray();
        factor = new double[mean.length][];
        double[] deviations = deviations(moments.covariance());
        for (double shrinkage : SHRINKAGES) {
            if (factorCorrelations(moments.covariance(), deviations, 1 - shrinkage)) {
                break;
            }
        }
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

    /** The gradient at a point with that {@link #score}, if every label is 0. */
    double[] gradient(double meanScore, double[] loadings) {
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
            gradient[col] = weight * (response * mean[col] + slope * Vectors.dot(factor[col], loadings));
        }
        return gradient;
    }

    /** A variance is withheld where few rows are not zero, so it is taken to be the least that any column has. */
    private double[] deviations(Matrix covariance) {
        double least = IntStream.range(0, mean.length)
                .filter(col -> covariance.get(col, col) > 1e-12 * mean[col] * mean[col])
                .mapToDouble(col -> covariance.get(col, col))
                .min()
                .orElse(1);
        double[] deviations = new double[mean.length];
        for (int col = 0; col < mean.length; col++) {
            double variance = Double.isFinite(covariance.get(col, col)) ? covariance.get(col, col) : least;
            deviations[col] = variance < least ? 0 : Math.sqrt(variance);
        }
        return deviations;
    }

    /** Cholesky's method, with 0 for an unknown correlation. Returns whether every pivot was positive. */
    private boolean factorCorrelations(Matrix covariance, double[] deviations, double kept) {
        for (int row = 0; row < factor.length; row++) {
            double[] cells = new double[row + 1];
            for (int col = 0; col < row; col++) {
                double correlation = covariance.get(row, col) / deviations[row] / deviations[col];
                double shrunk = Double.isFinite(correlation) ? kept * Math.clamp(correlation, -1, 1) : 0;
                cells[col] = (shrunk - Vectors.dot(factor[col], cells)) / factor[col][col];
            }
            double pivot = 1 - Vectors.dot(cells, cells);
            if (pivot < (1 - kept) / 2) {
                return false;
            }
            cells[row] = Math.sqrt(pivot);
            factor[row] = cells;
        }
        return true;
    }
}
