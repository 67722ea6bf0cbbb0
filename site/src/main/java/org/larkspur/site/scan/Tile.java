package org.larkspur.site.scan;

/** A cohort's rows within a stretch of one block that fits the processor's cache. */
public final class Tile {
    /** The most rows in a tile. */
    public static final int ROWS = 128;

    private final int[] rows = new int[ROWS];
    private int block;
    private int count;

    public int block() {
        return block;
    }

    public int count() {
        return count;
    }

    /** The first {@link #count} entries are the rows' positions in the block, ascending. Read them only. */
    public int[] rows() {
        return rows;
    }
}
