package org.larkspur.gate;

import java.util.Arrays;
import org.larkspur.kernels.gram.ColumnProfile;

/**
 * The columns of one side of a table of moments, on the rows whose weight is not zero. The last is the column of ones.
 *
 * @param profile its squares are taken about {@code pivots}
 * @param sums the weighted sums about {@code pivots}; the last is the total weight
 */
public record MomentSide(ColumnProfile profile, double[] pivots, double[] sums) {
    /** The index of the column of ones, and so the number of the others. */
    public int ones() {
        return sums.length - 1;
    }

    /** With other rows, which were summed about the same pivots. */
    MomentSide plus(MomentSide other) {
        ColumnProfile both = new ColumnProfile(sums.length);
        both.merge(profile);
        both.merge(other.profile);
        double[] totals = new double[sums.length];
        Arrays.setAll(totals, col -> sums[col] + other.sums[col]);
        return new MomentSide(both, pivots, totals);
    }

    /** The rows whose weight is not zero. */
    public long rows() {
        return profile.nonZero(ones());
    }

    /** How far the weighted mean lies from the pivot. Weights that add up to nothing have no mean. */
    public double offset(int col) {
        double offset = sums[col] / sums[ones()];
        return Double.isFinite(offset) ? offset : 0;
    }

    public double mean(int col) {
        return pivots[col] + offset(col);
    }

    /** The weighted squares about the mean. */
    public double centredSquares(int col) {
        return profile.squares(col) - offset(col) * sums[col];
    }

    /** The squares about another pivot, with each weight taken by its size, so that nothing cancels. */
    double unsignedSquares(int col, double pivot) {
        double step = pivots[col] - pivot;
        double squares = profile.squares(col) - 2 * profile.negativeSquares(col);
        return squares + step * (2 * unsignedSum(col) + step * unsignedSum(ones()));
    }

    private double unsignedSum(int col) {
        return sums[col] - 2 * profile.negativeSum(col);
    }

    public boolean finite(int col) {
        return Double.isFinite(sums[col]) && Double.isFinite(profile.squares(col));
    }

    /** Whether a quarter of the cells are zero. Of two columns that share few rows, one always is. */
    public boolean sparse(int col) {
        return 4 * profile.nonZero(col) <= 3 * rows();
    }
}
