package org.larkspur.kernels.scan;

import static jdk.incubator.vector.VectorOperators.ADD;
import static org.larkspur.kernels.scan.Lanes.LANES;
import static org.larkspur.kernels.scan.Lanes.SPECIES;
import static org.larkspur.kernels.scan.Lanes.load;

import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.DoubleVector;

/**
 * {@code X %*% w} for a stack of vectors, on some of a panel's rows. The vectors run along the columns, so a stack of
 * any height fills them. The blocks are unrolled by hand, since the compiler keeps only named vectors in registers.
 */
public final class RowProducts {
    /** Rows are taken so many at a time: {@code rows} and each {@code out} need room for a multiple of it. */
    private static final int ROW_STEP = 4;

    private RowProducts() {}

    /** Sets {@code out[j][i]} to the product of row {@code rows[i]} and {@code weights[j]}, which has the panel's stride. */
    public static void multiply(RowPanel panel, int[] rows, int count, double[][] weights, double[][] out, int height) {
        for (int j = 0; j < height; j += 4) {
            for (int i = 0; i < count; i += ROW_STEP) {
                switch (height - j) {
                    case 1 -> fourByOne(panel, rows, i, weights, out, j);
                    case 2 -> fourByTwo(panel, rows, i, weights, out, j);
                    case 3 -> fourByThree(panel, rows, i, weights, out, j);
                    default -> fourByFour(panel, rows, i, weights, out, j);
                }
            }
        }
    }

    private static void fourByFour(RowPanel panel, int[] rows, int i, double[][] weights, double[][] out, int j) {
        MemorySegment row0 = panel.window(rows[i]);
        MemorySegment row1 = panel.window(rows[i + 1]);
        MemorySegment row2 = panel.window(rows[i + 2]);
        MemorySegment row3 = panel.window(rows[i + 3]);
        double[] a = weights[j], b = weights[j + 1], c = weights[j + 2], d = weights[j + 3];
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector a0 = zero, a1 = zero, a2 = zero, a3 = zero;
        DoubleVector b0 = zero, b1 = zero, b2 = zero, b3 = zero;
        DoubleVector c0 = zero, c1 = zero, c2 = zero, c3 = zero;
        DoubleVector d0 = zero, d1 = zero, d2 = zero, d3 = zero;
        for (int col = 0, cols = panel.cols(); col < cols; col += LANES) {
            DoubleVector x0 = load(row0, col), x1 = load(row1, col), x2 = load(row2, col), x3 = load(row3, col);
            DoubleVector w = DoubleVector.fromArray(SPECIES, a, col);
            a0 = x0.fma(w, a0);
            a1 = x1.fma(w, a1);
            a2 = x2.fma(w, a2);
            a3 = x3.fma(w, a3);
            w = DoubleVector.fromArray(SPECIES, b, col);
            b0 = x0.fma(w, b0);
            b1 = x1.fma(w, b1);
            b2 = x2.fma(w, b2);
            b3 = x3.fma(w, b3);
            w = DoubleVector.fromArray(SPECIES, c, col);
            c0 = x0.fma(w, c0);
            c1 = x1.fma(w, c1);
            c2 = x2.fma(w, c2);
            c3 = x3.fma(w, c3);
            w = DoubleVector.fromArray(SPECIES, d, col);
            d0 = x0.fma(w, d0);
            d1 = x1.fma(w, d1);
            d2 = x2.fma(w, d2);
            d3 = x3.fma(w, d3);
        }
        store(out[j], i, a0.reduceLanes(ADD), a1.reduceLanes(ADD), a2.reduceLanes(ADD), a3.reduceLanes(ADD));
        store(out[j + 1], i, b0.reduceLanes(ADD), b1.reduceLanes(ADD), b2.reduceLanes(ADD), b3.reduceLanes(ADD));
        store(out[j + 2], i, c0.reduceLanes(ADD), c1.reduceLanes(ADD), c2.reduceLanes(ADD), c3.reduceLanes(ADD));
        store(out[j + 3], i, d0.reduceLanes(ADD), d1.reduceLanes(ADD), d2.reduceLanes(ADD), d3.reduceLanes(ADD));
    }

    private static void fourByThree(RowPanel panel, int[] rows, int i, double[][] weights, double[][] out, int j) {
        MemorySegment row0 = panel.window(rows[i]);
        MemorySegment row1 = panel.window(rows[i + 1]);
        MemorySegment row2 = panel.window(rows[i + 2]);
        MemorySegment row3 = panel.window(rows[i + 3]);
        double[] a = weights[j], b = weights[j + 1], c = weights[j + 2];
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector a0 = zero, a1 = zero, a2 = zero, a3 = zero;
        DoubleVector b0 = zero, b1 = zero, b2 = zero, b3 = zero;
        DoubleVector c0 = zero, c1 = zero, c2 = zero, c3 = zero;
        for (int col = 0, cols = panel.cols(); col < cols; col += LANES) {
            DoubleVector x0 = load(row0, col), x1 = load(row1, col), x2 = load(row2, col), x3 = load(row3, col);
            DoubleVector w = DoubleVector.fromArray(SPECIES, a, col);
            a0 = x0.fma(w, a0);
            a1 = x1.fma(w, a1);
            a2 = x2.fma(w, a2);
            a3 = x3.fma(w, a3);
            w = DoubleVector.fromArray(SPECIES, b, col);
            b0 = x0.fma(w, b0);
            b1 = x1.fma(w, b1);
            b2 = x2.fma(w, b2);
            b3 = x3.fma(w, b3);
            w = DoubleVector.fromArray(SPECIES, c, col);
            c0 = x0.fma(w, c0);
            c1 = x1.fma(w, c1);
            c2 = x2.fma(w, c2);
            c3 = x3.fma(w, c3);
        }
        store(out[j], i, a0.reduceLanes(ADD), a1.reduceLanes(ADD), a2.reduceLanes(ADD), a3.reduceLanes(ADD));
        store(out[j + 1], i, b0.reduceLanes(ADD), b1.reduceLanes(ADD), b2.reduceLanes(ADD), b3.reduceLanes(ADD));
        store(out[j + 2], i, c0.reduceLanes(ADD), c1.reduceLanes(ADD), c2.reduceLanes(ADD), c3.reduceLanes(ADD));
    }

    private static void fourByTwo(RowPanel panel, int[] rows, int i, double[][] weights, double[][] out, int j) {
        MemorySegment row0 = panel.window(rows[i]);
        MemorySegment row1 = panel.window(rows[i + 1]);
        MemorySegment row2 = panel.window(rows[i + 2]);
        MemorySegment row3 = panel.window(rows[i + 3]);
        double[] a = weights[j], b = weights[j + 1];
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector a0 = zero, a1 = zero, a2 = zero, a3 = zero;
        DoubleVector b0 = zero, b1 = zero, b2 = zero, b3 = zero;
        for (int col = 0, cols = panel.cols(); col < cols; col += LANES) {
            DoubleVector x0 = load(row0, col), x1 = load(row1, col), x2 = load(row2, col), x3 = load(row3, col);
            DoubleVector w = DoubleVector.fromArray(SPECIES, a, col);
            a0 = x0.fma(w, a0);
            a1 = x1.fma(w, a1);
            a2 = x2.fma(w, a2);
            a3 = x3.fma(w, a3);
            w = DoubleVector.fromArray(SPECIES, b, col);
            b0 = x0.fma(w, b0);
            b1 = x1.fma(w, b1);
            b2 = x2.fma(w, b2);
            b3 = x3.fma(w, b3);
        }
        store(out[j], i, a0.reduceLanes(ADD), a1.reduceLanes(ADD), a2.reduceLanes(ADD), a3.reduceLanes(ADD));
        store(out[j + 1], i, b0.reduceLanes(ADD), b1.reduceLanes(ADD), b2.reduceLanes(ADD), b3.reduceLanes(ADD));
    }

    private static void fourByOne(RowPanel panel, int[] rows, int i, double[][] weights, double[][] out, int j) {
        MemorySegment row0 = panel.window(rows[i]);
        MemorySegment row1 = panel.window(rows[i + 1]);
        MemorySegment row2 = panel.window(rows[i + 2]);
        MemorySegment row3 = panel.window(rows[i + 3]);
        double[] a = weights[j];
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector a0 = zero, a1 = zero, a2 = zero, a3 = zero;
        for (int col = 0, cols = panel.cols(); col < cols; col += LANES) {
            DoubleVector x0 = load(row0, col), x1 = load(row1, col), x2 = load(row2, col), x3 = load(row3, col);
            DoubleVector w = DoubleVector.fromArray(SPECIES, a, col);
            a0 = x0.fma(w, a0);
            a1 = x1.fma(w, a1);
            a2 = x2.fma(w, a2);
            a3 = x3.fma(w, a3);
        }
        store(out[j], i, a0.reduceLanes(ADD), a1.reduceLanes(ADD), a2.reduceLanes(ADD), a3.reduceLanes(ADD));
    }

    private static void store(double[] out, int i, double first, double second, double third, double fourth) {
        out[i] = first;
        out[i + 1] = second;
        out[i + 2] = third;
        out[i + 3] = fourth;
    }
}
