package org.larkspur.algebra.rows;

import java.util.OptionalInt;

/**
 * The part of a {@link PreparedColumn} that jobs can share, such as a stored column or its logarithm. {@link Design#of} writes it
 * over single stored columns and single numbers, so that {@code log(X)[, 3]} and {@code log(X[, 3])} are equal curves.
 *
 * @param gaps the rows in which this is NaN are the curve's gaps, and take a job's fill. The column is NaN there too. Where it is NaN in
 *     other rows, as the logarithm of a negative number is, it stays so
 */
public record ColumnCurve(RowExpr column, RowExpr gaps) {
    public static final ColumnCurve ONE = new ColumnCurve(RowExpr.ONE, RowExpr.ONE);

    public ColumnCurve {
        if (column.cols() != 1 || gaps.cols() != 1) {
            throw new IllegalArgumentException("a curve has one column");
        }
    }

    public boolean isConstant() {
        return equals(ONE);
    }

    /** Its place in its dataset, if it is a stored column as it is. */
    public OptionalInt stored() {
        return column.op() instanceof RowOp.Select(int[] columns)
                        && column.input(0).op() instanceof RowOp.Source
                ? OptionalInt.of(columns[0])
                : OptionalInt.empty();
    }
}
