package org.larkspur.kernels.scan;

import java.util.Arrays;

/** Vectors whose products with one panel are taken together. Arrays with a cell for each column have the panel's stride. */
public final class VectorStack {
    /** The most vectors that a kernel holds in registers at once. */
    public static final int TALLEST_BLOCK = 4;

    double[][] weights = new double[TALLEST_BLOCK][];
    double[][] results = new double[TALLEST_BLOCK][];
    private int[] firstCols = new int[TALLEST_BLOCK];
    private int[] endCols = new int[TALLEST_BLOCK];
    private int height;

    /** The columns outside the range have zero weights, or results that nobody reads. */
    public void push(double[] weight, double[] result, int firstCol, int endCol) {
        if (height == weights.length) {
            weights = Arrays.copyOf(weights, 2 * height);
            results = Arrays.copyOf(results, 2 * height);
            firstCols = Arrays.copyOf(firstCols, 2 * height);
            endCols = Arrays.copyOf(endCols, 2 * height);
        }
        weights[height] = weight;
        results[height] = result;
        firstCols[height] = firstCol;
        endCols[height++] = endCol;
    }

    /** A stack over all of a panel's columns. */
    public static VectorStack of(double[][] weights, double[][] results, int cols) {
        VectorStack stack = new VectorStack();
        for (int j = 0; j < weights.length; j++) {
            stack.push(weights[j], results[j], 0, cols);
        }
        return stack;
    }

    public int height() {
        return height;
    }

    public double[] weights(int j) {
        return weights[j];
    }

    public double[] results(int j) {
        return results[j];
    }

    public int firstCol() {
        return from(0, height);
    }

    public int endCol() {
        return to(0, height);
    }

    public void clear() {
        height = 0;
    }

    /** The height of the block that starts at a vector. Short blocks wait for their rows, so 5 is 3 and 2, not 4 and 1. */
    int blockAt(int j) {
        int left = height - j;
        return left == 5 || left == 6 ? 3 : Math.min(left, TALLEST_BLOCK);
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
