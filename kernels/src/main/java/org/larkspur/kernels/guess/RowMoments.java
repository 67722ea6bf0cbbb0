package org.larkspur.kernels.guess;

import org.larkspur.algebra.Matrix;

/**
 * The mean and covariance of a design's rows. They may be rough, and a cell that is not known is NaN.
 *
 * @param weight the sum of the rows' weights
 */
@SuppressWarnings("ArrayRecordComponent") // never compared or changed
public record RowMoments(double weight, double[] mean, Matrix covariance) {
    public RowMoments {
        if (covariance.rows() != mean.length || covariance.cols() != mean.length) {
            throw new IllegalArgumentException("the covariance does not fit the mean");
        }
    }
}
