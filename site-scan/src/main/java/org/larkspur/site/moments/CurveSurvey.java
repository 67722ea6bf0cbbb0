package org.larkspur.site.moments;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.larkspur.site.scan.Tile;
import org.larkspur.site.scan.WideRows;
import org.larkspur.site.store.Table;

/** The pass that takes the rows from which a {@link CurveBasis} is chosen: a few from tiles that are spread evenly. It decodes no others. */
final class CurveSurvey extends CurveConsumer {
    private static final int ROWS = 2048;
    private static final int TILES = 64;

    private final long tilesApart;
    private final int rowsOfATile;
    private final Map<Long, double[]> taken = new ConcurrentSkipListMap<>();

    CurveSurvey(WideRows rows, long siteRows) {
        super(rows);
        long tiles = Math.max(1, Math.ceilDiv(siteRows, Tile.ROWS));
        this.tilesApart = Math.ceilDiv(tiles, TILES);
        this.rowsOfATile = (int) (ROWS / Math.ceilDiv(tiles, tilesApart));
    }

    /** Of the rows, for as long as the basis is being chosen. */
    static long bytes(int cols) {
        return (long) Double.BYTES * ROWS * cols;
    }

    @Override
    public Accumulator newAccumulator() {
        WideRows.Reader reader = rows.newReader();
        return (Visitor) tile -> {
            long first = (long) tile.block() * Table.BLOCK_ROWS + tile.rows()[0];
            int count = first / Tile.ROWS % tilesApart == 0 ? Math.min(rowsOfATile, tile.count()) : 0;
            for (int i = 0; i < count; i++) {
                taken.put(first + i, Arrays.copyOf(reader.row(tile, i * tile.count() / count), rows.cols()));
            }
        };
    }

    /** The outcome, once the pass is over. */
    List<double[]> sample() {
        return List.copyOf(taken.values());
    }
}
