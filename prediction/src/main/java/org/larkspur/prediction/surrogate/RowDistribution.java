package org.larkspur.prediction.surrogate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.dense.Products;

/** The Gaussian distribution with the mean and the covariance of a cohort's rows. Not for several threads. */
public final class RowDistribution {
    /** A pivot of the Cholesky factor below this share of its column's variance adds no direction of its own. */
    private static final double LEAST_PIVOT = 1e-12;

    private final double rows;
    private final double[] mean;
    private final Matrix covariance;

    /** A gradient and a loss are asked at the same coefficients, one after the other. */
    private double[] lastCoefficients = {};

    private double[] lastProduct;

    public RowDistribution(CohortGram gram) {
        Matrix sums = gram.estimate();
        int size = sums.rows() - 1;
        this.rows = sums.get(size, size);
        this.mean = Vectors.scaled(1 / rows, Arrays.copyOf(Vectors.row(sums, size), size));
        this.covariance = Cellwise.tabulate(size, size, (i, j) -> sums.get(i, j) / rows - mean[i] * mean[j]);
    }

    public double rows() {
        return rows;
    }

    public double[] mean() {
        return mean;
    }

    /** The covariance of each column with the score. */
    double[] covarianceWith(double[] coefficients) {
        if (!Arrays.equals(coefficients, lastCoefficients)) {
            lastCoefficients = coefficients;
            lastProduct = Vectors.times(covariance, coefficients);
        }
        return lastProduct;
    }

    public double varianceOf(double[] coefficients) {
        return Math.max(0, Vectors.dot(coefficients, covarianceWith(coefficients)));
    }

    /** The root of the score's mean square. */
    public double sizeOf(double[] coefficients) {
        return Math.hypot(Vectors.dot(mean, coefficients), Math.sqrt(varianceOf(coefficients)));
    }

    /** What the score's variance would be if the columns were independent. */
    public double varianceWithoutCancelling(double[] coefficients) {
        return IntStream.range(0, mean.length)
                .mapToDouble(i -> coefficients[i] * coefficients[i] * covariance.get(i, i))
                .sum();
    }

    /** Made-up rows, with their deviations from the mean stretched by a factor. */
    Matrix draw(int count, double stretch, SplittableRandom random) {
        int size = mean.length;
        List<double[]> factors = new ArrayList<>();
        for (int pivot = 0; pivot < size; pivot++) {
            double[] rest = Vectors.row(covariance, pivot);
            for (double[] factor : factors) {
                Vectors.addTo(rest, -factor[pivot], factor);
            }
            if (rest[pivot] > LEAST_PIVOT * Math.abs(covariance.get(pivot, pivot))) {
                factors.add(Vectors.scaled(1 / Math.sqrt(rest[pivot]), rest));
            }
        }
        Matrix normal = Cellwise.tabulate(count, factors.size(), (_, _) -> stretch * random.nextGaussian());
        return Cellwise.zip(BinaryOp.ADD, Products.times(normal, Vectors.asRows(factors, size)), Matrix.row(mean));
    }
}
