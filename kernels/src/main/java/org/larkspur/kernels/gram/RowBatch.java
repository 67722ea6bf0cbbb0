package org.larkspur.kernels.gram;

import static org.larkspur.kernels.gram.Panel.LANES;

/** Rows packed in strips of adjacent columns. A strip stays in the second-level cache while many {@link GramCorrection}s use it. */
public final class RowBatch {
    static final int STRIP_WIDTH = 4 * LANES;

    final double[][] strips;
    private final int cols;
    private final int capacity;
    private int rows;

    public RowBatch(int cols, int capacity) {
        this.cols = cols;
        this.capacity = capacity;
        this.strips = new double[stripsFor(cols)][capacity * STRIP_WIDTH];
    }

    static int stripsFor(int cols) {
        return Math.ceilDiv(cols, STRIP_WIDTH);
    }

    public static long bytesOfARow(int cols) {
        return (long) Double.BYTES * stripsFor(cols) * STRIP_WIDTH;
    }

    /** Appends the row, with a one for the last column. */
    public void add(double[] row) {
        int at = rows++ * STRIP_WIDTH;
        for (int strip = 0, col = 0; col < cols - 1; strip++, col += STRIP_WIDTH) {
            System.arraycopy(row, col, strips[strip], at, Math.min(STRIP_WIDTH, cols - 1 - col));
        }
        strips[strips.length - 1][at + (cols - 1) % STRIP_WIDTH] = 1;
    }

    public int strips() {
        return strips.length;
    }

    public int rows() {
        return rows;
    }

    public boolean isFull() {
        return rows == capacity;
    }

    public void clear() {
        rows = 0;
    }
}
