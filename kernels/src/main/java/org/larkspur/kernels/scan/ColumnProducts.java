package org.larkspur.kernels.scan;

import static org.larkspur.kernels.scan.Lanes.LANES;
import static org.larkspur.kernels.scan.Lanes.SPECIES;
import static org.larkspur.kernels.scan.Lanes.load;

import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.DoubleVector;

/**
 * {@code t(X) %*% r} for a stack of vectors, on some of a panel's rows. A strip of sums stays in registers while the
 * rows go by. The blocks are unrolled by hand, since the compiler keeps only named vectors in registers.
 */
public final class ColumnProducts {
    /** The columns in a strip, unless registers are few. */
    static final int STRIP = 5 * LANES;

    /** A tall stack goes over a strip several times, so it takes only as many rows as stay in the first cache. */
    private static final int ROWS_IN_FIRST_CACHE = 64;

    private ColumnProducts() {}

    /** Adds the stack's i-th row, times the i-th of each vector's weights, to its results, which are one a column. */
    public static void accumulate(RowPanel panel, VectorStack stack) {
        int[] rows = stack.rows().list();
        int count = stack.rows().count();
        boolean narrow = Lanes.FEW_REGISTERS && stack.height() > 2;
        int strip = narrow ? NarrowStrips.STRIP : STRIP;
        int end = stack.endCol();
        int start = Math.max(0, end - Math.ceilDiv(end - stack.firstCol(), strip) * strip);
        int batch = stack.height() > VectorStack.TALLEST_BLOCK && !narrow ? ROWS_IN_FIRST_CACHE : count;
        for (int from = 0, to; from < count; from = to) {
            to = Math.min(from + batch, stack.rows().before(rows[from] + RowPanel.STRIPS_CELLS / panel.stride()));
            for (int col = start; col < end; col += strip) {
                if (narrow) {
                    NarrowStrips.accumulate(panel, rows, from, to, col, stack);
                } else {
                    strip(panel, rows, from, to, col, stack);
                }
            }
        }
    }

    private static void strip(RowPanel panel, int[] rows, int from, int to, int col, VectorStack stack) {
        for (int j = 0; j < stack.height(); j += stack.blockAt(j)) {
            switch (stack.blockAt(j)) {
                case 1 -> stripByOne(panel, rows, from, to, col, stack, j);
                case 2 -> stripByTwo(panel, rows, from, to, col, stack, j);
                case 3 -> stripByThree(panel, rows, from, to, col, stack, j);
                default -> stripByFour(panel, rows, from, to, col, stack, j);
            }
        }
    }

    private static void stripByFour(RowPanel panel, int[] rows, int from, int to, int col, VectorStack stack, int j) {
        int top = rows[from], stride = panel.stride();
        MemorySegment cells = Lanes.strips(panel, top, col);
        double[] a = stack.weights[j], b = stack.weights[j + 1], c = stack.weights[j + 2], d = stack.weights[j + 3];
        double[] aSums = stack.results[j],
                bSums = stack.results[j + 1],
                cSums = stack.results[j + 2],
                dSums = stack.results[j + 3];
        int col1 = col + LANES, col2 = col + 2 * LANES, col3 = col + 3 * LANES, col4 = col + 4 * LANES;
        DoubleVector a0 = DoubleVector.fromArray(SPECIES, aSums, col);
        DoubleVector a1 = DoubleVector.fromArray(SPECIES, aSums, col1);
        DoubleVector a2 = DoubleVector.fromArray(SPECIES, aSums, col2);
        DoubleVector a3 = DoubleVector.fromArray(SPECIES, aSums, col3);
        DoubleVector a4 = DoubleVector.fromArray(SPECIES, aSums, col4);
        DoubleVector b0 = DoubleVector.fromArray(SPECIES, bSums, col);
        DoubleVector b1 = DoubleVector.fromArray(SPECIES, bSums, col1);
        DoubleVector b2 = DoubleVector.fromArray(SPECIES, bSums, col2);
        DoubleVector b3 = DoubleVector.fromArray(SPECIES, bSums, col3);
        DoubleVector b4 = DoubleVector.fromArray(SPECIES, bSums, col4);
        DoubleVector c0 = DoubleVector.fromArray(SPECIES, cSums, col);
        DoubleVector c1 = DoubleVector.fromArray(SPECIES, cSums, col1);
        DoubleVector c2 = DoubleVector.fromArray(SPECIES, cSums, col2);
        DoubleVector c3 = DoubleVector.fromArray(SPECIES, cSums, col3);
        DoubleVector c4 = DoubleVector.fromArray(SPECIES, cSums, col4);
        DoubleVector d0 = DoubleVector.fromArray(SPECIES, dSums, col);
        DoubleVector d1 = DoubleVector.fromArray(SPECIES, dSums, col1);
        DoubleVector d2 = DoubleVector.fromArray(SPECIES, dSums, col2);
        DoubleVector d3 = DoubleVector.fromArray(SPECIES, dSums, col3);
        DoubleVector d4 = DoubleVector.fromArray(SPECIES, dSums, col4);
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
        a0.intoArray(aSums, col);
        a1.intoArray(aSums, col1);
        a2.intoArray(aSums, col2);
        a3.intoArray(aSums, col3);
        a4.intoArray(aSums, col4);
        b0.intoArray(bSums, col);
        b1.intoArray(bSums, col1);
        b2.intoArray(bSums, col2);
        b3.intoArray(bSums, col3);
        b4.intoArray(bSums, col4);
        c0.intoArray(cSums, col);
        c1.intoArray(cSums, col1);
        c2.intoArray(cSums, col2);
        c3.intoArray(cSums, col3);
        c4.intoArray(cSums, col4);
        d0.intoArray(dSums, col);
        d1.intoArray(dSums, col1);
        d2.intoArray(dSums, col2);
        d3.intoArray(dSums, col3);
        d4.intoArray(dSums, col4);
    }

    private static void stripByThree(RowPanel panel, int[] rows, int from, int to, int col, VectorStack stack, int j) {
        int top = rows[from], stride = panel.stride();
        MemorySegment cells = Lanes.strips(panel, top, col);
        double[] a = stack.weights[j], b = stack.weights[j + 1], c = stack.weights[j + 2];
        double[] aSums = stack.results[j], bSums = stack.results[j + 1], cSums = stack.results[j + 2];
        int col1 = col + LANES, col2 = col + 2 * LANES, col3 = col + 3 * LANES, col4 = col + 4 * LANES;
        DoubleVector a0 = DoubleVector.fromArray(SPECIES, aSums, col);
        DoubleVector a1 = DoubleVector.fromArray(SPECIES, aSums, col1);
        DoubleVector a2 = DoubleVector.fromArray(SPECIES, aSums, col2);
        DoubleVector a3 = DoubleVector.fromArray(SPECIES, aSums, col3);
        DoubleVector a4 = DoubleVector.fromArray(SPECIES, aSums, col4);
        DoubleVector b0 = DoubleVector.fromArray(SPECIES, bSums, col);
        DoubleVector b1 = DoubleVector.fromArray(SPECIES, bSums, col1);
        DoubleVector b2 = DoubleVector.fromArray(SPECIES, bSums, col2);
        DoubleVector b3 = DoubleVector.fromArray(SPECIES, bSums, col3);
        DoubleVector b4 = DoubleVector.fromArray(SPECIES, bSums, col4);
        DoubleVector c0 = DoubleVector.fromArray(SPECIES, cSums, col);
        DoubleVector c1 = DoubleVector.fromArray(SPECIES, cSums, col1);
        DoubleVector c2 = DoubleVector.fromArray(SPECIES, cSums, col2);
        DoubleVector c3 = DoubleVector.fromArray(SPECIES, cSums, col3);
        DoubleVector c4 = DoubleVector.fromArray(SPECIES, cSums, col4);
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
        }
        a0.intoArray(aSums, col);
        a1.intoArray(aSums, col1);
        a2.intoArray(aSums, col2);
        a3.intoArray(aSums, col3);
        a4.intoArray(aSums, col4);
        b0.intoArray(bSums, col);
        b1.intoArray(bSums, col1);
        b2.intoArray(bSums, col2);
        b3.intoArray(bSums, col3);
        b4.intoArray(bSums, col4);
        c0.intoArray(cSums, col);
        c1.intoArray(cSums, col1);
        c2.intoArray(cSums, col2);
        c3.intoArray(cSums, col3);
        c4.intoArray(cSums, col4);
    }

    private static void stripByTwo(RowPanel panel, int[] rows, int from, int to, int col, VectorStack stack, int j) {
        int top = rows[from], stride = panel.stride();
        MemorySegment cells = Lanes.strips(panel, top, col);
        double[] a = stack.weights[j], b = stack.weights[j + 1];
        double[] aSums = stack.results[j], bSums = stack.results[j + 1];
        int col1 = col + LANES, col2 = col + 2 * LANES, col3 = col + 3 * LANES, col4 = col + 4 * LANES;
        DoubleVector a0 = DoubleVector.fromArray(SPECIES, aSums, col);
        DoubleVector a1 = DoubleVector.fromArray(SPECIES, aSums, col1);
        DoubleVector a2 = DoubleVector.fromArray(SPECIES, aSums, col2);
        DoubleVector a3 = DoubleVector.fromArray(SPECIES, aSums, col3);
        DoubleVector a4 = DoubleVector.fromArray(SPECIES, aSums, col4);
        DoubleVector b0 = DoubleVector.fromArray(SPECIES, bSums, col);
        DoubleVector b1 = DoubleVector.fromArray(SPECIES, bSums, col1);
        DoubleVector b2 = DoubleVector.fromArray(SPECIES, bSums, col2);
        DoubleVector b3 = DoubleVector.fromArray(SPECIES, bSums, col3);
        DoubleVector b4 = DoubleVector.fromArray(SPECIES, bSums, col4);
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
        a0.intoArray(aSums, col);
        a1.intoArray(aSums, col1);
        a2.intoArray(aSums, col2);
        a3.intoArray(aSums, col3);
        a4.intoArray(aSums, col4);
        b0.intoArray(bSums, col);
        b1.intoArray(bSums, col1);
        b2.intoArray(bSums, col2);
        b3.intoArray(bSums, col3);
        b4.intoArray(bSums, col4);
    }

    private static void stripByOne(RowPanel panel, int[] rows, int from, int to, int col, VectorStack stack, int j) {
        int top = rows[from], stride = panel.stride();
        MemorySegment cells = Lanes.strips(panel, top, col);
        double[] a = stack.weights[j];
        double[] aSums = stack.results[j];
        int col1 = col + LANES, col2 = col + 2 * LANES, col3 = col + 3 * LANES, col4 = col + 4 * LANES;
        DoubleVector a0 = DoubleVector.fromArray(SPECIES, aSums, col);
        DoubleVector a1 = DoubleVector.fromArray(SPECIES, aSums, col1);
        DoubleVector a2 = DoubleVector.fromArray(SPECIES, aSums, col2);
        DoubleVector a3 = DoubleVector.fromArray(SPECIES, aSums, col3);
        DoubleVector a4 = DoubleVector.fromArray(SPECIES, aSums, col4);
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
        }
        a0.intoArray(aSums, col);
        a1.intoArray(aSums, col1);
        a2.intoArray(aSums, col2);
        a3.intoArray(aSums, col3);
        a4.intoArray(aSums, col4);
    }
}
