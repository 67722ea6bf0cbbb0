package org.larkspur.site.scan;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CancellationException;
import org.larkspur.kernels.scan.ColumnRanges;
import org.larkspur.kernels.scan.PanelRows;
import org.larkspur.kernels.scan.RowNoise;
import org.larkspur.kernels.scan.RowPanel;
import org.larkspur.site.store.Table;

/** A cohort's rows within a stretch of one block that fits the processor's cache. */
public final class Tile {
    /**
     * The most rows in a tile: 64, 128 or 256, so that some hundreds of columns just fit the cache. Every consumer's weights
     * and sums must be fetched again for each tile, and in a tall stack they are far larger than it.
     */
    public static final int ROWS = Math.clamp(Long.highestOneBit(L2Cache.bytes() / 4096), Long.SIZE, 256);

    static final int WORDS = ROWS / Long.SIZE;

    private final TileCache cache;
    private final PanelRows members = new PanelRows(ROWS);
    private final int[] rows = new int[ROWS];
    private final double[] column = new double[ROWS];
    private final Map<SurveyedColumns, ColumnRanges> ranges = new HashMap<>();
    private int count;
    private int earlier;
    private boolean listed;
    private Table columnTable;
    private int columnIndex;
    /** The pass whose step is running. Null for a cursor's tile. */
    private ScanTask owner;

    Tile(TileCache cache) {
        this.cache = cache;
    }

    /** Takes the rows whose bits are set. {@code before} of the cohort's rows precede them in the block. */
    void select(long[] bits, int before) {
        members.select(bits);
        moveOn(before);
    }

    void selectAll() {
        members.selectFirst(cache.length());
        moveOn(cache.first());
    }

    private void moveOn(int before) {
        count = members.count();
        earlier = before;
        listed = false;
        ranges.clear();
        columnTable = null;
    }

    void showTo(ScanTask task) {
        owner = task;
    }

    /**
     * A step that can take seconds over one tile calls this as it goes.
     *
     * @throws CancellationException if the step's pass is no longer wanted
     */
    public void checkCancelled() {
        if (owner != null && owner.cancelled()) {
            throw new CancellationException();
        }
    }

    public int block() {
        return cache.block();
    }

    public int count() {
        return count;
    }

    /** The first {@link #count} entries are the rows' positions in the block, ascending. Read them only. */
    public int[] rows() {
        if (!listed) {
            int first = cache.first();
            int[] inPanel = members.list();
            for (int i = 0; i < count; i++) {
                rows[i] = first + inPanel[i];
            }
            listed = true;
        }
        return rows;
    }

    /** All this stretch of a table that has the cohort's keys, in which the tile's rows are at {@link #panelRows}. */
    TileRows cells(Table table) {
        return cache.rows(table);
    }

    /** One column's cells on these rows, until another is asked for. The consumers of a cohort often have one label. */
    double[] column(Table table, int col) {
        if (table != columnTable || col != columnIndex) {
            cells(table).copyColumn(col, members.list(), count, column);
            columnTable = table;
            columnIndex = col;
        }
        return column;
    }

    RowNoise noise() {
        return cache.noise();
    }

    /** How many of the block's rows in the cohort come before this tile. */
    int earlier() {
        return earlier;
    }

    /** Those of the source's columns, a stored table's as {@link PanelLayout} has them, at {@link #panelRows}. */
    RowPanel panel(PanelSource source, BitSet columns) {
        return cache.panel(source, members.bits(), columns);
    }

    /** Likewise for the columns that the view needs. */
    RowPanel panel(FoldedView view) {
        return panel(view.source(), view.needed());
    }

    /** Likewise for all of a job's prepared columns. */
    RowPanel panel(PreparedTable table) {
        return cache.prepared(table, members.bits());
    }

    /** Likewise for a table of curves. */
    RowPanel curves(DerivedTable table) {
        return cache.curves(table, members.bits());
    }

    /** The ranges of those columns on these rows, found once for the consumers that all start together. */
    ColumnRanges ranges(SurveyedColumns surveyed) {
        return ranges.computeIfAbsent(
                surveyed, _ -> ColumnRanges.of(panel(surveyed.source(), surveyed.columns()), members.list(), count));
    }

    /** The same object for every tile. */
    PanelRows panelRows() {
        return members;
    }

    /** As many rows as the tile has, from the top of a panel. */
    PanelRows firstRows() {
        return cache.firstRows(count);
    }

    /** A panel whose {@link #firstRows} are a register's, which lasts until the next call. */
    RowPanel panel(double[] values, int cols) {
        RowPanel panel = cache.scratch();
        panel.reshape(cols);
        panel.copy(values, count);
        return panel;
    }
}
