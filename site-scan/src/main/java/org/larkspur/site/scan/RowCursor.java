package org.larkspur.site.scan;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.RowStream;
import org.larkspur.site.store.DiskWatch;
import org.larkspur.site.store.Table;

/**
 * Evaluates expressions on a range of rows in key order, at its reader's own pace. The shared scan cannot serve a reader
 * that waits for a network, since it waits for no one. For the thread that made it.
 */
public final class RowCursor implements RowStream {
    private final List<RowExpr> roots;
    private final RowProgram program;
    private final RowProgram.Frame frame;
    private final ScanMeter meter;
    private final TileCache cache;
    private final Tile tile;
    private final long end;
    private Map<Table, BitSet> columnsLastRead = Map.of();
    private long next;

    public RowCursor(
            Request request,
            DatasetName base,
            List<RowExpr> roots,
            long firstRow,
            long rows,
            ScanMeter meter,
            DiskWatch disks) {
        Objects.checkFromIndexSize(firstRow, rows, request.table(base).rows());
        this.cache = new TileCache(disks, TileCache.DERIVED_PANELS_OF_A_CURSOR);
        this.tile = new Tile(cache);
        this.roots = roots;
        this.program = RowProgram.repeatable(request, base, roots);
        this.frame = program.newFrame();
        this.meter = meter;
        this.next = firstRow;
        this.end = firstRow + rows;
    }

    @Override
    public int advance() {
        if (next == end) {
            return 0;
        }
        int inBlock = (int) (next % Table.BLOCK_ROWS);
        int count = (int) Math.min(end - next, Tile.ROWS - inBlock % Tile.ROWS);
        if (inBlock == 0) {

            columnsLastRead = cache.endBlock(meter);
        }
        cache.startBlock((int) (next / Table.BLOCK_ROWS), columnsLastRead);
        cache.startTile(inBlock, count);
        tile.selectAll();
        frame.run(tile);
        next += count;

        return count;
    }

    @Override
    public double[] values(int root) {
        return frame.values(root);
    }

    @Override
    public Optional<Refusal> refusal() {
        frame.finish();
        return program.refusal(roots);
    }

    @Override
    public void close() {
        cache.endBlock(meter);
        cache.close();
    }
}
