package org.larkspur.algebra.fragment;

/** The largest table of moments that a site builds. The planner asks for no larger one. */
public final class TableLimit {
    /** A build of so many fits in the memory that a site has for one. */
    private static final long MOST_CELLS = 1560L * 1560;

    /** A site pads the rows of a table to whole strips. Every machine's strip divides this. */
    private static final int STRIP = 24;

    private TableLimit() {}

    /** For a table of so many columns on each side, without the column of ones. */
    public static boolean admits(int left, int right) {
        return Math.ceilDiv(left + 1L, STRIP) * STRIP * (right + 1L) <= MOST_CELLS;
    }
}
