package org.larkspur.kernels.path;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.CoarseBounds;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.dense.Products;

/** A certified upper bound on the largest eigenvalue of a matrix of cross products. */
public final class EigenvalueBound {
    private static final int POWER_ITERATIONS = 48;

    /** A Cholesky factor is exact for a matrix within {@code size^2 * 2^-53} of the given one, which is less than this share. */
    private static final double ROUNDING = 0x1p-26;

    private EigenvalueBound() {}

    /**
     * The least of the {@link CoarseBounds} for which {@code bound * I - gram} has a Cholesky factor, with room to spare.
     *
     * @param gram finite and symmetric
     * @param error bounds the norm of the difference between it and the true matrix, which is positive semidefinite
     * @param trace no less than the true matrix's
     */
    public static double of(Matrix gram, double error, double trace) {
        if (trace == 0) {
            return 0;
        }
        Matrix unit = Cellwise.zip(BinaryOp.DIVIDE, gram, Matrix.scalar(trace));
        double bound = CoarseBounds.above(trace * Math.clamp(estimate(unit), 1.0 / gram.rows(), 1));
        while (bound < trace && !exceedsAll(unit, (bound * (1 - ROUNDING) - error) / trace)) {
            bound = CoarseBounds.above(bound);
        }
        return bound;
    }

    /** From below. */
    private static double estimate(Matrix gram) {
        Matrix vector = Matrix.column(
                new SplittableRandom(0).doubles(gram.rows(), -1, 1).toArray());
        double length = 1;
        for (int iteration = 0; iteration < POWER_ITERATIONS && length > 0; iteration++) {
            vector = Products.times(gram, Cellwise.zip(BinaryOp.DIVIDE, vector, Matrix.scalar(length)));
            length = Math.sqrt(Products.times(vector.transpose(), vector).get(0, 0));
        }
        return length;
    }

    /** Cholesky's elimination, of which only the pivots' signs are wanted. A general solver also balances and copies. */
    private static boolean exceedsAll(Matrix gram, double bound) {
        int size = gram.rows();
        double[][] lower = new double[size][];
        for (int row = 0; row < size; row++) {
            lower[row] = Arrays.copyOfRange(gram.values(), row * size, row * size + row + 1);
            lower[row][row] -= bound;
        }
        for (int last = size - 1; last >= 0; last--) {
            double[] pivotRow = lower[last];
            if (!(pivotRow[last] < 0)) {
                return false;
            }
            for (int row = 0; row < last; row++) {
                subtract(lower[row], pivotRow, pivotRow[row] / pivotRow[last]);
            }
        }
        return true;
    }

    private static void subtract(double[] row, double[] other, double times) {
        for (int col = 0; col < row.length; col++) {
            row[col] -= times * other[col];
        }
    }
}
