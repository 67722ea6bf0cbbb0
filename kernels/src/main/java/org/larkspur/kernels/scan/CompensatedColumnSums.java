package org.larkspur.kernels.scan;

import static org.larkspur.kernels.scan.Lanes.LANES;
import static org.larkspur.kernels.scan.Lanes.SPECIES;

import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.DoubleVector;
import org.larkspur.kernels.dense.CompensatedSum;

/**
 * {@code t(X - shifts) %*% weights}, with what each product and each addition loses kept beside it. The roundings of columns that
 * have only a few values lean one way, so in a plain sum they add up. All arrays have the panel's stride.
 */
public final class CompensatedColumnSums {
    private final double[] sums;
    private final double[] lost;
    private final double[] masses;

    /** @param sums is added to, and may be emptied between two tiles */
    public CompensatedColumnSums(double[] sums) {
        this.sums = sums;
        this.lost = new double[sums.length];
        this.masses = new double[sums.length];
    }

    /** What rounding has taken from all that was added to the sums. */
    public double[] lost() {
        return lost;
    }

    /** The magnitudes of all the terms, added up. */
    public double[] masses() {
        return masses;
    }

    /** Adds to one column a sum of other rows, or a correction. */
    public void add(int col, double term) {
        double after = sums[col] + term;
        lost[col] += CompensatedSum.lost(sums[col], term, after);
        sums[col] = after;
    }

    /** Adds some rows to the sums of at least the columns in the range. A row without weight is skipped, whatever its cells. */
    public void add(RowPanel panel, PanelRows rows, double[] shifts, double[] weights, int firstCol, int endCol) {
        int[] listed = rows.list();
        for (int i = 0; i < rows.count(); i++) {
            if (weights[i] != 0) {
                addRow(panel, listed[i], shifts, weights[i], firstCol - firstCol % LANES, endCol);
            }
        }
    }

    private void addRow(RowPanel panel, int row, double[] shifts, double weight, int firstCol, int endCol) {
        MemorySegment cells = panel.window(row, 0);
        DoubleVector factor = DoubleVector.broadcast(SPECIES, weight);
        DoubleVector size = DoubleVector.broadcast(SPECIES, Math.abs(weight));
        for (int col = firstCol; col < endCol; col += LANES) {
            DoubleVector before = DoubleVector.fromArray(SPECIES, sums, col);
            DoubleVector cell = Lanes.load(cells, col).sub(DoubleVector.fromArray(SPECIES, shifts, col));
            DoubleVector after = cell.fma(factor, before);
            DoubleVector given = before.sub(after);
            after.intoArray(sums, col);
            before.sub(after.add(given))
                    .add(cell.fma(factor, given))
                    .add(DoubleVector.fromArray(SPECIES, lost, col))
                    .intoArray(lost, col);
            cell.abs().fma(size, DoubleVector.fromArray(SPECIES, masses, col)).intoArray(masses, col);
        }
    }
}
