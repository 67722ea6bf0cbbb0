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
    public static final int ROW_STEP = 4;

    private RowProducts() {}

    /** Sets {@code out[j][i]} to the product of row {@code rows[i]} and {@code weights[j]}, which has the panel's stride. */
    public static void multiply(RowPanel panel, int[] rows, int count, double[][] weights, double[][] out, int height) {
        for (int j = 0; j < height; j += 4) {
            // A block that is one vector short does its last one twice: the rows' loads set the pace anyway.
            int last = Math.min(j + 3, height - 1);
            for (int i = 0; i < count; i += ROW_STEP) {
                if (last - j >= 2) {
                    fourByFour(panel, rows, i, weights, out, j, last);
                } else {
                    fourByTwo(panel, rows, i, weights, out, j, last);
                }
            }
        }
    }

    private static void fourByFour(
            RowPanel panel, int[] rows, int i, double[][] weights, double[][] out, int j, int last) {
        MemorySegment cells = panel.cells();
        long row0 = panel.offsetOf(rows[i]);
        long row1 = panel.offsetOf(rows[i + 1]);
        long row2 = panel.offsetOf(rows[i + 2]);
        long row3 = panel.offsetOf(rows[i + 3]);
        double[] a = weights[j];
        double[] b = weights[j + 1];
        double[] c = weights[j + 2];
        double[] d = weights[last];
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector a0 = zero, a1 = zero, a2 = zero, a3 = zero;
        DoubleVector b0 = zero, b1 = zero, b2 = zero, b3 = zero;
        DoubleVector c0 = zero, c1 = zero, c2 = zero, c3 = zero;
        DoubleVector d0 = zero, d1 = zero, d2 = zero, d3 = zero;
        for (int col = 0, cols = panel.cols(); col < cols; col += LANES) {
            DoubleVector x0 = load(cells, row0, col);
            DoubleVector x1 = load(cells, row1, col);
            DoubleVector x2 = load(cells, row2, col);
            DoubleVector x3 = load(cells, row3, col);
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
        store(out[last], i, d0.reduceLanes(ADD), d1.reduceLanes(ADD), d2.reduceLanes(ADD), d3.reduceLanes(ADD));
    }

    private static void fourByTwo(
            RowPanel panel, int[] rows, int i, double[][] weights, double[][] out, int j, int last) {
        MemorySegment cells = panel.cells();
        long row0 = panel.offsetOf(rows[i]);
        long row1 = panel.offsetOf(rows[i + 1]);
        long row2 = panel.offsetOf(rows[i + 2]);
        long row3 = panel.offsetOf(rows[i + 3]);
        double[] a = weights[j];
        double[] b = weights[last];
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector a0 = zero, a1 = zero, a2 = zero, a3 = zero;
        DoubleVector b0 = zero, b1 = zero, b2 = zero, b3 = zero;
        for (int col = 0, cols = panel.cols(); col < cols; col += LANES) {
            DoubleVector x0 = load(cells, row0, col);
            DoubleVector x1 = load(cells, row1, col);
            DoubleVector x2 = load(cells, row2, col);
            DoubleVector x3 = load(cells, row3, col);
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
        store(out[last], i, b0.reduceLanes(ADD), b1.reduceLanes(ADD), b2.reduceLanes(ADD), b3.reduceLanes(ADD));
    }

    private static void store(double[] out, int i, double first, double second, double third, double fourth) {
        out[i] = first;
        out[i + 1] = second;
        out[i + 2] = third;
        out[i + 3] = fourth;
    }
}
