package org.larkspur.kernels.scan;

import static org.larkspur.kernels.scan.Lanes.LANES;
import static org.larkspur.kernels.scan.Lanes.SPECIES;

import jdk.incubator.vector.DoubleVector;

/**
 * For each column, the magnitudes and the squares of some values of {@code (cell - shift) * weight}, added up. A value is
 * one row's, or the sum over a batch of rows.
 */
public final class MagnitudeSums {
    /** A smaller sum of squares may have lost some of them to underflow. */
    private static final double LEAST_SQUARES = 0x1p-900;

    private static final double SLACK = 1 + 1e-6;

    private final double[] shifts;
    private final double[] mass;
    private final double[] squares;

    public MagnitudeSums(double[] shifts) {
        this.shifts = shifts;
        mass = new double[shifts.length];
        squares = new double[shifts.length];
    }

    /** Adds a batch, given its sums of the values. */
    void addBatch(double[] batch) {
        for (int col = 0; col < batch.length; col += LANES) {
            DoubleVector value = at(batch, col);
            at(mass, col).add(value.abs()).intoArray(mass, col);
            value.fma(value, at(squares, col)).intoArray(squares, col);
        }
    }

    public void addRows(RowPanel panel, int[] rows, int count, double[] weights) {
        for (int col = 0; col < panel.cols(); col += LANES) {
            addRows(panel, rows, count, weights, col);
        }
    }

    private void addRows(RowPanel panel, int[] rows, int count, double[] weights, int col) {
        DoubleVector shift = at(shifts, col);
        DoubleVector magnitudes = at(mass, col);
        DoubleVector squared = at(squares, col);
        for (int i = 0; i < count; i++) {
            DoubleVector value = Lanes.load(panel.cells(), panel.offsetOf(rows[i]), col)
                    .sub(shift)
                    .mul(weights[i]);
            magnitudes = magnitudes.add(value.abs());
            squared = value.fma(value, squared);
        }
        magnitudes.intoArray(mass, col);
        squared.intoArray(squares, col);
    }

    public void merge(MagnitudeSums other) {
        for (int col = 0; col < mass.length; col++) {
            mass[col] += other.mass[col];
            squares[col] += other.squares[col];
        }
    }

    public double mass(int col) {
        return mass[col];
    }

    /** A lower bound on the mass without the {@code largest} values, which by Cauchy and Schwarz hold at most a root. */
    public double massBeyond(int col, int largest) {
        double beyond = mass[col] - SLACK * Math.sqrt(largest * squares[col]);
        return squares[col] >= LEAST_SQUARES && beyond > 0 ? beyond : 0;
    }

    private static DoubleVector at(double[] values, int col) {
        return DoubleVector.fromArray(SPECIES, values, col);
    }
}
