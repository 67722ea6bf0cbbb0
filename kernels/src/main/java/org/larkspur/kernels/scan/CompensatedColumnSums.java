package org.larkspur.kernels.scan;

import static org.larkspur.kernels.scan.Lanes.LANES;
import static org.larkspur.kernels.scan.Lanes.SPECIES;

import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.DoubleVector;

/**
 * {@code t(X - shifts) %*% weights}, with what each product and each addition loses kept beside it. The roundings of columns that
 * have only a few values lean one way, so in a plain sum they add up.
 */
public final class CompensatedColumnSums {
    private final double[] shifts;
    private final double[] sums;
    private final double[] lost;

    /** All have the panel's stride, and the last two are added to. */
    public CompensatedColumnSums(double[] shifts, double[] sums, double[] lost) {
        this.shifts = shifts;
        this.sums = sums;
        this.lost = lost;
    }

    /** Adds some rows to the sums of at least the columns in the range. A row without weight is skipped, whatever its cells. */
    public void add(RowPanel panel, PanelRows rows, double[] weights, int firstCol, int endCol) {
        int[] listed = rows.list();
        for (int i = 0; i < rows.count(); i++) {
            if (weights[i] != 0) {
                addRow(panel, listed[i], weights[i], firstCol - firstCol % LANES, endCol);
            }
        }
    }

    private void addRow(RowPanel panel, int row, double weight, int firstCol, int endCol) {
        MemorySegment cells = panel.window(row, 0);
        DoubleVector factor = DoubleVector.broadcast(SPECIES, weight);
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
        }
    }
}
