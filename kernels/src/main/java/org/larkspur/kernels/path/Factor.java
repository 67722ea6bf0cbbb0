package org.larkspur.kernels.path;

import static org.larkspur.kernels.path.PathBatch.ROWS;

import java.util.Arrays;
import org.larkspur.algebra.Matrix;

/** A fixed matrix that multiplies a batch's values from the left, kept in the strips that {@link BatchProducts#add} reads. */
final class Factor {
    private final int cols;
    private final int height;
    private final double[] strips;

    Factor(Matrix matrix) {
        cols = matrix.cols();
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
    }

    /** Writes some rows of the product to the start of {@code out}. The first of them begins a block. */
    void times(double[] values, int firstRow, int rows, double[] out) {
        Arrays.fill(out, 0, BatchProducts.paddedHeight(rows) * ROWS, 0);
        addProduct(values, ROWS, firstRow, rows, out);
    }

    /** Likewise, but adds them, and for rows of any length in whole blocks. */
    void addProduct(double[] values, int stride, int firstRow, int rows, double[] out) {
        for (int first = 0; first < cols; first += ROWS) {
            BatchProducts.add(
                    strips,
                    first * height + firstRow * ROWS,
                    rows,
                    Math.min(ROWS, cols - first),
                    values,
                    first * stride,
                    stride,
                    out);
        }
    }
}
