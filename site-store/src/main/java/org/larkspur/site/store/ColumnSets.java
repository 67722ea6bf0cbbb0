package org.larkspur.site.store;

import java.util.BitSet;

/** Sets of a table's columns, by position. */
public final class ColumnSets {
    private static final int FEW_IS_ONE_IN = 8;

    private ColumnSets() {}

    public static BitSet all(int cols) {
        BitSet all = new BitSet(cols);
        all.set(0, cols);
        return all;
    }

    /** A negative position stands for a constant, and is left out. */
    public static BitSet of(int... positions) {
        BitSet columns = new BitSet();
        for (int col : positions) {
            if (col >= 0) {
                columns.set(col);
            }
        }
        return columns;
    }

    public static BitSet without(BitSet columns, BitSet others) {
        BitSet rest = (BitSet) columns.clone();
        rest.andNot(others);
        return rest;
    }

    /** Whether they are worth handling by themselves. Otherwise work on the whole width costs little more, and can be shared. */
    public static boolean areFew(BitSet columns, int cols) {
        return columns.cardinality() <= mostFew(cols);
    }

    static int mostFew(int cols) {
        return cols / FEW_IS_ONE_IN;
    }
}
