package org.larkspur.kernels.gram;

import java.util.Objects;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Up to {@link #ROWS} rows, packed so that a strip of adjacent columns, as wide as a register block, is contiguous, row after row. Columns past the
 * last are zero.
 */
public final class Panel {
    /** A strip of this many rows fills half of a first-level cache. */
    public static final int ROWS = 128;

    static final VectorSpecies<Double> SPECIES = DoubleVector.SPECIES_PREFERRED;

    /** The number of doubles in a vector. */
    public static final int LANES = SPECIES.length();

    /** The vectors across a register block. With only sixteen registers, the sums of a third would spill. */
    static final int VECTORS = LANES == 8 ? 3 : 2;

    /** The columns of a strip. Both the height and the width of a register block divide it. */
    static final int STRIP_WIDTH = VECTORS * Math.max(LANES, 4);

    /** A spare row keeps the strips from falling on the same cache sets. */
    private static final int STRIP_LENGTH = (ROWS + 1) * STRIP_WIDTH;

    final double[] cells;
    private final int cols;
    private final int width;
    private int rows;

    public Panel(int cols) {
        this.cols = cols;
        this.width = widthFor(cols);
        this.cells = new double[width / STRIP_WIDTH * STRIP_LENGTH];
    }

    /** The length of the arrays that {@link #add} takes: the columns, padded to whole register blocks. */
    public static int widthFor(int cols) {
        return Math.ceilDiv(cols, STRIP_WIDTH) * STRIP_WIDTH;
    }

    /** Appends {@code scale * (row - pivot)}. */
    public void add(double[] row, double[] pivot, double scale) {
        Objects.checkIndex(rows, ROWS);
        int to = rows++ * STRIP_WIDTH;
        for (int col = 0; col < width; col += LANES) {
            DoubleVector.fromArray(SPECIES, row, col)
                    .sub(DoubleVector.fromArray(SPECIES, pivot, col))
                    .mul(scale)
                    .intoArray(cells, start(col) + to);
        }
    }

    public double get(int row, int col) {
        return cells[start(col) + row * STRIP_WIDTH];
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
        return col / STRIP_WIDTH * STRIP_LENGTH + col % STRIP_WIDTH;
    }
}
