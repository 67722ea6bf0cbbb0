package org.larkspur.site.moments;

import java.util.Arrays;
import java.util.List;
import org.larkspur.algebra.rows.PreparedColumn;
import org.larkspur.kernels.gram.CellChanges;
import org.larkspur.kernels.gram.RowMarks;

/** The cells of a {@link CorrectionBatch} in which some job may differ from the shared table: tails, and gaps that their indicator gets wrong. */
final class OddCells {
    static final int BYTES_OF_A_CELL = 2 * (Integer.BYTES + Double.BYTES);

    private static final int COLUMN_SHIFT = 16;
    private static final int ROW_BITS = (1 << COLUMN_SHIFT) - 1;

    private final CurveBasis basis;
    private final int cols;

    // The curves that some job uses, as bits. Within its limits here, neither a job nor the shared table clamps one.
    private final long[] used;
    private final double[] floors;
    private final double[] caps;

    /** For each indicator of gaps, the bits of its curves. */
    private final long[][] indicated;

    private final long[] shown;
    private final double[] padded;

    // As they were found, and then by column. A code holds the column, the row, and last whether the indicator shows a
    // gap.
    private final int[] foundCodes;
    private final double[] foundCells;
    private final int[] codes;
    private final double[] cells;
    private final int[] starts;
    private int count;

    /** @param capacity at least a row's cells */
    OddCells(CurveBasis basis, List<CurveFamily.Choice> jobs, int capacity) {
        this.basis = basis;
        cols = basis.pivots.length;
        used = new long[Math.ceilDiv(cols, Long.SIZE)];
        shown = new long[used.length];
        padded = new double[used.length * Long.SIZE];
        floors = Arrays.copyOf(basis.floors, padded.length);
        caps = Arrays.copyOf(basis.caps, padded.length);
        for (CurveFamily.Choice job : jobs) {
            for (int k = 0; k < job.places().length; k++) {
                PreparedColumn column = job.columns().get(k);
                int col = job.places()[k];
                used[col / Long.SIZE] |= 1L << col;
                floors[col] = Math.max(floors[col], column.low());
                caps[col] = Math.min(caps[col], column.high());
            }
        }
        indicated = new long[basis.patterns.missing().length][used.length];
        for (int col = 0; col < cols; col++) {
            if (basis.patterns.missingAt()[col] != GapPatterns.NONE) {
                indicated[basis.patterns.missingAt()[col] - cols][col / Long.SIZE] |= 1L << col;
            }
        }
        foundCodes = new int[capacity];
        foundCells = new double[capacity];
        codes = new int[capacity];
        cells = new double[capacity];
        starts = new int[cols + 2];
    }

    /** Whether it may lack room for another row. */
    boolean isFull() {
        return count + cols > cells.length;
    }

    /**
     * Finds those of one row, and returns whether it has any.
     *
     * @param columns the row of the basis, which has the indicators
     * @param row the place that it would get in the batch
     */
    boolean find(double[] curves, double[] columns, int row) {
        System.arraycopy(curves, 0, padded, 0, cols);
        Arrays.fill(shown, 0);
        for (int pattern = 0; pattern < indicated.length; pattern++) {
            long all = -(long) columns[cols + pattern];
            for (int word = 0; word < shown.length; word++) {
                shown[word] |= indicated[pattern][word] & all;
            }
        }
        int before = count;
        for (int word = 0, first = 0; word < used.length; word++, first += Long.SIZE) {
            long odd = RowMarks.outside(padded, floors, caps, first) | (RowMarks.missing(padded, first) ^ shown[word]);
            for (long rest = odd & used[word]; rest != 0; rest &= rest - 1) {
                int bit = Long.numberOfTrailingZeros(rest);
                foundCodes[count] = (first + bit) << COLUMN_SHIFT | row << 1 | (int) (shown[word] >>> bit & 1);
                foundCells[count++] = padded[first + bit];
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
