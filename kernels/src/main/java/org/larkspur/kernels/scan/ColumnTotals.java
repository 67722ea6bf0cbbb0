package org.larkspur.kernels.scan;

/** Each column's weighted sum and its range, on one tile. A {@link ColumnPreparer} finds both without storing a cell. */
public final class ColumnTotals {
    final double[] sums;
    final ColumnRanges ranges;

    public ColumnTotals(int cols) {
        sums = new double[Lanes.padded(cols)];
        ranges = new ColumnRanges(cols);
    }

    public ColumnRanges ranges() {
        return ranges;
    }

    /** Adds the sums to a batch's, and takes the columns from {@code end} on for zeros. */
    public void addTo(double[] batch, int end, int rows) {
        for (int col = 0; col < end; col++) {
            batch[col] += sums[col];
        }
        for (int col = end; col < sums.length; col++) {
            ranges.least[col] = 0;
            ranges.greatest[col] = 0;
            ranges.zeros[col] = rows;
            ranges.faint[col] = rows;
        }
    }
}
