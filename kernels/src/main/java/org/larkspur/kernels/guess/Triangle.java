package org.larkspur.kernels.guess;

import java.util.Optional;

/** Cholesky's method on lower triangles, whose rows end at the diagonal. It stays on the caller's thread. */
final class Triangle {
    /** A symmetric matrix. It is asked only for cells on or below the diagonal. */
    interface Cells {
        double at(int row, int col);
    }

    private Triangle() {}

    /** The L for which L L' is the matrix, unless a pivot is not above {@code leastPivot}. */
    static Optional<double[][]> factor(int size, Cells matrix, double leastPivot) {
        double[][] factor = new double[size][];
        for (int row = 0; row < size; row++) {
            double[] cells = new double[row + 1];
            for (int col = 0; col < row; col++) {
                cells[col] = (matrix.at(row, col) - Vectors.dot(factor[col], cells)) / factor[col][col];
            }
            double pivot = matrix.at(row, row) - Vectors.dot(cells, cells);
            if (!(pivot > leastPivot)) {
                return Optional.empty();
            }
            cells[row] = Math.sqrt(pivot);
            factor[row] = cells;
        }
        return Optional.of(factor);
    }

    /** The x for which L L' x is {@code rightSide}. */
    static double[] solve(double[][] factor, double[] rightSide) {
        double[] solution = new double[factor.length];
        for (int row = 0; row < factor.length; row++) {
            solution[row] = (rightSide[row] - Vectors.dot(factor[row], solution)) / factor[row][row];
        }
        for (int row = factor.length - 1; row >= 0; row--) {
            double cell = solution[row] / factor[row][row];
            Vectors.addTo(solution, -cell, factor[row]);
            solution[row] = cell;
        }
        return solution;
    }
}
