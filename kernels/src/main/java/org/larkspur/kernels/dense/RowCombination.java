package org.larkspur.kernels.dense;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Adds up rows of a table, each times a factor, and beside them the sizes of those terms. It takes four rows at a time, and
 * rounds as if it took one after another.
 */
public final class RowCombination {
    private static final VectorSpecies<Double> LANES = DoubleVector.SPECIES_PREFERRED;
    private static final int AT_ONCE = 4;

    private final double[] cells;
    private final double[] sums;
    private final double[] sizes;
    private final int[] starts = new int[AT_ONCE];
    private final double[] factors = new double[AT_ONCE];
    private int waiting;
    private boolean sized;

    /** @param cells row-major */
    public RowCombination(double[] cells, int width) {
        this.cells = cells;
        this.sums = new double[width];
        this.sizes = new double[width];
    }

    public void clear() {
        waiting = 0;
        Arrays.fill(sums, 0);
        Arrays.fill(sizes, 0);
    }

    /** @param withSizes whether its terms count among the {@link #sizes} too */
    public void add(int row, double factor, boolean withSizes) {
        if (waiting == AT_ONCE || withSizes != sized) {
            addWaiting();
        }
        sized = withSizes;
        starts[waiting] = row * sums.length;
        factors[waiting++] = factor;
    }

    /** For reading only, and until the next change. */
    public double[] sums() {
        addWaiting();
        return sums;
    }

    /** Likewise. */
    public double[] sizes() {
        addWaiting();
        return sizes;
    }

    private void addWaiting() {
        int done = waiting == AT_ONCE ? addFour() : 0;
        for (int row = 0; row < waiting; row++) {
            for (int col = done; col < sums.length; col++) {
                double term = factors[row] * cells[starts[row] + col];
                sums[col] += term;
                sizes[col] += sized ? Math.abs(term) : 0;
            }
        }
        waiting = 0;
    }

    /** Returns how many columns it has done. */
    private int addFour() {
        int whole = LANES.loopBound(sums.length);
        int at0 = starts[0], at1 = starts[1], at2 = starts[2], at3 = starts[3];
        double f0 = factors[0], f1 = factors[1], f2 = factors[2], f3 = factors[3];
        for (int col = 0; col < whole; col += LANES.length()) {
            DoubleVector t0 = DoubleVector.fromArray(LANES, cells, at0 + col).mul(f0);
            DoubleVector t1 = DoubleVector.fromArray(LANES, cells, at1 + col).mul(f1);
            DoubleVector t2 = DoubleVector.fromArray(LANES, cells, at2 + col).mul(f2);
            DoubleVector t3 = DoubleVector.fromArray(LANES, cells, at3 + col).mul(f3);
            DoubleVector sum = DoubleVector.fromArray(LANES, sums, col);
            sum.add(t0).add(t1).add(t2).add(t3).intoArray(sums, col);
            if (sized) {
                DoubleVector size = DoubleVector.fromArray(LANES, sizes, col);
                size.add(t0.abs()).add(t1.abs()).add(t2.abs()).add(t3.abs()).intoArray(sizes, col);
            }
        }
        return whole;
    }
}
