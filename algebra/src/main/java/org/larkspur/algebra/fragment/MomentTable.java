package org.larkspur.algebra.fragment;

import java.util.Optional;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SafeRange;

/**
 * The answer to {@link Fragment.Moments}: {@code t(cbind(L - leftPivot, 1)) %*% (weight * cbind(R - rightPivot, 1))}.
 * The last row and column hold the weighted sums, and the corner the total weight.
 *
 * <p>Pivots lie near the means of those columns whose mean dwarfs their spread, so that centring loses no digits, and
 * are zero for the others. A cell that the gate withholds is NaN.
 *
 * @param sizes present if some cell may have been rounded at more than its own size. It has a number for each row of the
 *     cells and then for each column, and a cell's likely size is the product of its two. A site's are powers of two, or
 *     zero for rows and columns in which nothing has cancelled.
 */
public record MomentTable(Matrix leftPivot, Matrix rightPivot, Matrix cells, Optional<Matrix> sizes)
        implements Partial {
    /**
     * A cell is taken to have been rounded at no less than this share of the product of its columns' norms. The roundings of
     * terms that have only a few values lean one way, and so do not shrink with a sum that cancels ({@code journal/9000}).
     */
    public static final double LEANING_SHARE = 0x1p-3;

    public static final double SMALLEST_CELL = Math.pow(SafeRange.SMALLEST, 3);
    private static final double LARGEST_CELL = Math.pow(SafeRange.LARGEST, 3);

    public MomentTable {
        if (leftPivot.rows() != 1
                || rightPivot.rows() != 1
                || cells.rows() != leftPivot.cols() + 1
                || cells.cols() != rightPivot.cols() + 1) {
            throw new IllegalArgumentException("the pivots do not fit the table");
        }
        if (sizes.isPresent() && sizes.get().values().length != cells.rows() + cells.cols()) {
            throw new IllegalArgumentException("the sizes do not fit the table");
        }
    }

    public MomentTable(Matrix leftPivot, Matrix rightPivot, Matrix cells) {
        this(leftPivot, rightPivot, cells, Optional.empty());
    }

    /**
     * Whether a cell may owe its value to underflow, or may overflow in a product with two coefficients. A cell is a
     * sum of products of three factors. A zero is believed unless its row's or its column's sum shows a tiny factor.
     * Nor is the corner of a table of nothing but zeros, whose weights may all have underflowed. A huge row or column
     * would hide a tiny factor, so a cell is measured against their sums.
     */
    public boolean isOutOfRange(int row, int col) {
        double size = Math.abs(cells.get(row, col));
        if (size != 0) {
            double huge = Math.max(
                    sizeOf(cells.get(row, cells.cols() - 1), leftPivot, row),
                    sizeOf(cells.get(cells.rows() - 1, col), rightPivot, col));
            return size < SMALLEST_CELL * (huge > SafeRange.LARGEST ? huge : 1) || size > LARGEST_CELL;
        }
        if (row == cells.rows() - 1 && col == cells.cols() - 1 && cells.isZero()) {
            return true;
        }
        double totalWeight = cells.get(cells.rows() - 1, cells.cols() - 1);
        return isTiny(cells.get(row, cells.cols() - 1))
                || isTiny(cells.get(cells.rows() - 1, col))
                || isTiny(totalWeight);
    }

    /** A quick test that no cell {@link #isOutOfRange}. It may fail although none is. */
    public boolean isPlainlyInRange() {
        return !cells.isZero() && areModerate(cells) && areModerate(leftPivot) && areModerate(rightPivot);
    }

    private static boolean areModerate(Matrix values) {
        for (double value : values.values()) {
            if (Math.abs(value) > SafeRange.LARGEST / 2 || isTiny(value)) {
                return false;
            }
        }
        return true;
    }

    private static double sizeOf(double sum, Matrix pivots, int at) {
        return Math.abs(sum) + (at < pivots.cols() ? Math.abs(pivots.get(0, at)) : 0);
    }

    private static boolean isTiny(double sum) {
        return sum != 0 && Math.abs(sum) < SafeRange.SMALLEST;
    }

    /** The table with its sides exchanged. */
    public MomentTable transpose() {
        int width = cells.cols() + cells.rows();
        Optional<Matrix> exchanged = sizes.map(old -> Matrix.row(IntStream.range(0, width)
                .mapToDouble(at -> old.values()[(at + cells.rows()) % width])
                .toArray()));
        return new MomentTable(rightPivot, leftPivot, cells.transpose(), exchanged);
    }
}
