package org.larkspur.kernels.gram;

import java.util.Objects;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Up to {@link #ROWS} rows, packed so that a strip of adjacent columns, one vector wide, is contiguous, row after row. Columns past the
 * last are zero.
 */
public final class Panel {
    /** Three strips of this many rows fill half of a first-level cache. */
    public static final int ROWS = 128;

    static final VectorSpecies<Double> SPECIES = DoubleVector.SPECIES_PREFERRED;

    /** The number of doubles in a vector. */
    public static final int LANES = SPECIES.length();

    /** A spare row keeps the strips from falling on the same cache sets. */
    static final int STRIP_LENGTH = (ROWS + 1) * LANES;

    /** Both the height and the width of a register block divide it. */
    private static final int PADDING = 3 * Math.max(LANES, 4);

    final double[] cells;
    private final int cols;
    private final int width;
    private int rows;

    public Panel(int cols) {
        this.cols = cols;
        this.width = widthFor(cols);
        this.cells = new double[width / LANES * STRIP_LENGTH];
    }

    /** The length of the arrays that {@link #add} takes: the columns, padded to whole register blocks. */
    public static int widthFor(int cols) {
        return Math.ceilDiv(cols, PADDING) * PADDING;
    }

    /** Appends {@code scale * (row - pivot)}. */
    public void add(double[] row, double[] pivot, double scale) {
        Objects.checkIndex(rows, ROWS);
        int to = rows++ * LANES;
        for (int col = 0; col < width; col += LANES) {
            DoubleVector.fromArray(SPECIES, row, col)
                    .sub(DoubleVector.fromArray(SPECIES, pivot, col))
                    .mul(scale)
                    .intoArray(cells, start(col) + to);
        }
    }

    public double get(int row, int col) {
        return cells[start(col) + row * LANES];
    }

    public int rows() {
        return rows;
    }

    public int cols() {
        return cols;
    }

    public boolean isFull() {
        return rows == ROWS;
    }

    public void clear() {
        rows = 0;
    }

    /** Where a column's first row lies. */
    static int start(int col) {
        return col / LANES * STRIP_LENGTH + col % LANES;
    }
}
