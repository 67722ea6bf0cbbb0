package org.larkspur.planner.linear;

import java.util.Arrays;

/**
 * What a {@link GramTable} tells of one of its two atoms. All arrays but the first go by a column's place in the table.
 *
 * @param position the place of each of the atom's columns
 * @param sums of the columns less their pivots, and last the total weight
 * @param squares likewise of their squares, and empty unless both atoms are the same
 * @param deviations and {@code balanced} are as in {@link RowSizes.Size}
 */
@SuppressWarnings("ArrayRecordComponent")
record TableSide(
        int[] position,
        double[] pivot,
        double[] sums,
        double[] squares,
        double[] deviations,
        double[] balanced,
        boolean weighted) {
    /** The place of the column of ones. */
    int ones() {
        return pivot.length;
    }

    boolean isLike(TableSide other) {
        return Arrays.equals(position, other.position)
                && Arrays.equals(pivot, other.pivot)
                && Arrays.equals(sums, other.sums)
                && Arrays.equals(balanced, other.balanced);
    }

    double weight() {
        return sums[ones()];
    }
}
