package org.larkspur.site.scan;

import java.util.Optional;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.RowExpr;

/**
 * An expression whose every column is {@code scale * (a column of one dataset - shift)}, or a constant: any nest of
 * selections, concatenations and arithmetic with constants. Products with a view can be taken on the raw rows, so jobs
 * with different columns, standardization and intercepts stack. The arrays are for reading only.
 *
 * @param dataset empty if every column is constant
 * @param columns for each column of the view, the dataset's column or {@link #CONSTANT}
 * @param scales finite, and not zero; for a constant column, its value, whatever that is
 */
public record ColumnView(Optional<DatasetName> dataset, int[] columns, double[] shifts, double[] scales) {
    public static final int CONSTANT = -1;

    /** The view that an expression amounts to, if any. */
    public static Optional<ColumnView> of(RowExpr expr) {
        return ViewFinder.find(expr);
    }

    public int cols() {
        return columns.length;
    }

    public boolean shifted() {
        for (double shift : shifts) {
            if (shift != 0) {
                return true;
            }
        }
        return false;
    }
}
