package org.larkspur.protocol.masked;

import org.larkspur.kernels.ring.RingMatrix;

/**
 * The size of one masked product, and how its rows are cut into blocks.
 *
 * @param callerCols the width of the operand of the site that dials, with its column of ones
 * @param hostCols the same for the site that listens
 */
public record MaskedProductShape(long rows, int callerCols, int hostCols) {
    public static final int MOST_CELLS = 1 << 18;
    public static final int MOST_COLUMNS = 2048;

    /** A megabyte: enough to share the sync of its line in the boundary log, and little to hold for each peer. */
    public static final int BLOCK_CELLS = 1 << 16;

    private static final int ROWS_IN_A_VECTOR = 8;

    public MaskedProductShape {
        if (rows < 0 || !fits(callerCols, hostCols)) {
            throw new IllegalArgumentException("not the shape of a masked product");
        }
    }

    public static boolean fits(int cols, int otherCols) {
        return Math.min(cols, otherCols) > 0
                && Math.max(cols, otherCols) <= MOST_COLUMNS
                && cols * otherCols <= MOST_CELLS;
    }

    /** The rows of the block that starts at this row. */
    public int blockRowsFrom(long first) {
        int most = BLOCK_CELLS / Math.max(callerCols, hostCols) / ROWS_IN_A_VECTOR * ROWS_IN_A_VECTOR;
        return (int) Math.min(most, rows - first);
    }

    public RingMatrix newBlock(int cols) {
        return new RingMatrix(blockRowsFrom(0), cols);
    }

    public RingMatrix newProduct() {
        return new RingMatrix(callerCols, hostCols);
    }
}
