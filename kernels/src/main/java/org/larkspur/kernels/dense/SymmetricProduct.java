package org.larkspur.kernels.dense;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * A symmetric table times a vector, and beside it the sizes of the terms. It reads only the upper triangle, which for 400 columns
 * stays in a core's own cache from one product to the next. It gives the same bits before and after it is compiled.
 */
public final class SymmetricProduct {
    private static final VectorSpecies<Double> LANES = DoubleVector.SPECIES_PREFERRED;
    private static final int AT_ONCE = 4;

    private final double[] cells;
    private final double[] factors;
    private final double[] weights;
    private final double[] sums;
    private final double[] sizes;
    private final double[] lanes = new double[2 * AT_ONCE * LANES.length()];

    /**
     * Takes only the rows and columns from one up to another.
     *
     * @param cells row-major, with a row and a column for each factor
     * @param weights what the cells' magnitudes are multiplied by, for the sizes
     */
    public SymmetricProduct(double[] cells, double[] factors, double[] weights, int from, int to) {
        this.cells = cells;
        this.factors = factors;
        this.weights = weights;
        this.sums = new double[factors.length];
        this.sizes = new double[factors.length];
        for (int first = from; first < to; first += AT_ONCE) {
            int end = Math.min(first + AT_ONCE, to);
            int inVectors = to - LANES.loopBound(to - end);
            for (int row = first; row < end; row++) {
                addRow(row, inVectors);
            }
            if (inVectors < to) {
                addFourRows(first, inVectors, to);
                addLanes(first);
            }
        }
    }

    public double[] sums() {
        return sums;
    }

    public double[] sizes() {
        return sizes;
    }

    /** From the diagonal on. */
    private void addRow(int row, int to) {
        int start = row * sums.length;
        double sum = factors[row] * cells[start + row];
        double size = weights[row] * Math.abs(cells[start + row]);
        for (int col = row + 1; col < to; col++) {
            double cell = cells[start + col];
            sum += factors[col] * cell;
            size += weights[col] * Math.abs(cell);
            sums[col] += factors[row] * cell;
            sizes[col] += weights[row] * Math.abs(cell);
        }
        sums[row] += sum;
        sizes[row] += size;
    }

    /** Adds to the columns' results, and leaves the rows' in the lanes. */
    private void addFourRows(int row, int from, int to) {
        double[] cells = this.cells,
                factors = this.factors,
                weights = this.weights,
                sums = this.sums,
                sizes = this.sizes;
        int at0 = row * sums.length, at1 = at0 + sums.length, at2 = at1 + sums.length, at3 = at2 + sums.length;
        double f0 = factors[row], f1 = factors[row + 1], f2 = factors[row + 2], f3 = factors[row + 3];
        double w0 = weights[row], w1 = weights[row + 1], w2 = weights[row + 2], w3 = weights[row + 3];
        DoubleVector s0 = DoubleVector.zero(LANES), s1 = s0, s2 = s0, s3 = s0, z0 = s0, z1 = s0, z2 = s0, z3 = s0;
        for (int col = from; col < to; col += LANES.length()) {
            DoubleVector c0 = DoubleVector.fromArray(LANES, cells, at0 + col);
            DoubleVector c1 = DoubleVector.fromArray(LANES, cells, at1 + col);
            DoubleVector c2 = DoubleVector.fromArray(LANES, cells, at2 + col);
            DoubleVector c3 = DoubleVector.fromArray(LANES, cells, at3 + col);
            DoubleVector factor = DoubleVector.fromArray(LANES, factors, col);
            s0 = s0.add(c0.mul(factor));
            s1 = s1.add(c1.mul(factor));
            s2 = s2.add(c2.mul(factor));
            s3 = s3.add(c3.mul(factor));
            DoubleVector sum = DoubleVector.fromArray(LANES, sums, col);
            sum.add(c0.mul(f0)).add(c1.mul(f1)).add(c2.mul(f2)).add(c3.mul(f3)).intoArray(sums, col);
            DoubleVector a0 = c0.abs(), a1 = c1.abs(), a2 = c2.abs(), a3 = c3.abs();
            DoubleVector weight = DoubleVector.fromArray(LANES, weights, col);
            z0 = z0.add(a0.mul(weight));
            z1 = z1.add(a1.mul(weight));
            z2 = z2.add(a2.mul(weight));
            z3 = z3.add(a3.mul(weight));
            DoubleVector size = DoubleVector.fromArray(LANES, sizes, col);
            size.add(a0.mul(w0)).add(a1.mul(w1)).add(a2.mul(w2)).add(a3.mul(w3)).intoArray(sizes, col);
        }
        s0.intoArray(lanes, 0);
        s1.intoArray(lanes, LANES.length());
        s2.intoArray(lanes, 2 * LANES.length());
        s3.intoArray(lanes, 3 * LANES.length());
        z0.intoArray(lanes, 4 * LANES.length());
        z1.intoArray(lanes, 5 * LANES.length());
        z2.intoArray(lanes, 6 * LANES.length());
        z3.intoArray(lanes, 7 * LANES.length());
    }

    private void addLanes(int first) {
        for (int row = 0; row < AT_ONCE; row++) {
            sums[first + row] += sumOfLanes(row);
            sizes[first + row] += sumOfLanes(AT_ONCE + row);
        }
    }

    private double sumOfLanes(int vector) {
        double sum = 0;
        for (int lane = 0; lane < LANES.length(); lane++) {
            sum += lanes[vector * LANES.length() + lane];
        }
        return sum;
    }
}
