package org.larkspur.kernels.scan;

import static org.larkspur.kernels.scan.Lanes.LANES;
import static org.larkspur.kernels.scan.Lanes.SPECIES;

import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.DoubleVector;

/**
 * {@code colSums(X - shifts)}, with what each addition loses kept beside it. The roundings of a column that has only a few
 * values lean one way, so in a plain sum they add up.
 */
public final class CompensatedColumnSums {
    private CompensatedColumnSums() {}

    /** Adds some rows to the sums of at least the columns in the range. */
    public static void add(
            RowPanel panel, PanelRows rows, int firstCol, int endCol, double[] shifts, double[] sums, double[] lost) {
        int[] listed = rows.list();
        for (int i = 0; i < rows.count(); i++) {
            addRow(panel, listed[i], firstCol - firstCol % LANES, endCol, shifts, sums, lost);
        }
    }

    private static void addRow(
            RowPanel panel, int row, int firstCol, int endCol, double[] shifts, double[] sums, double[] lost) {
        MemorySegment cells = panel.window(row, 0);
        for (int col = firstCol; col < endCol; col += LANES) {
            DoubleVector before = DoubleVector.fromArray(SPECIES, sums, col);
            DoubleVector term = Lanes.load(cells, col).sub(DoubleVector.fromArray(SPECIES, shifts, col));
            DoubleVector after = before.add(term);
            DoubleVector taken = after.sub(before);
            after.intoArray(sums, col);
            before.sub(after.sub(taken))
                    .add(term.sub(taken))
                    .add(DoubleVector.fromArray(SPECIES, lost, col))
                    .intoArray(lost, col);
        }
    }
}
