package org.larkspur.planner.masked;

import java.util.List;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * The most that a product's secret count can make its sites send. Only the rows show which sets of them are in doubt, so
 * this takes every set that a site could bring. Dense columns bring none.
 */
record CountBound(long callerSets, long hostSets) {
    /** Where it is not zero, raw and about its pivot, and the rows that lack each of 16 codes. */
    private static final int SETS_OF_A_COLUMN = 18;

    /** The cohort, the rows outside it, and the two levels of a weight. */
    private static final int SETS_OF_A_SIDE = 4;

    private static final int SETS_OF_A_FACTOR = 2;

    /** The sites would refuse more. */
    private static final int MOST_PAIRS = 1 << 14;

    /** A pair takes two gates for each bit of a count. A gate opens two bits, and 40 more to check the dealer. */
    private static final int BITS_OF_A_PAIR = 2 * (2 + 40);

    static CountBound of(MaskedProduct product) {
        return new CountBound(setsOf(product.callerSide()), setsOf(product.hostSide()));
    }

    /** With the column that checks the dealer. */
    long callerBytes(long rows) {
        return rows * (callerSets + 1) * MaskedTraffic.CELL_BYTES + comparisonBytes(rows);
    }

    long hostBytes(long rows) {
        return rows * hostSets * MaskedTraffic.CELL_BYTES + comparisonBytes(rows);
    }

    private long comparisonBytes(long rows) {
        long words = Math.ceilDiv(Math.min(MOST_PAIRS, callerSets * hostSets), Long.SIZE);
        return words * Long.BYTES * BITS_OF_A_PAIR * (Long.SIZE - Long.numberOfLeadingZeros(rows));
    }

    private static long setsOf(Fragment.Moments side) {
        long factors = RowExpr.inputsFirst(List.of(side.left(), side.weight())).stream()
                .filter(node -> !(node.op() instanceof RowOp.Select || node.op() instanceof RowOp.Concat))
                .flatMap(node -> node.inputs().stream())
                .filter(RowExpr::variesByRow)
                .mapToLong(RowExpr::cols)
                .sum();
        long sets = SETS_OF_A_SIDE + (long) SETS_OF_A_COLUMN * side.left().cols() + SETS_OF_A_FACTOR * factors;
        return Math.min(sets, MaskedProduct.MOST_COLUMNS);
    }
}
