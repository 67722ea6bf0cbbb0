package org.larkspur.site.scan;

import java.lang.foreign.MemorySegment;
import java.util.stream.IntStream;
import org.larkspur.kernels.scan.ColumnProducts;
import org.larkspur.kernels.scan.ColumnRanges;
import org.larkspur.kernels.scan.RowPanel;
import org.larkspur.kernels.scan.RowProducts;
import org.larkspur.kernels.scan.VectorStack;
import org.larkspur.site.store.Table;

/**
 * A cohort's rows within a stretch of one block that fits the processor's cache. Products that riders ask of it wait
 * until {@link #flush}, and are then taken together.
 */
public final class Tile {
    /** The most rows in a tile: 64, 128 or 256, so that some hundreds of columns fill less than half of the cache. */
    public static final int ROWS = Math.clamp(Long.highestOneBit(SecondCache.bytes() / 8192), Long.SIZE, 256);

    static final int WORDS = ROWS / Long.SIZE;

    /** The rows of a panel that was filled from a register. */
    static final int[] IN_ORDER = IntStream.range(0, ROWS).toArray();

    private final TileCache cache;
    private final long[] members = new long[WORDS];
    private final int[] rows = new int[ROWS];
    private final int[] panelRows = new int[ROWS];
    private final VectorStack products = new VectorStack();
    private final VectorStack sums = new VectorStack();
    private Table stacked;
    private int count;
    private int earlier;
    private Table ranged;
    private ColumnRanges ranges;

    Tile(TileCache cache) {
        this.cache = cache;
    }

    /** One word of the bits of a tile's first {@code length} rows. */
    static long allOf(int word, int length) {
        int bits = length - word * Long.SIZE;
        return bits >= Long.SIZE ? -1L : bits <= 0 ? 0 : (1L << bits) - 1;
    }

    /** Takes the rows whose bits are set. {@code before} of the cohort's rows precede them in the block. */
    void select(long[] bits, int before) {
        int first = cache.first();
        int found = 0;
        for (int word = 0; word < WORDS; word++) {
            members[word] = bits[word];
            for (long rest = members[word]; rest != 0; rest &= rest - 1) {
                int row = word * Long.SIZE + Long.numberOfTrailingZeros(rest);
                panelRows[found] = row;
                rows[found++] = first + row;
            }
        }
        count = found;
        earlier = before;
        ranged = null;
        products.clear();
        sums.clear();
    }

    void selectAll() {
        for (int word = 0; word < WORDS; word++) {
            members[word] = allOf(word, cache.length());
        }
        select(members, cache.first());
    }

    public int block() {
        return cache.block();
    }

    public int count() {
        return count;
    }

    /** The first {@link #count} entries are the rows' positions in the block, ascending. Read them only. */
    public int[] rows() {
        return rows;
    }

    /** The whole block of a table that has the cohort's keys. */
    public MemorySegment cells(Table table) {
        return cache.cells(table);
    }

    /** How many of the block's rows in the cohort come before this tile. */
    int earlier() {
        return earlier;
    }

    /** Some columns of the table's rows, as {@link PanelLayout} has them, at {@link #panelRows}. */
    RowPanel panel(Table table, int firstCol, int endCol) {
        return cache.panel(table, members, firstCol, endCol);
    }

    /** The ranges of all the table's columns on these rows, found once for the riders that all start together. */
    ColumnRanges ranges(Table table) {
        if (ranged != table) {
            ranges = ColumnRanges.of(panel(table, 0, table.cols()), panelRows, count);
            ranged = table;
        }
        return ranges;
    }

    int[] panelRows() {
        return panelRows;
    }

    /** A panel of a register's rows, at {@link #IN_ORDER}, which lasts until the next call. */
    RowPanel panel(double[] values, int cols) {
        RowPanel panel = cache.scratch();
        panel.reshape(cols);
        panel.copy(values, count);
        return panel;
    }

    /** Asks for each row's product with the weights. */
    void multiply(FoldedView view, double[] weights, double[] out) {
        stackOn(view.table());
        products.push(weights, out, view.firstCol(), view.endCol());
    }

    /** Asks for the rows, each times its weight, to be added to {@code into}. */
    void accumulate(FoldedView view, double[] weights, double[] into) {
        stackOn(view.table());
        sums.push(weights, into, view.firstCol(), view.endCol());
    }

    long[] members() {
        return members;
    }

    VectorStack products() {
        return products;
    }

    VectorStack sums() {
        return sums;
    }

    /** The table whose products or sums are waiting. */
    Table stacked() {
        return stacked;
    }

    void stackOn(Table table) {
        if (stacked != table) {
            flush();
            stacked = table;
        }
    }

    private RowPanel panelFor(VectorStack stack) {
        return panel(stacked, stack.firstCol(), Math.min(stack.endCol(), stacked.cols()));
    }

    void flush() {
        if (products.height() > 0) {
            RowProducts.multiply(panelFor(products), panelRows, count, products);
            products.clear();
        }
        if (sums.height() > 0) {
            ColumnProducts.accumulate(panelFor(sums), panelRows, count, sums);
            sums.clear();
        }
        stacked = null;
    }
}
