package org.larkspur.site.scan;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import org.larkspur.kernels.scan.RowPanel;
import org.larkspur.site.store.BlockBuffer;
import org.larkspur.site.store.BlockReader;
import org.larkspur.site.store.ColumnSets;
import org.larkspur.site.store.DiskWatch;
import org.larkspur.site.store.Table;

/**
 * One thread's copy of one table's rows on its tile. A column is read when it is first asked for, and every way to a cell
 * names its column, so nobody can see one that was not read. It serves tables of one width, one after another.
 */
final class TileRows implements AutoCloseable {
    private static final ValueLayout.OfDouble CELL =
            ValueLayout.JAVA_DOUBLE_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    final int cols;
    final RowPanel panel = new RowPanel(Tile.ROWS);

    private final DiskWatch disks;
    private final BlockBuffer buffer = new BlockBuffer();

    /** All that anyone has asked for in this block. A later tile reads them together. */
    private final BitSet wanted = new BitSet();

    /** Those of them that were asked for in a panel. */
    private final BitSet wantedInPanel = new BitSet();

    private final BitSet unread = new BitSet();

    /** The panel's columns that may hold something other than zeros. */
    private final BitSet written = new BitSet();

    /** The rows that have been copied to the panel. */
    private final long[] loaded = new long[Tile.WORDS];

    private final int[] missing = new int[Tile.ROWS];
    private Table table;
    private BlockReader reader;
    private PanelLayout layout;
    private int first;
    private int length;

    /** The panel's memory if the rows may be read straight into it. Null until the tile is first read. */
    private MemorySegment room;

    private MemorySegment cells;
    private long cellsRead;
    private long nanos;

    TileRows(int cols, DiskWatch disks) {
        this.cols = cols;
        this.disks = disks;
    }

    void startBlock(Table next, int block, BitSet expected) {
        long start = System.nanoTime();
        try (var _ = disks.begin()) {
            reader = next.open(block, expected, buffer);
        }
        nanos = System.nanoTime() - start;
        cellsRead = 0;
        table = next;
        wanted.clear();
        wantedInPanel.clear();
    }

    void startTile(int firstRow, int rows) {
        first = firstRow;
        length = rows;
        room = null;
        cells = null;
        unread.set(0, cols);
        Arrays.fill(loaded, 0);
    }

    /** So that it keeps no version of the data alive. */
    void endBlock() {
        table = null;
        reader = null;
        layout = null;
        cells = null;
    }

    Table table() {
        return table;
    }

    BitSet columnsWanted() {
        return (BitSet) wanted.clone();
    }

    long bytesRead() {
        return reader.bytes();
    }

    long cellsRead() {
        return cellsRead;
    }

    /** Spent on reading this block, with any wait for the disk. */
    long nanos() {
        return nanos;
    }

    double get(int row, int col) {
        if (unread.get(col)) {
            read(ColumnSets.of(col));
        }
        return cells.getAtIndex(CELL, (long) row * cols + col);
    }

    void copyColumn(int col, int[] rows, int count, double[] out) {
        if (unread.get(col)) {
            read(ColumnSets.of(col));
        }
        for (int i = 0; i < count; i++) {
            out[i] = cells.getAtIndex(CELL, (long) rows[i] * cols + col);
        }
    }

    void copyRow(int row, RowFormula.Runs runs, double[] out, int at) {
        if (unread.intersects(runs.set())) {
            read(runs.set());
        }
        int[] starts = runs.starts();
        for (int run = 0; run + 1 < starts.length; run++) {
            long from = ((long) row * cols + runs.columns()[starts[run]]) * Double.BYTES;
            int count = starts[run + 1] - starts[run];
            if (count == 1) {
                out[at + starts[run]] = cells.get(CELL, from);
            } else {
                MemorySegment.copy(cells, CELL, from, out, at + starts[run], count);
            }
        }
    }

    /**
     * With at least these columns of the rows whose bits are set, as {@link PanelLayout} has them. The kernels give the columns
     * between and beside them zero weights. Each of those holds its own cells or zeros, and never anything stale.
     */
    RowPanel panel(BitSet columns, long[] members) {
        panel.reshape(cols);
        if (cells == null || unread.intersects(columns)) {
            read(columns);
        }
        long start = System.nanoTime();
        if (cells.isNative() && cells.address() == room.address()) {
            clear(unread);
        } else {
            copyToPanel(columns, members);
        }
        nanos += System.nanoTime() - start;
        return panel;
    }

    private void read(BitSet columns) {
        if (room == null) {
            room = panel.roomForRowsOf(cols);
            room = room.byteSize() > 0 && layout().changesNothing() ? room : MemorySegment.NULL;
        }
        BitSet all = (BitSet) wanted.clone();
        all.or(columns);
        long unreadBefore = unread.cardinality();
        unread.set(0, cols);
        long start = System.nanoTime();
        try (var _ = disks.begin()) {
            cells = reader.rows(all, first, length, room);
        } catch (RuntimeException | Error damaged) {
            written.set(0, cols);
            cells = null;
            throw damaged;
        } finally {
            nanos += System.nanoTime() - start;
        }
        wanted.or(columns);
        unread.andNot(reader.filled());
        cellsRead += (unreadBefore - unread.cardinality()) * length;
        if (room.byteSize() > 0) {
            written.or(reader.filled());
        }
    }

    private void clear(BitSet columns) {
        if (written.intersects(columns)) {
            BitSet stale = (BitSet) written.clone();
            stale.and(columns);
            panel.clear(stale);
            written.andNot(stale);
        }
    }

    private void copyToPanel(BitSet columns, long[] members) {
        int known = wantedInPanel.cardinality();
        wantedInPanel.or(columns);
        if (wantedInPanel.cardinality() > known) {
            Arrays.fill(loaded, 0);
        }
        int count = TileCache.claim(members, loaded, missing);
        if (count > 0) {
            int from = Math.max(0, wantedInPanel.nextSetBit(0));
            int to = wantedInPanel.length();
            BitSet outside = ColumnSets.all(cols);
            outside.clear(from, to);
            clear(outside);
            written.set(from, to);
            layout().copy(cells, unread, panel, missing, count, from, to);
        }
    }

    private PanelLayout layout() {
        layout = layout == null ? PanelLayout.of(table) : layout;
        return layout;
    }

    /** It may be used again. */
    @Override
    public void close() {
        panel.close();
        buffer.close();
    }
}
