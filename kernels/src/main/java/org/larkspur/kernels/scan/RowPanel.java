package org.larkspur.kernels.scan;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.function.IntPredicate;
import jdk.incubator.vector.DoubleVector;

/**
 * A thread's copy of a tile: rows that start on cache lines and are padded with zeros to whole strips. It lies off the
 * heap because a Java array cannot be aligned, and a load that straddles two lines costs double.
 */
public final class RowPanel implements AutoCloseable {
    /** A power of two. */
    public static final int MOST_COLUMNS = 1 << 14;

    private static final ValueLayout.OfDouble CELL =
            ValueLayout.JAVA_DOUBLE_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final int CACHE_LINE = 64;
    private static final long WINDOW_BYTES = (long) (MOST_COLUMNS + Lanes.LANES) * Double.BYTES;

    private static final long PACKED_BYTES = VectorStack.TALLEST_BLOCK * WINDOW_BYTES;

    /** The rows of one batch of strips start within so many cells of each other. A power of two. */
    static final int STRIPS_CELLS = 1 << 17;

    static final long STRIPS_BYTES = (long) (STRIPS_CELLS + ColumnProducts.STRIP) * Double.BYTES;

    /** Windows reach this far beyond the rows. */
    private static final long SLACK_BYTES = Math.max(PACKED_BYTES, STRIPS_BYTES);

    private final int rows;
    private final long slackBytes;
    private MemorySegment cells = MemorySegment.NULL;
    private double[] offsets = new double[0];
    private Arena arena;
    private int cols;
    private long strideBytes;

    public RowPanel(int rows) {
        this(rows, SLACK_BYTES);
    }

    private RowPanel(int rows, long slackBytes) {
        this.rows = rows;
        this.slackBytes = slackBytes;
    }

    /** One that only a {@link ColumnPreparer} reads, and that therefore takes no more than its {@link #bytesOfRows}. */
    public static RowPanel ofCurves(int rows) {
        return new RowPanel(rows, 0);
    }

    /** The length of the vectors that go with a panel of so many columns. */
    public static int strideFor(int cols) {
        // Two strips of short vectors are whole narrow strips too, and whole cache lines.
        int whole = Lanes.FEW_REGISTERS ? 2 * ColumnProducts.STRIP : ColumnProducts.STRIP;
        return Math.ceilDiv(cols, whole) * whole;
    }

    /** What a panel of that shape takes outside the heap. */
    public static long bytesFor(int rows, int cols) {
        return bytesOfRows(rows, cols) + SLACK_BYTES;
    }

    public static long bytesOfRows(int rows, int cols) {
        return (long) rows * strideFor(cols) * Double.BYTES;
    }

    /** Makes ready for rows of another width. What the panel held is lost. */
    public void reshape(int newCols) {
        if (newCols == cols) {
            return;
        } else if (newCols > MOST_COLUMNS) {
            throw new IllegalArgumentException("too many columns for a panel");
        }
        int stride = strideFor(newCols);
        strideBytes = (long) stride * Double.BYTES;
        if (cells.byteSize() < offsetOf(rows) + slackBytes) {
            close();
            arena = Arena.ofConfined();
            cells = arena.allocate(offsetOf(rows) + slackBytes, CACHE_LINE);
        }
        cols = newCols;
        for (int row = 0; row < rows; row++) {
            for (int col = cols; col < stride; col++) {
                set(row, col, 0);
            }
        }
    }

    /**
     * Copies some columns of some rows from row-major cells, each row to the place of the same number. Each column has its shift
     * added, or is filled with zeros if it is to be blank, whatever the source holds there.
     */
    public void copy(
            MemorySegment source,
            int[] chosen,
            int count,
            int firstCol,
            int endCol,
            double[] shifts,
            IntPredicate blank) {
        offsets = offsets.length < cols ? new double[cols] : offsets;
        for (int col = firstCol; col < endCol; col++) {
            // Subtracting 0 changes no cell, where adding it would change -0.
            offsets[col] = blank.test(col) ? Double.NaN : 0 - shifts[col];
        }
        for (int i = 0; i < count; i++) {
            copyShifted(source, chosen[i], firstCol, endCol);
        }
    }

    private void copyShifted(MemorySegment source, int row, int firstCol, int endCol) {
        long from = (long) row * cols * Double.BYTES;
        long to = offsetOf(row);
        MemorySegment into = cells;
        double[] less = offsets;
        int col = firstCol;
        for (; col <= endCol - Lanes.LANES; col += Lanes.LANES) {
            DoubleVector offset = DoubleVector.fromArray(Lanes.SPECIES, less, col);
            DoubleVector.zero(Lanes.SPECIES)
                    .blend(Lanes.load(source, from, col).sub(offset), offset.eq(offset))
                    .intoMemorySegment(into, to + (long) col * Double.BYTES, ByteOrder.LITTLE_ENDIAN);
        }
        for (; col < endCol; col++) {
            set(row, col, Double.isNaN(less[col]) ? 0 : source.get(CELL, from + (long) col * Double.BYTES) - less[col]);
        }
    }

    /** Fills these columns with zeros. */
    public void clear(BitSet columns) {
        for (int col = columns.nextSetBit(0), end; col >= 0; col = columns.nextSetBit(end)) {
            end = columns.nextClearBit(col);
            for (int row = 0; row < rows; row++) {
                for (int each = col; each < end; each++) {
                    set(row, each, 0);
                }
            }
        }
    }

    /** The panel's own memory, if row-major cells of this width may be written straight to it. Otherwise a segment of no bytes. */
    public MemorySegment roomForRowsOf(int width) {
        return width == cols && stride() == width ? cells.asSlice(0, offsetOf(rows)) : MemorySegment.NULL;
    }

    /** Fills the first {@code count} rows from row-major values. */
    public void copy(double[] values, int count) {
        for (int row = 0; row < count; row++) {
            copyRow(values, row * cols, row);
        }
    }

    public void copyRow(double[] values, int from, int row) {
        MemorySegment.copy(values, from, cells, CELL, offsetOf(row), cols);
    }

    /** Writes all the values to a row, from a column on. */
    public void copyCells(double[] values, int row, int firstCol) {
        MemorySegment.copy(values, 0, cells, CELL, offsetOf(row) + (long) firstCol * Double.BYTES, values.length);
    }

    public void square(int row) {
        MemorySegment window = window(row, 0);
        for (int col = 0; col < cols; col += Lanes.LANES) {
            DoubleVector x = Lanes.load(window, col);
            x.mul(x)
                    .intoMemorySegment(
                            window, (long) (col & (MOST_COLUMNS - 1)) * Double.BYTES, ByteOrder.LITTLE_ENDIAN);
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

    public long bytes() {
        return cells.byteSize();
    }

    /** Frees the panel's memory, until it is next reshaped. */
    @Override
    public void close() {
        if (arena != null) {
            arena.close();
        }
        arena = null;
        cells = MemorySegment.NULL;
        cols = 0;
    }

    /** A row from some column on, and what follows it, in a segment whose size the compiler knows. */
    MemorySegment window(int row, int firstCol) {
        return cells.asSlice(offsetOf(row) + (long) firstCol * Double.BYTES, WINDOW_BYTES);
    }

    /** A block's weights, interleaved a vector at a time, so that they are aligned too and need one address. */
    MemorySegment packedWeights() {
        return cells.asSlice(offsetOf(rows), PACKED_BYTES);
    }

    /** Reads the vectors side by side, so that their cache misses overlap. */
    void packWeights(double[][] vectors, int first, int count, int from, int to) {
        MemorySegment packed = packedWeights();
        for (int col = 0; col < to - from; col += Lanes.LANES) {
            for (int k = 0; k < count; k++) {
                DoubleVector.fromArray(Lanes.SPECIES, vectors[first + k], from + col)
                        .intoMemorySegment(packed, Lanes.packedOffset(col, k), ByteOrder.LITTLE_ENDIAN);
            }
        }
    }

    MemorySegment cells() {
        return cells;
    }

    int stride() {
        return (int) (strideBytes / Double.BYTES);
    }

    long offsetOf(int row) {
        return row * strideBytes;
    }
}
