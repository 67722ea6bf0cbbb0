package org.larkspur.accuracy;

import java.util.List;
import org.larkspur.algebra.Matrix;

/** A {@link Total} to which parts are still being added. It keeps none of them, and their order changes no bit. */
public final class RunningTotal {
    /** The doubles that it holds for each cell, rounded up. */
    public static final int ARRAYS = 5;

    private final int rows;
    private final int cols;
    private final ExactSums sums;
    private final ExactSums magnitudes;
    private final boolean[] fractional;

    public RunningTotal(int rows, int cols) {
        this.rows = rows;
        this.cols = cols;
        sums = new ExactSums(rows * cols);
        magnitudes = new ExactSums(rows * cols);
        fractional = new boolean[rows * cols];
    }

    private RunningTotal(RunningTotal other) {
        rows = other.rows;
        cols = other.cols;
        sums = new ExactSums(other.sums);
        magnitudes = new ExactSums(other.magnitudes);
        fractional = other.fractional.clone();
    }

    public RunningTotal copy() {
        return new RunningTotal(this);
    }

    public void add(double[] part) {
        for (int cell = 0; cell < fractional.length; cell++) {
            double term = part[cell];
            sums.add(cell, term);
            magnitudes.add(cell, Double.isFinite(term) ? Math.abs(term) : 0);
            fractional[cell] |= term - Math.rint(term) != 0;
        }
    }

    /** @param cancelled the sizes of terms that cancelled before they got into the parts */
    public Total total(List<Matrix> cancelled) {
        double[] sizes = magnitudes.rounded();
        for (Matrix more : cancelled) {
            for (int cell = 0; cell < sizes.length; cell++) {
                sizes[cell] += more.values()[cell];
            }
        }
        return Total.of(new Matrix(rows, cols, sums.rounded()), sizes, fractional);
    }
}
