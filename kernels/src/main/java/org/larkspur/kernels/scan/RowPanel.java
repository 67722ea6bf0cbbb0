package org.larkspur.kernels.scan;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/**
 * A thread's copy of a tile: rows that start on cache lines and are padded with zeros to whole strips. It lies off the
 * heap because a Java array cannot be aligned, and a load that straddles two lines costs double.
 */
public final class RowPanel {
    private static final ValueLayout.OfDouble CELL =
            ValueLayout.JAVA_DOUBLE_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final int CACHE_LINE = 64;

    private final int rows;
    private MemorySegment cells = MemorySegment.NULL;
    private int cols;
    private long strideBytes;

    public RowPanel(int rows) {
        this.rows = rows;
    }

    /** The length of the vectors that go with a panel of so many columns. */
    public static int strideFor(int cols) {
        return Math.ceilDiv(cols, ColumnProducts.STRIP) * ColumnProducts.STRIP;
    }

    /** Makes ready for rows of another width. What the panel held is lost. */
    public void reshape(int newCols) {
        if (newCols == cols) {
            return;
        }
        cols = newCols;
        int stride = strideFor(cols);
        strideBytes = (long) stride * Double.BYTES;
        if (cells.byteSize() < rows * strideBytes) {
            cells = Arena.ofAuto().allocate(rows * strideBytes, CACHE_LINE);
        }
        for (int row = 0; row < rows; row++) {
            for (int col = cols; col < stride; col++) {
                set(row, col, 0);
            }
        }
    }

    /** Copies {@code count} rows of a block, from its row {@code from} on, to this panel's row {@code to}. */
    public void copy(MemorySegment block, int from, int to, int count) {
        long rowBytes = (long) cols * Double.BYTES;
        if (rowBytes == strideBytes) {
            MemorySegment.copy(block, from * rowBytes, cells, offsetOf(to), count * rowBytes);
            return;
        }
        for (int row = 0; row < count; row++) {
            MemorySegment.copy(block, (from + row) * rowBytes, cells, offsetOf(to + row), rowBytes);
        }
    }

    /** Fills the first {@code count} rows from row-major values. */
    public void copy(double[] values, int count) {
        for (int row = 0; row < count; row++) {
            MemorySegment.copy(values, row * cols, cells, CELL, offsetOf(row), cols);
        }
    }

    public double get(int row, int col) {
        return cells.get(CELL, offsetOf(row) + (long) col * Double.BYTES);
    }

    public void set(int row, int col, double value) {
        cells.set(CELL, offsetOf(row) + (long) col * Double.BYTES, value);
    }

    public int cols() {
        return cols;
    }

    MemorySegment cells() {
        return cells;
    }

    long offsetOf(int row) {
        return row * strideBytes;
    }
}
