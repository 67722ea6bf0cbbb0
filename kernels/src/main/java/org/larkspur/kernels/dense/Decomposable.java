package org.larkspur.kernels.dense;

import java.util.Optional;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;

/** What the decompositions ask of their input. */
final class Decomposable {
    /** A product such as {@code t(X) %*% (w * X)} is symmetric only up to its rounding. */
    private static final double ASYMMETRY = 1e-8;

    /** A cell that has cancelled keeps the rounding of its terms, which may be as large as any cell. */
    private static final double ASYMMETRY_OF_THE_LARGEST = 1e-13;

    private Decomposable() {}

    /** @throws LarkspurException if a cell is not finite, on which the iterative methods would never converge */
    static double largestCell(Matrix matrix) {
        double largest = 0;
        for (double cell : matrix.values()) {
            largest = Math.max(largest, Math.abs(cell));
        }
        if (!Double.isFinite(largest)) {
            throw new LarkspurException(
                    ErrorCode.NUMERICALLY_UNSTABLE,
                    "the matrix to decompose holds NaN or an infinity",
                    "Look for a division by zero, missing values, or an iteration that diverges.");
        }
        return largest;
    }

    /** The mean of the matrix and its transpose, if they differ by no more than rounding. */
    static Optional<Matrix> symmetric(Matrix square) {
        double least = ASYMMETRY_OF_THE_LARGEST * largestCell(square);
        for (int row = 0; row < square.rows(); row++) {
            for (int col = 0; col < row; col++) {
                double diagonal = Math.sqrt(Math.abs(square.get(row, row))) * Math.sqrt(Math.abs(square.get(col, col)));
                double allowed = least + ASYMMETRY * Math.max(diagonal, Math.abs(square.get(row, col)));
                if (Math.abs(square.get(row, col) - square.get(col, row)) > allowed) {
                    return Optional.empty();
                }
            }
        }
        return Optional.of(Cellwise.tabulate(
                square.rows(), square.cols(), (row, col) -> square.get(row, col) / 2 + square.get(col, row) / 2));
    }

    /** A power of two near {@code 1 / size}. Scaling by it is exact. */
    static double inverseScale(double size) {
        return size == 0 ? 1 : Math.scalb(1.0, -Math.getExponent(size));
    }
}
