package org.larkspur.kernels.scan;

import static jdk.incubator.vector.VectorOperators.ADD;
import static org.larkspur.kernels.scan.Lanes.LANES;
import static org.larkspur.kernels.scan.Lanes.SPECIES;
import static org.larkspur.kernels.scan.Lanes.load;
import static org.larkspur.kernels.scan.Lanes.loadPacked;

import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.DoubleVector;

/**
 * {@code X %*% w} for a stack of vectors, on some of a panel's rows. The vectors run along the columns, so a stack of
 * any height fills them. The blocks are unrolled by hand, since the compiler keeps only named vectors in registers.
 * They call no helper after their loops: the compiler has no room left to inline one, and a call spills every sum.
 * Their loops end on {@code !=}, which the compiler does not unroll. Unrolled, they have spilled sums too.
 */
public final class RowProducts {
    /** Rows are taken so many at a time: {@code rows} and each {@code out} need room for a multiple of it. */
    private static final int ROW_STEP = 4;

    private RowProducts() {}

    /** Sets the i-th of each vector's results to the product of the stack's i-th row and its weights, one a column. */
    public static void multiply(RowPanel panel, VectorStack stack) {
        int[] rows = stack.rows().list();
        int count = stack.rows().count();
        for (int j = 0; j < stack.height() && count > 0; j += VectorStack.TALLEST_BLOCK) {
            int end = Math.min(stack.height(), j + VectorStack.TALLEST_BLOCK);
            int from = stack.from(j, end);
            int to = stack.to(j, end);
            boolean pair = end - j <= 2;
            panel.packWeights(stack.weights, j, pair ? 2 : VectorStack.TALLEST_BLOCK, from, to);
            for (int i = 0; i < count; i += ROW_STEP) {
                if (pair) {
                    fourByTwo(panel, rows, i, from, to - from, stack.results, j);
                } else if (Lanes.FEW_REGISTERS) {
                    twoByFour(panel, rows, i, from, to - from, stack.results, j);
                    twoByFour(panel, rows, i + 2, from, to - from, stack.results, j);
                } else {
                    fourByFour(panel, rows, i, from, to - from, stack.results, j);
                }
            }
        }
    }

    private static void fourByFour(RowPanel panel, int[] rows, int i, int from, int width, double[][] out, int j) {
        MemorySegment row0 = panel.window(rows[i], from);
        MemorySegment row1 = panel.window(rows[i + 1], from);
        MemorySegment row2 = panel.window(rows[i + 2], from);
        MemorySegment row3 = panel.window(rows[i + 3], from);
        MemorySegment weights = panel.packedWeights();
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector a0 = zero, a1 = zero, a2 = zero, a3 = zero;
        DoubleVector b0 = zero, b1 = zero, b2 = zero, b3 = zero;
        DoubleVector c0 = zero, c1 = zero, c2 = zero, c3 = zero;
        DoubleVector d0 = zero, d1 = zero, d2 = zero, d3 = zero;
        for (int col = 0; col != width; col += LANES) {
            DoubleVector x0 = load(row0, col), x1 = load(row1, col), x2 = load(row2, col), x3 = load(row3, col);
            DoubleVector w = loadPacked(weights, col, 0);
            a0 = x0.fma(w, a0);
            a1 = x1.fma(w, a1);
            a2 = x2.fma(w, a2);
            a3 = x3.fma(w, a3);
            w = loadPacked(weights, col, 1);
            b0 = x0.fma(w, b0);
            b1 = x1.fma(w, b1);
            b2 = x2.fma(w, b2);
            b3 = x3.fma(w, b3);
            w = loadPacked(weights, col, 2);
            c0 = x0.fma(w, c0);
            c1 = x1.fma(w, c1);
            c2 = x2.fma(w, c2);
            c3 = x3.fma(w, c3);
            w = loadPacked(weights, col, 3);
            d0 = x0.fma(w, d0);
            d1 = x1.fma(w, d1);
            d2 = x2.fma(w, d2);
            d3 = x3.fma(w, d3);
        }
        out[j][i] = a0.reduceLanes(ADD);
        out[j][i + 1] = a1.reduceLanes(ADD);
        out[j][i + 2] = a2.reduceLanes(ADD);
        out[j][i + 3] = a3.reduceLanes(ADD);
        out[j + 1][i] = b0.reduceLanes(ADD);
        out[j + 1][i + 1] = b1.reduceLanes(ADD);
        out[j + 1][i + 2] = b2.reduceLanes(ADD);
        out[j + 1][i + 3] = b3.reduceLanes(ADD);
        out[j + 2][i] = c0.reduceLanes(ADD);
        out[j + 2][i + 1] = c1.reduceLanes(ADD);
        out[j + 2][i + 2] = c2.reduceLanes(ADD);
        out[j + 2][i + 3] = c3.reduceLanes(ADD);
        out[j + 3][i] = d0.reduceLanes(ADD);
        out[j + 3][i + 1] = d1.reduceLanes(ADD);
        out[j + 3][i + 2] = d2.reduceLanes(ADD);
        out[j + 3][i + 3] = d3.reduceLanes(ADD);
    }

    /** Fits sixteen registers. */
    private static void twoByFour(RowPanel panel, int[] rows, int i, int from, int width, double[][] out, int j) {
        MemorySegment row0 = panel.window(rows[i], from);
        MemorySegment row1 = panel.window(rows[i + 1], from);
        MemorySegment weights = panel.packedWeights();
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector a0 = zero, a1 = zero;
        DoubleVector b0 = zero, b1 = zero;
        DoubleVector c0 = zero, c1 = zero;
        DoubleVector d0 = zero, d1 = zero;
        for (int col = 0; col != width; col += LANES) {
            DoubleVector x0 = load(row0, col), x1 = load(row1, col);
            DoubleVector w = loadPacked(weights, col, 0);
            a0 = x0.fma(w, a0);
            a1 = x1.fma(w, a1);
            w = loadPacked(weights, col, 1);
            b0 = x0.fma(w, b0);
            b1 = x1.fma(w, b1);
            w = loadPacked(weights, col, 2);
            c0 = x0.fma(w, c0);
            c1 = x1.fma(w, c1);
            w = loadPacked(weights, col, 3);
            d0 = x0.fma(w, d0);
            d1 = x1.fma(w, d1);
        }
        out[j][i] = a0.reduceLanes(ADD);
        out[j][i + 1] = a1.reduceLanes(ADD);
        out[j + 1][i] = b0.reduceLanes(ADD);
        out[j + 1][i + 1] = b1.reduceLanes(ADD);
        out[j + 2][i] = c0.reduceLanes(ADD);
        out[j + 2][i + 1] = c1.reduceLanes(ADD);
        out[j + 3][i] = d0.reduceLanes(ADD);
        out[j + 3][i + 1] = d1.reduceLanes(ADD);
    }

    private static void fourByTwo(RowPanel panel, int[] rows, int i, int from, int width, double[][] out, int j) {
        MemorySegment row0 = panel.window(rows[i], from);
        MemorySegment row1 = panel.window(rows[i + 1], from);
        MemorySegment row2 = panel.window(rows[i + 2], from);
        MemorySegment row3 = panel.window(rows[i + 3], from);
        MemorySegment weights = panel.packedWeights();
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector a0 = zero, a1 = zero, a2 = zero, a3 = zero;
        DoubleVector b0 = zero, b1 = zero, b2 = zero, b3 = zero;
        for (int col = 0; col != width; col += LANES) {
            DoubleVector x0 = load(row0, col), x1 = load(row1, col), x2 = load(row2, col), x3 = load(row3, col);
            DoubleVector w = loadPacked(weights, col, 0);
            a0 = x0.fma(w, a0);
            a1 = x1.fma(w, a1);
            a2 = x2.fma(w, a2);
            a3 = x3.fma(w, a3);
            w = loadPacked(weights, col, 1);
            b0 = x0.fma(w, b0);
            b1 = x1.fma(w, b1);
            b2 = x2.fma(w, b2);
            b3 = x3.fma(w, b3);
        }
        out[j][i] = a0.reduceLanes(ADD);
        out[j][i + 1] = a1.reduceLanes(ADD);
        out[j][i + 2] = a2.reduceLanes(ADD);
        out[j][i + 3] = a3.reduceLanes(ADD);
        out[j + 1][i] = b0.reduceLanes(ADD);
        out[j + 1][i + 1] = b1.reduceLanes(ADD);
        out[j + 1][i + 2] = b2.reduceLanes(ADD);
        out[j + 1][i + 3] = b3.reduceLanes(ADD);
    }
}
