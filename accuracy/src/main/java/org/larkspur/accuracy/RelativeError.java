package org.larkspur.accuracy;

import org.larkspur.algebra.Matrix;

/** The measure that a tolerance is stated in: the Frobenius norm of a difference, over that of the reference. */
public final class RelativeError {
    private RelativeError() {}

    /** It is infinite if the shapes differ or a cell is not finite. */
    public static double of(Matrix reference, Matrix other) {
        if (reference.rows() != other.rows() || reference.cols() != other.cols()) {
            return Double.POSITIVE_INFINITY;
        }
        double apart = distance(reference.values(), other.values());
        double error = apart == 0 ? 0 : apart / normOf(reference);
        return Double.isNaN(error) ? Double.POSITIVE_INFINITY : error;
    }

    static double normOf(Matrix value) {
        return distance(value.values(), new double[value.values().length]);
    }

    /** Scaled by the largest difference, so that the squares neither overflow nor underflow. */
    private static double distance(double[] one, double[] other) {
        double largest = 0;
        for (int i = 0; i < one.length; i++) {
            largest = Math.max(largest, Math.abs(one[i] - other[i]));
        }
        if (largest == 0 || !Double.isFinite(largest)) {
            return largest;
        }
        double squares = 0;
        for (int i = 0; i < one.length; i++) {
            double share = (one[i] - other[i]) / largest;
            squares += share * share;
        }
        return largest * Math.sqrt(squares);
    }
}
