package org.larkspur.algebra.fragment;

import org.larkspur.algebra.Matrix;

/**
 * The answer to {@link Fragment.Moments}: {@code t(cbind(L - leftPivot, 1)) %*% (weight * cbind(R - rightPivot, 1))}.
 * The last row and column hold the weighted sums, and the corner the total weight.
 *
 * <p>Pivots lie near the means of those columns whose mean dwarfs their spread, so that centring loses no digits, and
 * are zero for the others. A cell that the gate withholds is NaN.
 */
public record MomentTable(Matrix leftPivot, Matrix rightPivot, Matrix cells) implements Partial {
    public MomentTable {
        if (leftPivot.rows() != 1
                || rightPivot.rows() != 1
                || cells.rows() != leftPivot.cols() + 1
                || cells.cols() != rightPivot.cols() + 1) {
            throw new IllegalArgumentException("the pivots do not fit the table");
        }
    }
}
