package org.larkspur.accuracy.fit;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.kernels.dense.Cellwise;

/**
 * The noise in each cell of a joined Hessian. A cell off the diagonal comes twice, which shows it. The noise is in proportion to the
 * peaks of the cell's two columns, so a column whose cells have k times the others' noise has k times that again on the diagonal.
 */
final class HessianNoise {
    /** Few columns leave few other cells, whose noise may be tiny by chance. */
    private static final double GREATEST_RATIO = 1024;

    private HessianNoise() {}

    static Matrix of(Matrix twice) {
        int size = twice.rows();
        double[] ofRows = IntStream.range(0, size)
                .mapToDouble(row -> IntStream.range(0, size)
                        .mapToDouble(col -> Math.pow((twice.get(row, col) - twice.get(col, row)) / 2, 2))
                        .sum())
                .toArray();
        double squares = Arrays.stream(ofRows).sum();
        double mean = Math.sqrt(squares) / size;
        return Cellwise.tabulate(size, size, (row, col) -> {
            if (row != col || ofRows[row] == 0) {
                return mean;
            }
            double own = Math.sqrt(ofRows[row] / (size - 1));
            double others =
                    size == 2 ? own : Math.sqrt(Math.max(0, squares - 2 * ofRows[row]) / (size - 1) / (size - 2));
            return Math.max(mean, own * Math.min(own / others, GREATEST_RATIO));
        });
    }
}
