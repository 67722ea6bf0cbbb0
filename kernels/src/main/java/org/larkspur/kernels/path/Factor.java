package org.larkspur.kernels.path;

import static org.larkspur.kernels.path.BatchProducts.HEIGHT;
import static org.larkspur.kernels.path.BatchProducts.WIDTH;
import static org.larkspur.kernels.path.PathBatch.ROWS;

import java.util.Arrays;
import org.larkspur.algebra.Matrix;

/** A fixed matrix that multiplies a batch's values from the left, kept in the strips that {@link BatchProducts#addFour} reads. The zeros that end its rows cost nothing. */
final class Factor {
    private final int height;
    private final double[] strips;

    /** For each block of rows, the column from which they hold only zeros. */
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
        for (int row = 0; row < matrix.rows(); row++) {
            int end = cols;
            while (end > ends[row / HEIGHT] && matrix.get(row, end - 1) == 0) {
                end--;
            }
            ends[row / HEIGHT] = end;
        }
    }

    /** Writes some rows of the product to the start of {@code out}. The first of them begins a block. */
    void times(double[] values, int firstRow, int rows, double[] out) {
        Arrays.fill(out, 0, BatchProducts.paddedHeight(rows) * ROWS, 0);
        addProduct(values, ROWS, firstRow, rows, out);
    }

    /** Likewise, but adds them, and for rows of any length in whole blocks. */
    void addProduct(double[] values, int stride, int firstRow, int rows, double[] out) {
        for (int row = 0; row < rows; row += HEIGHT) {
            int end = ends[(firstRow + row) / HEIGHT];
            for (int first = 0; first < end; first += ROWS) {
                int from = first * height + (firstRow + row) * ROWS;
                int depth = Math.min(ROWS, end - first);
                for (int col = 0; col < stride; col += WIDTH) {
                    BatchProducts.addFour(
                            strips, from, depth, values, first * stride + col, stride, out, row * stride + col);
                }
            }
        }
    }
}
