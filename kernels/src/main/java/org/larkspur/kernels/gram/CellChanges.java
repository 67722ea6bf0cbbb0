package org.larkspur.kernels.gram;

import java.util.Arrays;

/** A sparse matrix that is added to some columns of a {@link RowBatch}. It is filled one column after another. */
public final class CellChanges {
    public static final int BYTES_OF_A_CELL = Integer.BYTES + Double.BYTES;

    /** Where each column's cells begin, and then their number. */
    final int[] starts;

    /** Of the cells' rows in a strip. */
    int[] offsets = {};

    double[] values = {};
    private int columns;
    private int count;

    public CellChanges(int cols) {
        starts = new int[cols + 1];
    }

    public void clear() {
        columns = 0;
        count = 0;
    }

    /** Makes room for so many further cells. */
    public void expect(int cells) {
        if (count + cells > values.length) {
            values = Arrays.copyOf(values, Math.max(count + cells, values.length + values.length / 4));
            offsets = Arrays.copyOf(offsets, values.length);
        }
    }

    /** It is left out unless it is wanted and not zero. No branch asks, since none could be predicted. */
    public void add(int row, double value, boolean wanted) {
        offsets[count] = row * RowBatch.STRIP_WIDTH;
        values[count] = value;
        count += Boolean.compare(wanted, false) & Boolean.compare(value != 0, false);
    }

    public void endColumn() {
        starts[++columns] = count;
    }

    public boolean isEmpty() {
        return count == 0;
    }
}
