package org.larkspur.kernels.scan;

import static org.larkspur.kernels.scan.ColumnProducts.NARROW_STRIP;
import static org.larkspur.kernels.scan.ColumnProducts.STRIP;
import static org.larkspur.kernels.scan.Lanes.LANES;
import static org.larkspur.kernels.scan.Lanes.SPECIES;
import static org.larkspur.kernels.scan.Lanes.load;

import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.DoubleVector;

/**
 * {@code t(X - shifts) %*% r} for a stack of vectors, each with shifts of its own. Every cell is shifted before it is
 * multiplied, as in the script, so the sums are rounded at the size of the shifted cells and not of the raw ones. It goes
 * through the panel as {@link ColumnProducts} does.
 */
public final class ShiftedProducts {
    private ShiftedProducts() {}

    /** Adds the stack's i-th row, less each vector's shifts and times the i-th of its weights, to that vector's results. */
    public static void accumulate(RowPanel panel, VectorStack stack) {
        int[] rows = stack.rows().list();
        for (int from = 0, to; from < stack.rows().count(); from = to) {
            to = stack.rows().before(rows[from] + RowPanel.STRIPS_CELLS / panel.stride());
            for (int j = 0; j < stack.height(); j += 2) {
                int last = Math.min(stack.height(), j + 2);
                int end = stack.to(j, last);
                int strip = Lanes.FEW_REGISTERS && last - j == 2 ? NARROW_STRIP : STRIP;
                for (int col = ColumnProducts.firstStrip(stack.from(j, last), end, strip); col < end; col += strip) {
                    if (strip != STRIP) {
                        narrowStripByTwo(panel, rows, from, to, col, stack, j);
                    } else if (last - j == 2) {
                        stripByTwo(panel, rows, from, to, col, stack, j);
                    } else {
                        stripByOne(panel, rows, from, to, col, stack, j);
                    }
                }
            }
        }
    }

    /** Needs thirty-two registers. */
    private static void stripByTwo(RowPanel panel, int[] rows, int from, int to, int col, VectorStack stack, int j) {
        int top = rows[from], stride = panel.stride();
        MemorySegment cells = Lanes.strips(panel, top, col);
        double[] a = stack.weights[j], b = stack.weights[j + 1];
        double[] shifts = stack.shifts[j];
        DoubleVector s0 = DoubleVector.fromArray(SPECIES, shifts, col);
        DoubleVector s1 = DoubleVector.fromArray(SPECIES, shifts, col + LANES);
        DoubleVector s2 = DoubleVector.fromArray(SPECIES, shifts, col + 2 * LANES);
        DoubleVector s3 = DoubleVector.fromArray(SPECIES, shifts, col + 3 * LANES);
        DoubleVector s4 = DoubleVector.fromArray(SPECIES, shifts, col + 4 * LANES);
        shifts = stack.shifts[j + 1];
        DoubleVector t0 = DoubleVector.fromArray(SPECIES, shifts, col);
        DoubleVector t1 = DoubleVector.fromArray(SPECIES, shifts, col + LANES);
        DoubleVector t2 = DoubleVector.fromArray(SPECIES, shifts, col + 2 * LANES);
        DoubleVector t3 = DoubleVector.fromArray(SPECIES, shifts, col + 3 * LANES);
        DoubleVector t4 = DoubleVector.fromArray(SPECIES, shifts, col + 4 * LANES);
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector a0 = zero, a1 = zero, a2 = zero, a3 = zero, a4 = zero;
        DoubleVector b0 = zero, b1 = zero, b2 = zero, b3 = zero, b4 = zero;
        for (int i = from; i < to; i++) {
            long row = Lanes.stripOffset(rows[i] - top, stride);
            DoubleVector wa = DoubleVector.broadcast(SPECIES, a[i]);
            DoubleVector wb = DoubleVector.broadcast(SPECIES, b[i]);
            DoubleVector x = load(cells, row, 0);
            a0 = x.sub(s0).fma(wa, a0);
            b0 = x.sub(t0).fma(wb, b0);
            x = load(cells, row, LANES);
            a1 = x.sub(s1).fma(wa, a1);
            b1 = x.sub(t1).fma(wb, b1);
            x = load(cells, row, 2 * LANES);
            a2 = x.sub(s2).fma(wa, a2);
            b2 = x.sub(t2).fma(wb, b2);
            x = load(cells, row, 3 * LANES);
            a3 = x.sub(s3).fma(wa, a3);
            b3 = x.sub(t3).fma(wb, b3);
            x = load(cells, row, 4 * LANES);
            a4 = x.sub(s4).fma(wa, a4);
            b4 = x.sub(t4).fma(wb, b4);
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

    /** Fits sixteen registers. */
    private static void narrowStripByTwo(
            RowPanel panel, int[] rows, int from, int to, int col, VectorStack stack, int j) {
        int top = rows[from], stride = panel.stride();
        MemorySegment cells = Lanes.strips(panel, top, col);
        double[] a = stack.weights[j], b = stack.weights[j + 1];
        double[] shifts = stack.shifts[j];
        DoubleVector s0 = DoubleVector.fromArray(SPECIES, shifts, col);
        DoubleVector s1 = DoubleVector.fromArray(SPECIES, shifts, col + LANES);
        shifts = stack.shifts[j + 1];
        DoubleVector t0 = DoubleVector.fromArray(SPECIES, shifts, col);
        DoubleVector t1 = DoubleVector.fromArray(SPECIES, shifts, col + LANES);
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector a0 = zero, a1 = zero;
        DoubleVector b0 = zero, b1 = zero;
        for (int i = from; i < to; i++) {
            long row = Lanes.stripOffset(rows[i] - top, stride);
            DoubleVector wa = DoubleVector.broadcast(SPECIES, a[i]);
            DoubleVector wb = DoubleVector.broadcast(SPECIES, b[i]);
            DoubleVector x = load(cells, row, 0);
            a0 = x.sub(s0).fma(wa, a0);
            b0 = x.sub(t0).fma(wb, b0);
            x = load(cells, row, LANES);
            a1 = x.sub(s1).fma(wa, a1);
            b1 = x.sub(t1).fma(wb, b1);
        }
        double[] sums = stack.results[j];
        a0.add(DoubleVector.fromArray(SPECIES, sums, col)).intoArray(sums, col);
        a1.add(DoubleVector.fromArray(SPECIES, sums, col + LANES)).intoArray(sums, col + LANES);
        sums = stack.results[j + 1];
        b0.add(DoubleVector.fromArray(SPECIES, sums, col)).intoArray(sums, col);
        b1.add(DoubleVector.fromArray(SPECIES, sums, col + LANES)).intoArray(sums, col + LANES);
    }

    /** For the end of a stack. */
    private static void stripByOne(RowPanel panel, int[] rows, int from, int to, int col, VectorStack stack, int j) {
        int top = rows[from], stride = panel.stride();
        MemorySegment cells = Lanes.strips(panel, top, col);
        double[] a = stack.weights[j];
        double[] shifts = stack.shifts[j];
        DoubleVector s0 = DoubleVector.fromArray(SPECIES, shifts, col);
        DoubleVector s1 = DoubleVector.fromArray(SPECIES, shifts, col + LANES);
        DoubleVector s2 = DoubleVector.fromArray(SPECIES, shifts, col + 2 * LANES);
        DoubleVector s3 = DoubleVector.fromArray(SPECIES, shifts, col + 3 * LANES);
        DoubleVector s4 = DoubleVector.fromArray(SPECIES, shifts, col + 4 * LANES);
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector a0 = zero, a1 = zero, a2 = zero, a3 = zero, a4 = zero;
        for (int i = from; i < to; i++) {
            long row = Lanes.stripOffset(rows[i] - top, stride);
            DoubleVector wa = DoubleVector.broadcast(SPECIES, a[i]);
            DoubleVector x = load(cells, row, 0);
            a0 = x.sub(s0).fma(wa, a0);
            x = load(cells, row, LANES);
            a1 = x.sub(s1).fma(wa, a1);
            x = load(cells, row, 2 * LANES);
            a2 = x.sub(s2).fma(wa, a2);
            x = load(cells, row, 3 * LANES);
            a3 = x.sub(s3).fma(wa, a3);
            x = load(cells, row, 4 * LANES);
            a4 = x.sub(s4).fma(wa, a4);
        }
        double[] sums = stack.results[j];
        a0.add(DoubleVector.fromArray(SPECIES, sums, col)).intoArray(sums, col);
        a1.add(DoubleVector.fromArray(SPECIES, sums, col + LANES)).intoArray(sums, col + LANES);
        a2.add(DoubleVector.fromArray(SPECIES, sums, col + 2 * LANES)).intoArray(sums, col + 2 * LANES);
        a3.add(DoubleVector.fromArray(SPECIES, sums, col + 3 * LANES)).intoArray(sums, col + 3 * LANES);
        a4.add(DoubleVector.fromArray(SPECIES, sums, col + 4 * LANES)).intoArray(sums, col + 4 * LANES);
    }
}
