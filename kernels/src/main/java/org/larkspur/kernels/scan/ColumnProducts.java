package org.larkspur.kernels.scan;

import static org.larkspur.kernels.scan.Lanes.LANES;
import static org.larkspur.kernels.scan.Lanes.SPECIES;
import static org.larkspur.kernels.scan.Lanes.load;

import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.DoubleVector;

/**
 * {@code t(X) %*% r} for a stack of vectors, on some of a panel's rows. A strip of sums stays in registers while the
 * rows go by. It starts from zero and is added to the results last, since a tall stack's results are seldom in the
 * cache. The blocks are unrolled by hand, since the compiler keeps only named vectors in registers.
 */
public final class ColumnProducts {
    /** The columns in a strip, unless registers are few. */
    static final int STRIP = 5 * LANES;

    static final int NARROW_STRIP = 2 * LANES;

    private ColumnProducts() {}

    /** Adds the stack's i-th row, times the i-th of each vector's weights, to its results, which are one a column. */
    public static void accumulate(RowPanel panel, VectorStack stack) {
        int[] rows = stack.rows().list();
        for (int from = 0, to; from < stack.rows().count(); from = to) {
            to = stack.rows().before(rows[from] + RowPanel.STRIPS_CELLS / panel.stride());
            for (int j = 0; j < stack.height(); j += VectorStack.TALLEST_BLOCK) {
                block(panel, rows, from, to, stack, j);
            }
        }
    }

    /** Goes along its results in order, which the processor can fetch ahead. */
    private static void block(RowPanel panel, int[] rows, int from, int to, VectorStack stack, int j) {
        int last = Math.min(stack.height(), j + VectorStack.TALLEST_BLOCK);
        boolean pair = last - j <= 2;
        int strip = Lanes.FEW_REGISTERS && !pair ? NARROW_STRIP : STRIP;
        int end = stack.to(j, last);
        for (int col = firstStrip(stack.from(j, last), end, strip); col < end; col += strip) {
            if (pair) {
                stripByTwo(panel, rows, from, to, col, stack, j);
            } else if (Lanes.FEW_REGISTERS) {
                narrowStripByFour(panel, rows, from, to, col, stack, j);
            } else {
                stripByFour(panel, rows, from, to, col, stack, j);
            }
        }
    }

    /** Where whole strips must start to cover some columns, and stay within the stride. */
    static int firstStrip(int firstCol, int endCol, int strip) {
        return Math.max(0, endCol - Math.ceilDiv(endCol - firstCol, strip) * strip);
    }

    /** Needs thirty-two registers. */
    private static void stripByFour(RowPanel panel, int[] rows, int from, int to, int col, VectorStack stack, int j) {
        int top = rows[from], stride = panel.stride();
        MemorySegment cells = Lanes.strips(panel, top, col);
        double[] a = stack.weights[j], b = stack.weights[j + 1], c = stack.weights[j + 2], d = stack.weights[j + 3];
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector a0 = zero, a1 = zero, a2 = zero, a3 = zero, a4 = zero;
        DoubleVector b0 = zero, b1 = zero, b2 = zero, b3 = zero, b4 = zero;
        DoubleVector c0 = zero, c1 = zero, c2 = zero, c3 = zero, c4 = zero;
        DoubleVector d0 = zero, d1 = zero, d2 = zero, d3 = zero, d4 = zero;
        for (int i = from; i < to; i++) {
            long row = Lanes.stripOffset(rows[i] - top, stride);
            DoubleVector x0 = load(cells, row, 0);
            DoubleVector x1 = load(cells, row, LANES);
            DoubleVector x2 = load(cells, row, 2 * LANES);
            DoubleVector x3 = load(cells, row, 3 * LANES);
            DoubleVector x4 = load(cells, row, 4 * LANES);
            DoubleVector w = DoubleVector.broadcast(SPECIES, a[i]);
            a0 = x0.fma(w, a0);
            a1 = x1.fma(w, a1);
            a2 = x2.fma(w, a2);
            a3 = x3.fma(w, a3);
            a4 = x4.fma(w, a4);
            w = DoubleVector.broadcast(SPECIES, b[i]);
            b0 = x0.fma(w, b0);
            b1 = x1.fma(w, b1);
            b2 = x2.fma(w, b2);
            b3 = x3.fma(w, b3);
            b4 = x4.fma(w, b4);
            w = DoubleVector.broadcast(SPECIES, c[i]);
            c0 = x0.fma(w, c0);
            c1 = x1.fma(w, c1);
            c2 = x2.fma(w, c2);
            c3 = x3.fma(w, c3);
            c4 = x4.fma(w, c4);
            w = DoubleVector.broadcast(SPECIES, d[i]);
            d0 = x0.fma(w, d0);
            d1 = x1.fma(w, d1);
            d2 = x2.fma(w, d2);
            d3 = x3.fma(w, d3);
            d4 = x4.fma(w, d4);
        }
        double[] sums = stack.results[j];
        a0.add(DoubleVector.fromArray(SPECIES, sums, col)).intoArray(sums, col);
        a1.add(DoubleVector.fromArray(SPECIES, sums, col + LANES)).intoArray(sums, col + LANES);
        a2.add(DoubleVector.fromArray(SPECIES, sums, col + 2 * LANES)).intoArray(sums, col + 2 * LANES);
        a3.add(DoubleVector.fromArray(SPECIES, sums, col + 3 * LANES)).intoArray(sums, col + 3 * LANES);
        a4.add(DoubleVector.fromArray(SPECIES, sums, col + 4 * LANES)).intoArray(sums, col + 4 * LANES);
        sums = stack.results[j + 1];
        b0.add(DoubleVector.fromArray(SPECIES, sums, col)).intoArray(sums, col);
        b1.add(DoubleVector.fromArray(SPECIES, sums, col + LANES)).intoArray(sums, col + LANES);
        b2.add(DoubleVector.fromArray(SPECIES, sums, col + 2 * LANES)).intoArray(sums, col + 2 * LANES);
        b3.add(DoubleVector.fromArray(SPECIES, sums, col + 3 * LANES)).intoArray(sums, col + 3 * LANES);
        b4.add(DoubleVector.fromArray(SPECIES, sums, col + 4 * LANES)).intoArray(sums, col + 4 * LANES);
        sums = stack.results[j + 2];
        c0.add(DoubleVector.fromArray(SPECIES, sums, col)).intoArray(sums, col);
        c1.add(DoubleVector.fromArray(SPECIES, sums, col + LANES)).intoArray(sums, col + LANES);
        c2.add(DoubleVector.fromArray(SPECIES, sums, col + 2 * LANES)).intoArray(sums, col + 2 * LANES);
        c3.add(DoubleVector.fromArray(SPECIES, sums, col + 3 * LANES)).intoArray(sums, col + 3 * LANES);
        c4.add(DoubleVector.fromArray(SPECIES, sums, col + 4 * LANES)).intoArray(sums, col + 4 * LANES);
        sums = stack.results[j + 3];
        d0.add(DoubleVector.fromArray(SPECIES, sums, col)).intoArray(sums, col);
        d1.add(DoubleVector.fromArray(SPECIES, sums, col + LANES)).intoArray(sums, col + LANES);
        d2.add(DoubleVector.fromArray(SPECIES, sums, col + 2 * LANES)).intoArray(sums, col + 2 * LANES);
        d3.add(DoubleVector.fromArray(SPECIES, sums, col + 3 * LANES)).intoArray(sums, col + 3 * LANES);
        d4.add(DoubleVector.fromArray(SPECIES, sums, col + 4 * LANES)).intoArray(sums, col + 4 * LANES);
    }
    /** Fits sixteen registers. */
    private static void narrowStripByFour(
            RowPanel panel, int[] rows, int from, int to, int col, VectorStack stack, int j) {
        int top = rows[from], stride = panel.stride();
        MemorySegment cells = Lanes.strips(panel, top, col);
        double[] a = stack.weights[j], b = stack.weights[j + 1], c = stack.weights[j + 2], d = stack.weights[j + 3];
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector a0 = zero, a1 = zero;
        DoubleVector b0 = zero, b1 = zero;
        DoubleVector c0 = zero, c1 = zero;
        DoubleVector d0 = zero, d1 = zero;
        for (int i = from; i < to; i++) {
            long row = Lanes.stripOffset(rows[i] - top, stride);
            DoubleVector x0 = load(cells, row, 0);
            DoubleVector x1 = load(cells, row, LANES);
            DoubleVector w = DoubleVector.broadcast(SPECIES, a[i]);
            a0 = x0.fma(w, a0);
            a1 = x1.fma(w, a1);
            w = DoubleVector.broadcast(SPECIES, b[i]);
            b0 = x0.fma(w, b0);
            b1 = x1.fma(w, b1);
            w = DoubleVector.broadcast(SPECIES, c[i]);
            c0 = x0.fma(w, c0);
            c1 = x1.fma(w, c1);
            w = DoubleVector.broadcast(SPECIES, d[i]);
            d0 = x0.fma(w, d0);
            d1 = x1.fma(w, d1);
        }
        double[] sums = stack.results[j];
        a0.add(DoubleVector.fromArray(SPECIES, sums, col)).intoArray(sums, col);
        a1.add(DoubleVector.fromArray(SPECIES, sums, col + LANES)).intoArray(sums, col + LANES);
        sums = stack.results[j + 1];
        b0.add(DoubleVector.fromArray(SPECIES, sums, col)).intoArray(sums, col);
        b1.add(DoubleVector.fromArray(SPECIES, sums, col + LANES)).intoArray(sums, col + LANES);
        sums = stack.results[j + 2];
        c0.add(DoubleVector.fromArray(SPECIES, sums, col)).intoArray(sums, col);
        c1.add(DoubleVector.fromArray(SPECIES, sums, col + LANES)).intoArray(sums, col + LANES);
        sums = stack.results[j + 3];
        d0.add(DoubleVector.fromArray(SPECIES, sums, col)).intoArray(sums, col);
        d1.add(DoubleVector.fromArray(SPECIES, sums, col + LANES)).intoArray(sums, col + LANES);
    }
    /** For the end of a stack. */
    private static void stripByTwo(RowPanel panel, int[] rows, int from, int to, int col, VectorStack stack, int j) {
        int top = rows[from], stride = panel.stride();
        MemorySegment cells = Lanes.strips(panel, top, col);
        double[] a = stack.weights[j], b = stack.weights[j + 1];
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector a0 = zero, a1 = zero, a2 = zero, a3 = zero, a4 = zero;
        DoubleVector b0 = zero, b1 = zero, b2 = zero, b3 = zero, b4 = zero;
        for (int i = from; i < to; i++) {
            long row = Lanes.stripOffset(rows[i] - top, stride);
            DoubleVector x0 = load(cells, row, 0);
            DoubleVector x1 = load(cells, row, LANES);
            DoubleVector x2 = load(cells, row, 2 * LANES);
            DoubleVector x3 = load(cells, row, 3 * LANES);
            DoubleVector x4 = load(cells, row, 4 * LANES);
            DoubleVector w = DoubleVector.broadcast(SPECIES, a[i]);
            a0 = x0.fma(w, a0);
            a1 = x1.fma(w, a1);
            a2 = x2.fma(w, a2);
            a3 = x3.fma(w, a3);
            a4 = x4.fma(w, a4);
            w = DoubleVector.broadcast(SPECIES, b[i]);
            b0 = x0.fma(w, b0);
            b1 = x1.fma(w, b1);
            b2 = x2.fma(w, b2);
            b3 = x3.fma(w, b3);
            b4 = x4.fma(w, b4);
        }
        double[] sums = stack.results[j];
        a0.add(DoubleVector.fromArray(SPECIES, sums, col)).intoArray(sums, col);
        a1.add(DoubleVector.fromArray(SPECIES, sums, col + LANES)).intoArray(sums, col + LANES);
        a2.add(DoubleVector.fromArray(SPECIES, sums, col + 2 * LANES)).intoArray(sums, col + 2 * LANES);
        a3.add(DoubleVector.fromArray(SPECIES, sums, col + 3 * LANES)).intoArray(sums, col + 3 * LANES);
        a4.add(DoubleVector.fromArray(SPECIES, sums, col + 4 * LANES)).intoArray(sums, col + 4 * LANES);
        sums = stack.results[j + 1];
        b0.add(DoubleVector.fromArray(SPECIES, sums, col)).intoArray(sums, col);
        b1.add(DoubleVector.fromArray(SPECIES, sums, col + LANES)).intoArray(sums, col + LANES);
        b2.add(DoubleVector.fromArray(SPECIES, sums, col + 2 * LANES)).intoArray(sums, col + 2 * LANES);
        b3.add(DoubleVector.fromArray(SPECIES, sums, col + 3 * LANES)).intoArray(sums, col + 3 * LANES);
        b4.add(DoubleVector.fromArray(SPECIES, sums, col + 4 * LANES)).intoArray(sums, col + 4 * LANES);
    }
}
