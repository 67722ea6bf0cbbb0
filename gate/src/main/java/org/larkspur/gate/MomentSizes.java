package org.larkspur.gate;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntToDoubleFunction;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.MomentTable;

/**
 * Finds the released cells of a table that are smaller than the size at which they were rounded, and so have fewer digits than
 * they show. What it tells of their columns is the exponent of a spread, on which the table's pivots depend already.
 */
final class MomentSizes {
    /** The coordinator judges a zero by its columns' means, unless it is told of cells that are so many times larger. */
    private static final double MOST_ABOVE_THE_MEAN = 16;

    private MomentSizes() {}

    /** @return see {@link MomentTable#sizes} */
    static Optional<Matrix> of(MomentSums sums, MomentTable released) {
        if (sums.symmetric() && sums.weights().level() && sums.weights().peak() == 1) {
            // The diagonal tells the coordinator as much.
            return Optional.empty();
        }
        double[] left = ofColumns(sums.left(), released.leftPivot().values());
        double[] right = ofColumns(sums.right(), released.rightPivot().values());
        double[] told = new double[left.length + right.length];
        Matrix cells = released.cells();
        double weight = cells.get(left.length - 1, right.length - 1);
        double[] leftExcess = overMeans(left, released.leftPivot(), i -> cells.get(i, right.length - 1) / weight);
        double[] rightExcess = overMeans(right, released.rightPivot(), j -> cells.get(left.length - 1, j) / weight);
        // Under weights of one sign, a symmetric table's diagonal tells the size at which all its cells were rounded.
        double leaning = sums.symmetric() && sums.weights().oneSigned()
                ? 0
                : leaning(sums.left().rows());
        boolean any = false;
        for (int i = 0; i < left.length; i++) {
            for (int j = 0; j < right.length; j++) {
                double cell = Math.abs(released.cells().get(i, j));
                boolean cancelsToZero = (j == right.length - 1 && isUnshifted(released.leftPivot(), i))
                        || (i == left.length - 1 && isUnshifted(released.rightPivot(), j));
                boolean sizeIsHidden = i < left.length - 1
                        && j < right.length - 1
                        && Math.max(leftExcess[i], rightExcess[j]) > MOST_ABOVE_THE_MEAN;
                double share = cell == Math.rint(cell) ? Terms.CANCELLED : Math.max(Terms.CANCELLED, leaning);
                if ((cell > 0 || cancelsToZero || sizeIsHidden) && cell < share * left[i] * right[j]) {
                    told[i] = left[i];
                    told[left.length + j] = right[j];
                    any = true;
                }
            }
        }
        return any ? Optional.of(Matrix.row(told)) : Optional.empty();
    }

    /** How many times larger each column's cells are than its mean. NaN if its sum is withheld, so that nothing is told of it. */
    private static double[] overMeans(double[] sizes, Matrix pivots, IntToDoubleFunction beyondPivot) {
        double[] ratios = new double[pivots.cols()];
        Arrays.setAll(
                ratios,
                col -> sizes[col]
                        / sizes[ratios.length]
                        / Math.abs(pivots.get(0, col) + beyondPivot.applyAsDouble(col)));
        return ratios;
    }

    /** Two columns may give zero because they share no row. One column's own sum, about no pivot, can only have cancelled. */
    private static boolean isUnshifted(Matrix pivots, int col) {
        return col < pivots.cols() && pivots.get(0, col) == 0;
    }

    /** Terms of random signs add up to the product of two columns' norms over the root of the rows. */
    static double ofColumn(MomentSide side, int col, double pivot) {
        double size = Math.sqrt(Math.abs(side.unsignedSquares(col, pivot)) / Math.sqrt((double) side.rows()));
        return size > 0 && Double.isFinite(size) ? Math.scalb(1.0, Math.getExponent(size * Math.sqrt(2))) : 0;
    }

    /** How many times its likely size a cell is taken to have been rounded at. */
    static double leaning(long rows) {
        return Math.max(1, MomentTable.LEANING_SHARE * Math.sqrt((double) rows));
    }

    /** The same for each column, and last for that of ones. */
    static double[] ofColumns(MomentSide side, double[] pivots) {
        double[] sizes = new double[side.ones() + 1];
        Arrays.setAll(sizes, col -> ofColumn(side, col, col == side.ones() ? 0 : pivots[col]));
        return sizes;
    }
}
