package org.larkspur.kernels.gram;

/**
 * How a table of cross products is cut into register blocks of 4 columns of one side by 2 or 3 vectors of the other. The
 * narrower side takes the 4, since padding it costs less, and a symmetric table has only the blocks that touch its upper
 * triangle.
 */
public record GramShape(int leftCols, int rightCols, boolean symmetric) {
    static final int BLOCK_HEIGHT = 4;
    static final int BLOCK_WIDTH = Panel.VECTORS * Panel.LANES;
    static final int BLOCK_CELLS = BLOCK_HEIGHT * BLOCK_WIDTH;

    public GramShape {
        if (symmetric && leftCols != rightCols) {
            throw new IllegalArgumentException("a symmetric table is square");
        }
    }

    /** The doubles that an accumulator holds. */
    public int length() {
        int length = 0;
        for (int across = 0; across < wide(); across += BLOCK_WIDTH) {
            length += lengthAt(across);
        }
        return length;
    }

    /** The doubles of the blocks that meet those of the wide side's columns that begin at {@code across}. */
    int lengthAt(int across) {
        return Math.ceilDiv(heightAt(across), BLOCK_HEIGHT) * BLOCK_CELLS;
    }

    boolean turned() {
        return rightCols < leftCols;
    }

    int wide() {
        return Math.max(leftCols, rightCols);
    }

    /** How many of the narrow side's columns meet the block of the wide side's that begins at {@code across}. */
    int heightAt(int across) {
        return symmetric ? Math.min(leftCols, across + BLOCK_WIDTH) : Math.min(leftCols, rightCols);
    }

    /** An accumulator's cells as a full table, row-major. */
    double[] unpack(double[] blocks) {
        double[] table = new double[leftCols * rightCols];
        int downStep = turned() ? 1 : rightCols;
        int acrossStep = turned() ? rightCols : 1;
        int base = 0;
        for (int across = 0; across < wide(); across += BLOCK_WIDTH) {
            int height = heightAt(across);
            int end = Math.min(across + BLOCK_WIDTH, wide());
            for (int i = 0; i < height; i++) {
                for (int j = symmetric ? Math.max(i, across) : across; j < end; j++) {
                    double cell = blocks[base + i * BLOCK_WIDTH + j - across];
                    table[i * downStep + j * acrossStep] = cell;
                    if (symmetric) {
                        table[j * rightCols + i] = cell;
                    }
                }
            }
            base += lengthAt(across);
        }
        return table;
    }
}
