package org.larkspur.prediction.surrogate;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A fixed value of each row, such as its label, stood in for by two values with the same first three moments. For a
 * label of zeros and ones, those are zero and one.
 *
 * @param shareOfHigh the share of the rows that take the higher value
 * @param slopes of the regression of each of the design's columns on it
 */
public record Covariate(double low, double high, double shareOfHigh, double[] slopes) {
    private static final double NEARLY = 1e-7;

    public static Covariate constant(double value, int columns) {
        return new Covariate(value, value, 0, new double[columns]);
    }

    /**
     * @param moments the means of its first three powers; the third may be NaN
     * @param products the mean of its product with each column, or NaN
     */
    public static Covariate of(double[] moments, double[] products, double[] columnMeans) {
        double mean = moments[0];
        double variance = moments[1] - mean * mean;
        if (!(variance > NEARLY * NEARLY * moments[1])) {
            return constant(rounded(mean), columnMeans.length);
        }
        double third = moments[2] - 3 * mean * variance - mean * mean * mean;
        double middle = Double.isFinite(third) ? third / (2 * variance) : 0;
        double half = Math.sqrt(middle * middle + variance);
        double[] slopes = new double[columnMeans.length];
        Arrays.setAll(slopes, i -> Double.isFinite(products[i]) ? (products[i] - mean * columnMeans[i]) / variance : 0);
        return new Covariate(
                rounded(mean + middle - half), rounded(mean + middle + half), (half - middle) / (2 * half), slopes);
    }

    /** Whether it seems to take no values but these two. Sites are asked to confirm that. */
    public boolean isLabel() {
        return low == Math.rint(low) && high == Math.rint(high) && Math.max(-low, high) < 1 / Math.sqrt(NEARLY);
    }

    public double mean() {
        return low + shareOfHigh * (high - low);
    }

    double variance() {
        return shareOfHigh * (1 - shareOfHigh) * (high - low) * (high - low);
    }

    /** Each combination of the covariates' two values. In the n-th, bit k of n says whether the k-th is high. */
    public static List<double[]> combinations(List<Covariate> covariates) {
        return IntStream.range(0, 1 << covariates.size())
                .mapToObj(bits -> IntStream.range(0, covariates.size())
                        .mapToDouble(k -> (bits >> k & 1) == 1 ? covariates.get(k).high : covariates.get(k).low)
                        .toArray())
                .toList();
    }

    private static double rounded(double value) {
        return Math.abs(value - Math.rint(value)) < NEARLY ? Math.rint(value) : value;
    }
}
