package org.larkspur.ingest;

import java.io.Closeable;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.commons.io.IOUtils;
import org.duckdb.DuckDBConnection;
import org.larkspur.ingest.ParquetColumns.Rows;
import org.larkspur.ingest.ParquetColumns.Selected;

/**
 * Reads a Parquet file on several threads, each of which takes some of its columns, and puts the rows together again. Sharing
 * out its row groups instead would hold a whole group for each thread, and a file may be one group.
 */
final class ParquetRows implements Closeable {
    /** Against a column of numbers. */
    private static final int COST_OF_TEXT = 5;

    private static final int BATCH_CELLS = 1 << 18;
    private static final int BATCHES_AHEAD = 12;

    private final List<Share> shares = new ArrayList<>();

    /** One thread's columns, and how far their rows have been taken. */
    private static final class Share {
        final Batches<Rows> batches;
        final int firstColumn;
        final int width;
        Rows rows = new Rows(0, 0);
        int taken;

        Share(Batches<Rows> batches, int firstColumn, int width) {
            this.batches = batches;
            this.firstColumn = firstColumn;
            this.width = width;
        }

        /** False if there are no more rows. */
        boolean fill(double[] row) throws IOException {
            while (taken == rows.count) {
                Optional<Rows> next = batches.next();
                if (next.isEmpty()) {
                    return false;
                }
                rows = next.get();
                taken = 0;
            }
            System.arraycopy(rows.cells, taken++ * width, row, firstColumn, width);
            return true;
        }
    }

    private ParquetRows() {}

    /**
     * @param threads with none, the caller's thread reads, and no further than the tile that the sink has reached
     * @param sink gets each row at the start of its array
     */
    static void send(String table, List<Selected> columns, String key, int threads, RowSource.Sink sink)
            throws IOException, SQLException {
        try (var database = (DuckDBConnection) DuckDb.connect();
                ParquetRows rows = new ParquetRows()) {
            int tiles = threads == 0 ? 1 : 1 + BATCH_CELLS / ParquetColumns.TILE_ROWS / (columns.size() + 1);
            int first = 0;
            for (int end : ends(columns, threads)) {
                ParquetColumns some = new ParquetColumns(
                        database.duplicate(),
                        table,
                        columns.subList(first, end),
                        Optional.of(key).filter(_ -> end == columns.size()),
                        tiles * ParquetColumns.TILE_ROWS);
                rows.shares.add(
                        new Share(threads == 0 ? some : new BatchesAhead<>(some, BATCHES_AHEAD), first, end - first));
                first = end;
            }
            rows.sendTo(sink, new double[columns.size()]);
        }
    }

    /** Where each thread's columns end, so that they all have about as much to do. */
    private static List<Integer> ends(List<Selected> columns, int threads) {
        long total = 1 + columns.stream().mapToLong(ParquetRows::cost).sum();
        List<Integer> ends = new ArrayList<>();
        long cost = 0;
        for (int end = 1; end < columns.size(); end++) {
            cost += cost(columns.get(end - 1));
            if (cost * threads >= total * (ends.size() + 1)) {
                ends.add(end);
            }
        }
        ends.add(columns.size());
        return ends;
    }

    private static long cost(Selected column) {
        return column.cells() == ParquetColumns.Cells.TEXT ? COST_OF_TEXT : 1;
    }

    private void sendTo(RowSource.Sink sink, double[] row) throws IOException {
        Share keyed = shares.getLast();
        while (true) {
            for (Share share : shares) {
                if (!share.fill(row)) {
                    return;
                }
            }
            sink.accept(keyed.rows.keys[keyed.taken - 1], row, 0);
        }
    }

    @Override
    public void close() throws IOException {
        IOUtils.close(shares.stream().map(share -> share.batches).toArray(Closeable[]::new));
    }
}
