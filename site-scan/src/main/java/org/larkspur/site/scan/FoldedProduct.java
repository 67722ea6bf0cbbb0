package org.larkspur.site.scan;

import java.util.Arrays;
import org.larkspur.algebra.Matrix;
import org.larkspur.gate.view.ColumnView;
import org.larkspur.kernels.dense.CompensatedSum;
import org.larkspur.kernels.scan.VectorFunctions;

/**
 * A {@link FoldedView} times one column of a factor: weights for the panel's raw cells, and an offset for the shifts.
 * A score from which the offset has cancelled more than three digits is computed again, shifting each cell first as the
 * script does. On standardized data that is a few rows in a thousand.
 */
final class FoldedProduct {
    private static final double MOST_CANCELLATION = 1 << 10;

    /** In a smaller one, a cell may have underflowed under its scale alone, or only under the folded weight. */
    private static final double SMALLEST_SCORE = 0x1p-600;

    private final FoldedView folded;
    private final double[] coefficients;
    private final double[] weights;
    private final double offset;

    private final double leastAccurateScore;

    /** @param factorRows the factor's row for each of the view's columns */
    FoldedProduct(FoldedView folded, Matrix factor, int[] factorRows, int factorCol) {
        this.folded = folded;
        ColumnView view = folded.view();
        double[] shifts = folded.columns().shifts();
        coefficients = new double[view.cols()];
        weights = new double[shifts.length];
        CompensatedSum offsets = new CompensatedSum();
        double largestShift = 0;
        for (int column = 0; column < view.cols(); column++) {
            int col = view.columns()[column];
            double weight = view.scales()[column] * factor.get(factorRows[column], factorCol);
            coefficients[column] = factor.get(factorRows[column], factorCol);
            if (col == ColumnView.CONSTANT) {
                offsets.add(weight);
            } else {
                weights[col] += weight;
                offsets.add(-weight * shifts[col]);
                if (view.shifts()[column] != 0) {
                    largestShift = Math.max(largestShift, Math.abs(weight * shifts[col]));
                }
            }
        }
        offset = offsets.value();
        boolean mayUnderflow = view.rescaled() && Arrays.stream(weights).anyMatch(weight -> weight != 0);
        leastAccurateScore = Math.max(largestShift / MOST_CANCELLATION, mayUnderflow ? SMALLEST_SCORE : 0);
    }

    /** One for each of the panel's columns. Read them only. */
    double[] weights() {
        return weights;
    }

    /** Turns a tile's products with the {@link #weights} into its scores. */
    void finish(Tile tile, double[] scores) {
        if (offset != 0) {
            VectorFunctions.shift(scores, offset, scores, tile.count());
        }
        // Fused multiply-adds can make an infinity of terms that overflow both ways, where the script has NaN.
        for (int i = 0; i < tile.count(); i++) {
            i = VectorFunctions.nextOutside(scores, i, tile.count(), leastAccurateScore);
            if (i < tile.count()) {
                scores[i] = folded.asWritten().times(tile, i, coefficients);
            }
        }
    }
}
