package org.larkspur.accuracy.fit;

import org.larkspur.algebra.Matrix;

/** @param variances of the noise that the sites have put into each cell. They are zero unless the sum is a joined one */
record NoisySum(Matrix cells, Matrix variances) {
    /** The mean square of these numbers, each in deviations of its cell's noise. Infinite if no cell has any. */
    double meanSquareOf(double[] numbers) {
        double squares = 0;
        int noisy = 0;
        for (int cell = 0; cell < numbers.length; cell++) {
            if (variances.values()[cell] > 0) {
                squares += numbers[cell] * numbers[cell] / variances.values()[cell];
                noisy++;
            }
        }
        return noisy == 0 ? Double.POSITIVE_INFINITY : squares / noisy;
    }
}
