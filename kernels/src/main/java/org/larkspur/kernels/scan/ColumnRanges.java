package org.larkspur.kernels.scan;

import static org.larkspur.kernels.scan.Lanes.LANES;
import static org.larkspur.kernels.scan.Lanes.SPECIES;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;

/** Each column's least and greatest cell, which are NaN if any cell is, and how many of its cells are zero or faint. */
public final class ColumnRanges {
    final double[] least;
    final double[] greatest;
    final double[] zeros;
    final double[] faint;

    public ColumnRanges(int cols) {
        int length = Lanes.padded(cols);
        least = new double[length];
        greatest = new double[length];
        zeros = new double[length];
        faint = new double[length];
        Arrays.fill(least, Double.POSITIVE_INFINITY);
        Arrays.fill(greatest, Double.NEGATIVE_INFINITY);
    }

    public static ColumnRanges of(RowPanel panel, int[] rows, int count) {
        ColumnRanges ranges = new ColumnRanges(panel.cols());
        ranges.add(panel, rows, count);
        return ranges;
    }

    public void add(RowPanel panel, int[] rows, int count) {
        for (int col = 0; col < least.length; col += LANES) {
            add(panel, rows, count, col);
        }
    }

    private void add(RowPanel panel, int[] rows, int count, int col) {
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector one = DoubleVector.broadcast(SPECIES, 1.0);
        DoubleVector floor = DoubleVector.broadcast(SPECIES, Lanes.FAINT);
        DoubleVector low = DoubleVector.fromArray(SPECIES, least, col);
        DoubleVector high = DoubleVector.fromArray(SPECIES, greatest, col);
        DoubleVector none = DoubleVector.fromArray(SPECIES, zeros, col);
        DoubleVector small = DoubleVector.fromArray(SPECIES, faint, col);
        // Comparing takes a third of the instructions of min and max, but passes over NaN, which is therefore noted
        // apart.
        DoubleVector missing = zero;
        for (int i = 0; i < count; i++) {
            DoubleVector x = Lanes.load(panel.cells(), panel.offsetOf(rows[i]), col);
            low = low.blend(x, x.lt(low));
            high = high.blend(x, high.lt(x));
            missing = x.blend(missing, x.eq(x));
            none = none.add(zero.blend(one, x.eq(zero)));
            small = small.add(zero.blend(one, x.abs().lt(floor)));
        }
        low.add(missing).intoArray(least, col);
        high.add(missing).intoArray(greatest, col);
        none.intoArray(zeros, col);
        small.intoArray(faint, col);
    }

    public void merge(ColumnRanges other) {
        for (int col = 0; col < least.length; col++) {
            least[col] = Math.min(least[col], other.least[col]);
            greatest[col] = Math.max(greatest[col], other.greatest[col]);
            zeros[col] += other.zeros[col];
            faint[col] += other.faint[col];
        }
    }

    public double least(int col) {
        return least[col];
    }

    public double greatest(int col) {
        return greatest[col];
    }

    public long zeros(int col) {
        return (long) zeros[col];
    }

    /** How many magnitudes are under {@link Lanes#FAINT}, the zeros included. */
    public long faint(int col) {
        return (long) faint[col];
    }
}
