package org.larkspur.site.ranges;

import java.util.Arrays;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.kernels.ranges.Range;
import org.larkspur.kernels.ranges.RangedMatrix;

/** How far the kinks of some rows could move each cell of an aggregate. */
final class KinkWidths {
    private static final RangedMatrix ONE = RangedMatrix.exact(Matrix.scalar(1));

    /** For extremes 1 or -1, by which they all become maxima. Zero for sums. */
    private final int direction;

    private final int cols;

    /** For sums, the total of the rows' reaches. For maxima, the greatest high end. */
    private final double[] upper;

    /** Only for maxima: the greatest low end. */
    private final double[] lower;

    /** The operands' columns that are NaN in some row in every engine, so that nothing else matters. */
    private final boolean[] lostRows;

    private final boolean[] lostCols;
    private boolean undecidedFilter;

    KinkWidths(Fragment fragment) {
        direction = fragment instanceof Fragment.Extremes extremes ? (extremes.greatest() ? 1 : -1) : 0;
        cols = fragment.resultCols();
        upper = new double[fragment.resultRows() * cols];
        lower = new double[direction == 0 ? 0 : cols];
        lostRows = new boolean[fragment.resultRows()];
        lostCols = new boolean[cols];
        Arrays.fill(upper, direction == 0 ? 0 : Double.NEGATIVE_INFINITY);
        Arrays.fill(lower, Double.NEGATIVE_INFINITY);
    }

    /** @param roots the operands, and then the filters, of which the exact ones are null */
    void add(RangedMatrix[] roots, int operands, int rows) {
        for (int row = 0; row < rows; row++) {
            boolean member = true;
            boolean undecided = false;
            for (int filter = operands; filter < roots.length; filter++) {
                Range test = roots[filter] == null
                        ? Range.of(1)
                        : roots[filter].full().get(startOf(roots[filter], row));
                member &= test.isPossiblyTrue();
                undecided |= test.holds(0);
            }
            undecidedFilter |= member && undecided;
            if (member && direction == 0) {
                addTerms(operands == 2 ? roots[0] : ONE, roots[operands - 1], row);
            } else if (member) {
                addCandidates(roots[0], row);
            }
        }
    }

    private static int startOf(RangedMatrix matrix, int row) {
        return matrix.rows() == 1 ? 0 : row * matrix.cols();
    }

    private void addTerms(RangedMatrix left, RangedMatrix right, int row) {
        int x = startOf(left, row);
        int y = startOf(right, row);
        if (!(survey(left, x, lostRows) | survey(right, y, lostCols))) {
            return;
        }
        for (int i = 0; i < left.cols(); i++) {
            double leftValue = left.value().values()[x + i];
            double leftReach = left.kink().get(x + i).radiusAbout(leftValue);
            for (int j = 0; j < cols; j++) {
                double rightValue = right.value().values()[y + j];
                double rightReach = right.kink().get(y + j).radiusAbout(rightValue);
                double reach = (leftReach == 0 ? 0 : leftReach * (Math.abs(rightValue) + rightReach))
                        + (rightReach == 0 ? 0 : rightReach * Math.abs(leftValue));
                upper[i * cols + j] += Double.isNaN(reach) ? Double.POSITIVE_INFINITY : reach;
            }
        }
    }

    /** Notes the row's NaNs, and tells whether it has a kink. */
    private static boolean survey(RangedMatrix side, int from, boolean[] lost) {
        boolean kinked = false;
        for (int col = 0; col < side.cols(); col++) {
            Range kink = side.kink().get(from + col);
            lost[col] |= kink.isNaN();
            kinked |= kink.isOpen();
        }
        return kinked;
    }

    private void addCandidates(RangedMatrix values, int row) {
        int from = startOf(values, row);
        survey(values, from, lostCols);
        for (int col = 0; col < cols; col++) {
            Range kink = values.kink().get(from + col);
            upper[col] = Math.max(upper[col], direction > 0 ? kink.high() : -kink.low());
            lower[col] = Math.max(lower[col], direction > 0 ? kink.low() : -kink.high());
        }
    }

    void merge(KinkWidths other) {
        Arrays.setAll(upper, i -> direction == 0 ? upper[i] + other.upper[i] : Math.max(upper[i], other.upper[i]));
        Arrays.setAll(lower, i -> Math.max(lower[i], other.lower[i]));
        for (int row = 0; row < lostRows.length; row++) {
            lostRows[row] |= other.lostRows[row];
        }
        for (int col = 0; col < cols; col++) {
            lostCols[col] |= other.lostCols[col];
        }
        undecidedFilter |= other.undecidedFilter;
    }

    boolean exceed(Matrix allowance) {
        double[] allowed = allowance.values();
        for (int cell = 0; cell < upper.length; cell++) {
            double width = direction == 0 ? upper[cell] : new Range(lower[cell], upper[cell]).width();
            if (width > allowed[allowed.length == 1 ? 0 : cell] && !lostRows[cell / cols] && !lostCols[cell % cols]) {
                return true;
            }
        }
        return undecidedFilter;
    }
}
