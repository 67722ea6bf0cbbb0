package org.larkspur.algebra.rows;

/** The ways to fold a row's cells into one. Positions count from 1, and the last of several equal cells wins. */
public enum RowFold {
    SUM,
    PRODUCT,
    MIN,
    MAX,
    INDEX_OF_MIN,
    INDEX_OF_MAX;

    /** The result of {@link #INDEX_OF_MIN} or {@link #INDEX_OF_MAX}. Missing cells are skipped, and a row of nothing else gives 1. */
    public int position(double[] cells, int from, int count) {
        double sign = this == INDEX_OF_MAX ? 1 : -1;
        double greatest = Double.NEGATIVE_INFINITY;
        int best = 0;
        for (int at = 0; at < count; at++) {
            if (sign * cells[from + at] >= greatest) {
                greatest = sign * cells[from + at];
                best = at;
            }
        }
        return best + 1;
    }
}
