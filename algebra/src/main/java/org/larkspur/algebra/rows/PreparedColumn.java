package org.larkspur.algebra.rows;

/**
 * {@code scale * ((a gap ? fill : clamp(x, low, high)) - shift)}, where x is the curve. The five numbers are one job's own, and each
 * cell is the script's but for its last bits and the sign of a zero. A constant is {@link ColumnCurve#ONE} with its value for a
 * scale. {@code is.nan(x)} is x clamped to 0 and filled with 1.
 *
 * @param low negative infinity if there is no limit, and never above {@code high}
 * @param fill NaN if gaps stay gaps. It may lie outside the limits
 * @param scale within the safe range and not zero, except for a constant
 */
public record PreparedColumn(ColumnCurve curve, double low, double high, double fill, double shift, double scale) {
    /** @param gaps the row's cell of {@link ColumnCurve#gaps} */
    public double apply(double x, double gaps) {
        return scale * ((Double.isNaN(gaps) ? fill : Math.min(Math.max(x, low), high)) - shift);
    }

    public boolean clamps() {
        return low > Double.NEGATIVE_INFINITY || high < Double.POSITIVE_INFINITY;
    }

    public boolean fills() {
        return !Double.isNaN(fill);
    }
}
