package org.larkspur.site.scan;

import java.util.Arrays;
import org.larkspur.kernels.scan.RowPanel;

/** One thread's rows of a {@link DerivedTable} on its tile. A row is computed when a cohort first needs it. */
final class DerivedPanel implements AutoCloseable {
    private final RowPanel panel = RowPanel.ofCurves(Tile.ROWS);
    private final long[] loaded = new long[Tile.WORDS];
    private final int[] missing = new int[Tile.ROWS];
    private DerivedTable table;
    private DerivedTable.Reader reader;

    boolean holds(DerivedTable other) {
        return other == table || other.equals(table);
    }

    boolean isFree() {
        return table == null;
    }

    long bytes() {
        return panel.bytes();
    }

    void hold(DerivedTable other) {
        table = other;
        reader = other.new Reader();
        panel.reshape(other.cols());
        clear();
    }

    /** For a new tile. */
    void clear() {
        Arrays.fill(loaded, 0);
    }

    /** So that it keeps no version of the data alive. */
    void letGo() {
        table = null;
        reader = null;
    }

    /** With at least the rows whose bits are set. */
    RowPanel panel(TileCache cache, long[] members) {
        int count = TileCache.claim(members, loaded, missing);
        int cols = table.cols();
        for (int from = 0; from < count; from += table.rowsAtOnce()) {
            int rows = Math.min(table.rowsAtOnce(), count - from);
            double[] values = reader.rows(cache::rows, missing, from, rows);
            for (int row = 0; row < rows; row++) {
                panel.copyRow(values, row * cols, missing[from + row]);
            }
        }
        return panel;
    }

    @Override
    public void close() {
        panel.close();
    }
}
