package org.larkspur.kernels.path;

import static org.larkspur.kernels.path.BatchProducts.HEIGHT;
import static org.larkspur.kernels.path.BatchProducts.WIDTH;
import static org.larkspur.kernels.path.PathBatch.ROWS;

import java.util.Arrays;
import org.larkspur.algebra.Matrix;

/** A fixed matrix that multiplies a batch's values from the left, kept in the strips that {@link BatchProducts} reads. The zeros that begin or end its rows cost nothing. */
final class Factor {
    private final int height;
    private final double[] strips;

    // For each block of rows, the columns outside which they hold only zeros.
    private final int[] starts;
    private final int[] ends;

    Factor(Matrix matrix) {
        int cols = matrix.cols();
        height = BatchProducts.paddedHeight(matrix.rows());
        strips = new double[Math.ceilDiv(cols, ROWS) * ROWS * height];
        for (int first = 0; first < cols; first += ROWS) {
            for (int row = 0; row < matrix.rows(); row++) {
                System.arraycopy(
                        matrix.values(),
                        row * cols + first,
                        strips,
                        first * height + row * ROWS,
                        Math.min(ROWS, cols - first));
            }
        }
        ends = new int[height / HEIGHT];
        starts = new int[ends.length];
        Arrays.fill(starts, cols);
        for (int row = 0; row < matrix.rows(); row++) {
            for (int col = 0; col < cols; col++) {
                if (matrix.get(row, col) != 0) {
                    starts[row / HEIGHT] = Math.min(starts[row / HEIGHT], col);
                    ends[row / HEIGHT] = Math.max(ends[row / HEIGHT], col + 1);
                }
            }
        }
        Arrays.setAll(starts, block -> Math.min(starts[block], ends[block]));
    }

    /** Writes some rows of the product to the start of {@code out}. The first of them begins a block. */
    void times(double[] values, int firstRow, int rows, double[] out) {
        for (int row = 0; row < rows; row += HEIGHT) {
            int start = starts[(firstRow + row) / HEIGHT];
            int end = ends[(firstRow + row) / HEIGHT];
            int first = start;
            do {
                int from = BatchProducts.indexOf(first, height) + (firstRow + row) * ROWS;
                int depth = Math.min(end - first, ROWS - first % ROWS);
                for (int col = 0; col < ROWS; col += WIDTH) {
                    if (first == start) {
                        BatchProducts.setWhole(strips, from, depth, values, first * ROWS + col, out, row * ROWS + col);
                    } else {
                        BatchProducts.addWhole(strips, from, depth, values, first * ROWS + col, out, row * ROWS + col);
                    }
                }
                first += depth;
            } while (first < end);
        }
    }

    /** The whole product, for rows of any length in whole blocks. */
    double[] times(double[] values, int stride) {
        double[] out = new double[height * stride];
        for (int row = 0; row < height; row += HEIGHT) {
            for (int first = 0; first < ends[row / HEIGHT]; first += ROWS) {
                int from = first * height + row * ROWS;
                int depth = Math.min(ROWS, ends[row / HEIGHT] - first);
                for (int col = 0; col < stride; col += WIDTH) {
                    BatchProducts.addStrided(
                            strips, from, depth, values, first * stride + col, out, row * stride + col, stride);
                }
            }
        }
        return out;
    }
}
