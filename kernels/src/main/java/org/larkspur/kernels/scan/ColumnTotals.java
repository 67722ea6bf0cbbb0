package org.larkspur.kernels.scan;

/** Each column's weighted sum and its range, on one tile. A {@link ColumnPreparer} finds both without storing a cell. */
public final class ColumnTotals {
    final double[] sums;
    /** What rounding has taken from the sums. */
    final double[] lost;

    /** The magnitudes of the terms, added up. */
    final double[] masses;

    final ColumnRanges ranges;

    public ColumnTotals(int cols) {
        sums = new double[Lanes.padded(cols)];
        lost = new double[sums.length];
        masses = new double[sums.length];
        ranges = new ColumnRanges(cols);
    }

    public ColumnRanges ranges() {
        return ranges;
    }

    /** Adds the sums to a batch's, and takes the columns from {@code end} on for zeros. */
    public void addTo(CompensatedColumnSums batch, int end, int rows) {
        for (int col = 0; col < end; col++) {
            batch.add(col, sums[col]);
            batch.lost()[col] += lost[col];
            batch.masses()[col] += masses[col];
        }
        for (int col = end; col < sums.length; col++) {
            ranges.least[col] = 0;
            ranges.greatest[col] = 0;
            ranges.zeros[col] = rows;
            ranges.faint[col] = rows;
        }
    }
}
