package org.larkspur.kernels.scan;

import static org.larkspur.kernels.scan.Lanes.LANES;
import static org.larkspur.kernels.scan.Lanes.SPECIES;
import static org.larkspur.kernels.scan.Lanes.load;

import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.DoubleVector;

/** The blocks of {@link ColumnProducts} for three or four vectors on a processor with only sixteen registers. */
final class NarrowStrips {
    static final int STRIP = 2 * LANES;

    private NarrowStrips() {}

    /** Adds some rows to one strip of the sums of a stack of at least three. */
    static void accumulate(RowPanel panel, int[] rows, int from, int to, int col, VectorStack stack) {
        for (int j = 0; j < stack.height(); j += stack.blockAt(j)) {
            if (stack.blockAt(j) == VectorStack.TALLEST_BLOCK) {
                stripByFour(panel, rows, from, to, col, stack, j);
            } else {
                stripByThree(panel, rows, from, to, col, stack, j);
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
        int col1 = col + LANES;
        DoubleVector a0 = DoubleVector.fromArray(SPECIES, aSums, col);
        DoubleVector a1 = DoubleVector.fromArray(SPECIES, aSums, col1);
        DoubleVector b0 = DoubleVector.fromArray(SPECIES, bSums, col);
        DoubleVector b1 = DoubleVector.fromArray(SPECIES, bSums, col1);
        DoubleVector c0 = DoubleVector.fromArray(SPECIES, cSums, col);
        DoubleVector c1 = DoubleVector.fromArray(SPECIES, cSums, col1);
        DoubleVector d0 = DoubleVector.fromArray(SPECIES, dSums, col);
        DoubleVector d1 = DoubleVector.fromArray(SPECIES, dSums, col1);
        for (int i = from; i < to; i++) {
            long row = Lanes.stripOffset(rows[i] - top, stride);
            DoubleVector x0 = load(cells, row, 0), x1 = load(cells, row, LANES);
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
        a0.intoArray(aSums, col);
        a1.intoArray(aSums, col1);
        b0.intoArray(bSums, col);
        b1.intoArray(bSums, col1);
        c0.intoArray(cSums, col);
        c1.intoArray(cSums, col1);
        d0.intoArray(dSums, col);
        d1.intoArray(dSums, col1);
    }

    private static void stripByThree(RowPanel panel, int[] rows, int from, int to, int col, VectorStack stack, int j) {
        int top = rows[from], stride = panel.stride();
        MemorySegment cells = Lanes.strips(panel, top, col);
        // A block of two loads its last sums twice, and so stores the same values twice.
        int last = j + stack.blockAt(j) - 1;
        double[] a = stack.weights[j], b = stack.weights[j + 1], c = stack.weights[last];
        double[] aSums = stack.results[j], bSums = stack.results[j + 1], cSums = stack.results[last];
        int col1 = col + LANES;
        DoubleVector a0 = DoubleVector.fromArray(SPECIES, aSums, col);
        DoubleVector a1 = DoubleVector.fromArray(SPECIES, aSums, col1);
        DoubleVector b0 = DoubleVector.fromArray(SPECIES, bSums, col);
        DoubleVector b1 = DoubleVector.fromArray(SPECIES, bSums, col1);
        DoubleVector c0 = DoubleVector.fromArray(SPECIES, cSums, col);
        DoubleVector c1 = DoubleVector.fromArray(SPECIES, cSums, col1);
        for (int i = from; i < to; i++) {
            long row = Lanes.stripOffset(rows[i] - top, stride);
            DoubleVector x0 = load(cells, row, 0), x1 = load(cells, row, LANES);
            DoubleVector w = DoubleVector.broadcast(SPECIES, a[i]);
            a0 = x0.fma(w, a0);
            a1 = x1.fma(w, a1);
            w = DoubleVector.broadcast(SPECIES, b[i]);
            b0 = x0.fma(w, b0);
            b1 = x1.fma(w, b1);
            w = DoubleVector.broadcast(SPECIES, c[i]);
            c0 = x0.fma(w, c0);
            c1 = x1.fma(w, c1);
        }
        a0.intoArray(aSums, col);
        a1.intoArray(aSums, col1);
        b0.intoArray(bSums, col);
        b1.intoArray(bSums, col1);
        c0.intoArray(cSums, col);
        c1.intoArray(cSums, col1);
    }
}
