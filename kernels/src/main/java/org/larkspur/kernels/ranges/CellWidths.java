package org.larkspur.kernels.ranges;

import java.util.Arrays;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.kernels.dense.CompensatedSum;

/** How far the ranges of some rows could move each cell of an aggregate. */
public final class CellWidths {
    /** A sum of many equal values may be some hundreds of last places off. A claim is three times its allowance. */
    private static final double LONG_SUM = 128 * Math.ulp(1.0);

    /** Whole terms whose sizes add up to less at each of a thousand sites have one sum in every order. */
    private static final double LARGEST_WHOLE = 0x1p43;

    /** No sum of smaller terms overflows. */
    private static final double LARGEST_SAFE_TERM = 0x1p960;

    private static final RangedMatrix ONE = RangedMatrix.exact(Matrix.scalar(1));

    /** For extremes 1 or -1, by which they all become maxima. Zero for sums. */
    private final int direction;

    private final boolean full;
    private final boolean byShare;
    private final int cols;

    /** Only for full ranges and shares: the total of the terms' sizes, and whether some term has many bits, or a fraction. */
    private final double[] sizes;

    private final boolean[] rounds;
    private final boolean[] fractions;

    /** Only for full ranges of sums: the total of the terms as they were written, and what its additions have lost. */
    private final double[] sums;

    private final double[] carries;

    /** For sums, the total of the rows' reaches. For maxima, the greatest high end. */
    private final double[] upper;

    /** Only for maxima: the greatest low end. */
    private final double[] lower;

    /** The operands' columns that are NaN in some row in every engine, so that nothing else matters. */
    private final boolean[] lostRows;

    private final boolean[] lostCols;
    private boolean undecidedFilter;

    public CellWidths(RangeCheck check) {
        Fragment fragment = check.fragment();
        full = check.scope() == RangeCheck.Scope.FULL;
        byShare = check.scope() == RangeCheck.Scope.SHARE_OF_KINK;
        direction = fragment instanceof Fragment.Extremes extremes ? (extremes.greatest() ? 1 : -1) : 0;
        cols = fragment.resultCols();
        upper = new double[fragment.resultRows() * cols];
        lower = new double[direction == 0 ? 0 : cols];
        sizes = new double[full || byShare ? upper.length : 0];
        rounds = new boolean[sizes.length];
        fractions = new boolean[sizes.length];
        sums = new double[full && direction == 0 ? upper.length : 0];
        carries = new double[sums.length];
        lostRows = new boolean[fragment.resultRows()];
        lostCols = new boolean[cols];
        Arrays.fill(upper, direction == 0 ? 0 : Double.NEGATIVE_INFINITY);
        Arrays.fill(lower, Double.NEGATIVE_INFINITY);
    }

    /** @param roots the operands, and then the filters, of which the exact ones are null. All the columns of a total go to its one cell. */
    public void add(RangedMatrix[] roots, int operands, int rows) {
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

    private RangedMatrix.Ends endsOf(RangedMatrix values) {
        return full ? values.full() : values.kink();
    }

    private static int startOf(RangedMatrix matrix, int row) {
        return matrix.rows() == 1 ? 0 : row * matrix.cols();
    }

    private void addTerms(RangedMatrix left, RangedMatrix right, int row) {
        int x = startOf(left, row);
        int y = startOf(right, row);
        boolean leftIsOpen = survey(left, x, lostRows);
        boolean rightIsOpen = survey(right, y, lostCols);
        if (!leftIsOpen && !rightIsOpen && sizes.length == 0) {
            return;
        }
        for (int i = 0; i < left.cols(); i++) {
            double leftValue = left.value().values()[x + i];
            double leftReach = endsOf(left).get(x + i).radiusAbout(leftValue);
            for (int j = 0; j < right.cols(); j++) {
                int cell = i * cols + j % cols;
                double rightValue = right.value().values()[y + j];
                double rightReach = endsOf(right).get(y + j).radiusAbout(rightValue);
                double reach = reachOf(leftValue, leftReach, rightValue, rightReach);
                // An overflow is a jump, which another engine may not take if a factor is only rounding.
                boolean jumps = Math.abs(leftValue * rightValue) > LARGEST_SAFE_TERM
                        && (left.full().get(x + i).isNoise()
                                || right.full().get(y + j).isNoise());
                upper[cell] += jumps || Double.isNaN(reach) ? Double.POSITIVE_INFINITY : reach;
                if (sums.length > 0) {
                    addToSum(cell, leftValue * rightValue);
                }
                if (sizes.length > 0) {
                    double size = Double.isFinite(leftValue) && Double.isFinite(rightValue)
                            ? Math.abs(leftValue * rightValue)
                            : 0;
                    sizes[cell] += size;
                    fractions[cell] |= size != Math.rint(size);
                    rounds[cell] |= reach != 0
                            || !addsExactly(cell, size)
                            || Math.fma(leftValue, rightValue, -(leftValue * rightValue)) != 0;
                }
            }
        }
    }

    private boolean addsExactly(int cell, double size) {
        return fractions[cell] ? RangeCheck.addsExactly(size) : size < LARGEST_WHOLE;
    }

    private void addToSum(int cell, double term) {
        double after = sums[cell] + term;
        carries[cell] += CompensatedSum.lost(sums[cell], term, after);
        sums[cell] = after;
    }

    /** Of a product. One with a sure infinity is sure too, if the other factor's sign is. */
    private static double reachOf(double x, double xReach, double y, double yReach) {
        if ((Double.isInfinite(x) && xReach == 0 && yReach < Math.abs(y))
                || (Double.isInfinite(y) && yReach == 0 && xReach < Math.abs(x))) {
            return 0;
        }
        return (xReach == 0 ? 0 : xReach * (Math.abs(y) + yReach)) + (yReach == 0 ? 0 : yReach * Math.abs(x));
    }

    /** Notes the row's NaNs, and tells whether engines may disagree on it. */
    private boolean survey(RangedMatrix side, int from, boolean[] lost) {
        boolean open = false;
        for (int col = 0; col < side.cols(); col++) {
            Range range = endsOf(side).get(from + col);
            lost[col % lost.length] |= range.isNaN();
            open |= range.isOpen() || side.full().get(from + col).isNoise();
        }
        return open;
    }

    private void addCandidates(RangedMatrix values, int row) {
        int from = startOf(values, row);
        survey(values, from, lostCols);
        for (int col = 0; col < cols; col++) {
            Range range = endsOf(values).get(from + col);
            upper[col] = Math.max(upper[col], direction > 0 ? range.high() : -range.low());
            lower[col] = Math.max(lower[col], direction > 0 ? range.low() : -range.high());
        }
    }

    public void merge(CellWidths other) {
        Arrays.setAll(upper, i -> direction == 0 ? upper[i] + other.upper[i] : Math.max(upper[i], other.upper[i]));
        Arrays.setAll(lower, i -> Math.max(lower[i], other.lower[i]));
        for (int cell = 0; cell < sizes.length; cell++) {
            sizes[cell] += other.sizes[cell];
            rounds[cell] |= other.rounds[cell];
            fractions[cell] |= other.fractions[cell];
        }
        for (int cell = 0; cell < sums.length; cell++) {
            addToSum(cell, other.sums[cell]);
            carries[cell] += other.carries[cell];
        }
        for (int row = 0; row < lostRows.length; row++) {
            lostRows[row] |= other.lostRows[row];
        }
        for (int col = 0; col < cols; col++) {
            lostCols[col] |= other.lostCols[col];
        }
        undecidedFilter |= other.undecidedFilter;
    }

    /** Each allowance is rounded down to a power of four, so that asking again and again tells no more of a width than that. */
    public boolean exceed(Matrix allowance) {
        double[] allowed = allowance.values();
        for (int cell = 0; cell < upper.length; cell++) {
            double width = direction == 0 ? upper[cell] : new Range(lower[cell], upper[cell]).width();
            if (full && direction == 0 && (rounds[cell] || !addsExactly(cell, sizes[cell]))) {
                width += LONG_SUM * Math.max(sizes[cell], Double.MIN_NORMAL);
            }
            if (!(width <= coarse(allowed[allowed.length == 1 ? 0 : cell]) * (byShare ? sizes[cell] : 1))
                    && !lostRows[cell / cols]
                    && !lostCols[cell % cols]) {
                return true;
            }
        }
        return undecidedFilter;
    }

    /**
     * Whether a finite sum as it was written is further than the allowance from the scan's. The scan regroups its terms, and may
     * so round one whose full range is a point, as when it takes {@code x * (1 / 49)} for {@code x / 49}.
     */
    public boolean disagreeWith(Matrix scanned, Matrix allowance) {
        double[] allowed = allowance.values();
        for (int cell = 0; cell < sums.length; cell++) {
            double apart = Math.abs(sums[cell] + carries[cell] - scanned.values()[cell]);
            if (Double.isFinite(apart) && apart > coarse(allowed[allowed.length == 1 ? 0 : cell])) {
                return true;
            }
        }
        return false;
    }

    private static double coarse(double allowance) {
        return allowance >= Double.MIN_NORMAL ? Math.scalb(1.0, Math.getExponent(allowance) & ~1) : 0;
    }
}
