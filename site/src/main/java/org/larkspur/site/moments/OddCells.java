package org.larkspur.site.moments;

import java.util.Arrays;
import java.util.List;
import org.larkspur.algebra.rows.PreparedColumn;
import org.larkspur.kernels.gram.CellChanges;

/** The cells of a {@link CorrectionBatch} in which some job may differ from the shared table: tails, and gaps that their indicator gets wrong. */
final class OddCells {
    static final int BYTES_OF_A_CELL = 2 * (Integer.BYTES + Double.BYTES);

    private final CurveBasis basis;

    /** The curves that some job uses, each with the limits within which no job and no shared table clamps it. */
    private final int[] used;

    private final double[] floors;
    private final double[] caps;

    // As they were found, and then by column. A code holds the column, the row, and last whether the indicator shows a
    // gap.
    private final int[] foundCodes;
    private final double[] foundCells;
    private final int[] codes;
    private final double[] cells;
    private final int[] starts;
    private int count;

    private static final int COLUMN_SHIFT = 16;
    private static final int ROW_BITS = (1 << COLUMN_SHIFT) - 1;

    /** @param capacity at least a row's cells */
    OddCells(CurveBasis basis, List<CurveFamily.Choice> jobs, int capacity) {
        this.basis = basis;
        used = jobs.stream()
                .flatMapToInt(job -> Arrays.stream(job.places()))
                .distinct()
                .sorted()
                .toArray();
        floors = basis.floors.clone();
        caps = basis.caps.clone();
        for (CurveFamily.Choice job : jobs) {
            for (int k = 0; k < job.places().length; k++) {
                PreparedColumn column = job.columns().get(k);
                int col = job.places()[k];
                floors[col] = Math.max(floors[col], column.low());
                caps[col] = Math.min(caps[col], column.high());
            }
        }
        foundCodes = new int[capacity];
        foundCells = new double[capacity];
        codes = new int[capacity];
        cells = new double[capacity];
        starts = new int[floors.length + 2];
    }

    /** Whether it may lack room for another row. */
    boolean isFull() {
        return count + used.length > cells.length;
    }

    /**
     * Finds those of one row, and returns whether it has any.
     *
     * @param row the place that it would get in the batch
     */
    boolean find(double[] curves, int row) {
        int[] indicators = basis.patterns.missingAt();
        int[] sources = basis.patterns.missing();
        int before = count;
        for (int col : used) {
            double cell = curves[col];
            boolean shown = indicators[col] != GapPatterns.NONE
                    && Double.isNaN(curves[sources[indicators[col] - floors.length]]);
            if (cell > caps[col] | cell < floors[col] | Double.isNaN(cell) != shown) {
                foundCodes[count] = col << COLUMN_SHIFT | row << 1 | (shown ? 1 : 0);
                foundCells[count++] = cell;
            }
        }
        return count > before;
    }

    /** Orders them for {@link #list}, and starts on the next batch. */
    void sort() {
        Arrays.fill(starts, 0);
        for (int i = 0; i < count; i++) {
            starts[(foundCodes[i] >> COLUMN_SHIFT) + 2]++;
        }
        for (int col = 2; col < starts.length; col++) {
            starts[col] += starts[col - 1];
        }
        for (int i = 0; i < count; i++) {
            int to = starts[(foundCodes[i] >> COLUMN_SHIFT) + 1]++;
            codes[to] = foundCodes[i] & ROW_BITS;
            cells[to] = foundCells[i];
        }
        count = 0;
    }

    /** Adds, for one column, a job's cells less what the shared table and the job's coefficient of the indicator make of them. */
    void list(int col, double floor, double cap, double fill, boolean[] wanted, CellChanges changes) {
        double lift = fill - basis.pivots[col];
        changes.expect(starts[col + 1] - starts[col]);
        for (int i = starts[col]; i < starts[col + 1]; i++) {
            double cell = cells[i];
            double change = Double.isNaN(cell)
                    ? lift
                    : Math.min(Math.max(cell, floor), cap)
                            - basis.trimmed(col, cell)
                            - ((codes[i] & 1) == 0 ? 0 : lift);
            changes.add(codes[i] >> 1, change, wanted[codes[i] >> 1]);
        }
    }
}
