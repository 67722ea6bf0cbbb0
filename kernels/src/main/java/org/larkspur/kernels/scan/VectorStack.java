package org.larkspur.kernels.scan;

import java.util.Arrays;

/** Vectors whose products with the same rows of a panel are taken together. Arrays with a cell for each column have the panel's stride. */
public final class VectorStack {
    /** The most vectors that a kernel holds in registers at once. */
    public static final int TALLEST_BLOCK = 4;

    double[][] weights = new double[TALLEST_BLOCK][];
    double[][] results = new double[TALLEST_BLOCK][];
    double[][] shifts = new double[TALLEST_BLOCK][];
    private int[] firstCols = new int[TALLEST_BLOCK];
    private int[] endCols = new int[TALLEST_BLOCK];
    private final PanelRows rows;
    private double[] unread = new double[0];
    private int height;
    private int firstCol = Integer.MAX_VALUE;
    private int endCol;

    /** @param rows whichever they are when a kernel runs, so that one stack serves tile after tile */
    public VectorStack(PanelRows rows) {
        this.rows = rows;
    }

    /** The columns outside the range have zero weights, or results that nobody reads. */
    public void push(double[] weight, double[] result, int firstCol, int endCol) {
        if (height == weights.length) {
            weights = Arrays.copyOf(weights, 2 * height);
            results = Arrays.copyOf(results, 2 * height);
            shifts = Arrays.copyOf(shifts, 2 * height);
            firstCols = Arrays.copyOf(firstCols, 2 * height);
            endCols = Arrays.copyOf(endCols, 2 * height);
        }
        // Kernels take whole blocks, so the places after the last vector repeat it into results that nobody reads.
        Arrays.fill(weights, height, Math.ceilDiv(height + 1, TALLEST_BLOCK) * TALLEST_BLOCK, weight);
        if (unread.length < result.length) {
            unread = new double[result.length];
        }
        Arrays.fill(results, height, Math.ceilDiv(height + 1, TALLEST_BLOCK) * TALLEST_BLOCK, unread);
        results[height] = result;
        firstCols[height] = firstCol;
        endCols[height++] = endCol;
        this.firstCol = Math.min(this.firstCol, firstCol - firstCol % Lanes.LANES);
        this.endCol = Math.max(this.endCol, Lanes.padded(endCol));
    }

    /** For {@link ShiftedProducts}, with a shift for each column. */
    public void push(double[] weight, double[] shift, double[] result, int firstCol, int endCol) {
        push(weight, result, firstCol, endCol);
        shifts[height - 1] = shift;
    }

    /** A stack over all of a panel's columns. */
    public static VectorStack of(PanelRows rows, double[][] weights, double[][] results, int cols) {
        VectorStack stack = new VectorStack(rows);
        for (int j = 0; j < weights.length; j++) {
            stack.push(weights[j], results[j], 0, cols);
        }
        return stack;
    }

    public int height() {
        return height;
    }

    public PanelRows rows() {
        return rows;
    }

    public int firstCol() {
        return firstCol;
    }

    public int endCol() {
        return endCol;
    }

    /** The first column that some vectors need, rounded down to a whole vector. */
    int from(int first, int end) {
        int col = Integer.MAX_VALUE;
        for (int j = first; j < end; j++) {
            col = Math.min(col, firstCols[j]);
        }
        return col - col % Lanes.LANES;
    }

    /** The end of the columns that some vectors need, rounded up to a whole vector. */
    int to(int first, int end) {
        int col = 0;
        for (int j = first; j < end; j++) {
            col = Math.max(col, endCols[j]);
        }
        return Lanes.padded(col);
    }
}
