package org.larkspur.site.scan;

import java.util.Arrays;
import org.larkspur.kernels.scan.RowPanel;

/** One thread's rows of a {@link PreparedTable} on its tile. Jobs take turns with it, so that it stays in the processor's cache. */
final class PreparedPanel implements AutoCloseable {
    private final RowPanel panel = new RowPanel(Tile.ROWS);
    private final long[] loaded = new long[Tile.WORDS];
    private final int[] missing = new int[Tile.ROWS];
    private PreparedTable table;

    long bytes() {
        return panel.bytes();
    }

    /** For a new tile, and so that it keeps no version of the data alive. */
    void letGo() {
        table = null;
    }

    /** With at least the rows whose bits are set. */
    RowPanel panel(PreparedTable wanted, TileCache cache, long[] members) {
        if (!wanted.equals(table)) {
            panel.reshape(wanted.cols());
            Arrays.fill(loaded, 0);
        }
        // If the rows cannot be read, nobody may take them for loaded.
        table = null;
        int count = TileCache.claim(members, loaded, missing);
        if (count > 0) {
            wanted.prepare(cache, members, missing, count, panel);
        }
        table = wanted;
        return panel;
    }

    @Override
    public void close() {
        table = null;
        panel.close();
    }
}
