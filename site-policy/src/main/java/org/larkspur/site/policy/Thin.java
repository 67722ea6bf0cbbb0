package org.larkspur.site.policy;

/** Where a few rows could be told apart: in one part, from one row on. */
record Thin(int part, long firstRow, boolean isOfNewRows, Cause cause) {
    enum Cause {
        FEW_ROWS,
        /** A summed column has one value in all the others. */
        EXCEPTIONS,
        /** They are all in which two columns differ. */
        NEAR_COPY
    }

    Thin(int part, long firstRow, boolean isOfNewRows) {
        this(part, firstRow, isOfNewRows, Cause.FEW_ROWS);
    }
}
