package org.larkspur.ingest;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.duckdb.DuckDBChunkedResult;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBPreparedStatement;
import org.duckdb.DuckDBReadableVector;

/** Some neighbouring columns of a Parquet file, which one query reads from top to bottom. */
final class ParquetColumns implements Batches<ParquetColumns.Rows> {
    /** Rows are turned from columns in tiles that stay in the processor's cache. */
    static final int TILE_ROWS = 128;

    /** What DuckDB gives for a column. */
    enum Cells {
        DOUBLES,
        DAYS,
        WIDENED_FLOATS,
        WIDENED_HALVES,
        TEXT
    }

    /** @param conversion of {@link Cells#DAYS} to today's calendar; null for other cells */
    record Selected(FormatReader.Field field, String expression, Cells cells, DoubleUnaryOperator conversion) {}

    /** Only the columns that were given the key fill {@code keys}. */
    static final class Rows {
        final long[] keys;
        final double[] cells;
        int count;

        Rows(int keys, int cells) {
            this.keys = new long[keys];
            this.cells = new double[cells];
        }
    }

    /** DuckDB could not read the file. Its words may quote the data. */
    static final class Unreadable extends IOException {
        Unreadable(Exception cause) {
            super(cause);
        }
    }

    private final Connection connection;
    private final String query;
    private final List<Selected> columns;
    private final boolean keyed;
    private final int batchRows;
    private DuckDBChunkedResult result;
    private long chunkRows;
    private long taken;
    private long done;
    private ImportException failure;

    /** @param connection is closed with this */
    ParquetColumns(Connection connection, String table, List<Selected> columns, Optional<String> key, int batchRows) {
        this.connection = connection;
        this.query = Stream.concat(columns.stream().map(Selected::expression), key.stream())
                .collect(Collectors.joining(", ", "SELECT ", " FROM " + table));
        this.columns = columns;
        this.keyed = key.isPresent();
        this.batchRows = batchRows;
    }

    /** The tiles above a bad cell come first, since other columns may have one there. */
    @Override
    public Optional<Rows> next() throws IOException {
        if (failure != null) {
            throw failure;
        }
        try {
            return taken < chunkRows || nextChunk() ? Optional.of(take(result.chunk())) : Optional.empty();
        } catch (SQLException | IllegalStateException e) {
            throw new Unreadable(e);
        }
    }

    private boolean nextChunk() throws SQLException {
        if (result == null) {
            result = ((DuckDBPreparedStatement) connection.prepareStatement(query)).query();
        }
        boolean found = result.nextChunk();
        chunkRows = found ? result.chunk().rowCount() : 0;
        taken = 0;
        return found;
    }

    private Rows take(DuckDBDataChunkReader chunk) {
        int wanted = (int) Math.min(batchRows, chunkRows - taken);
        Rows rows = new Rows(keyed ? wanted : 0, wanted * columns.size());
        try {
            while (rows.count < wanted) {
                int tile = Math.min(TILE_ROWS, wanted - rows.count);
                for (int column = 0; column < columns.size(); column++) {
                    fill(rows, tile, column, chunk.vector(column));
                }
                if (keyed) {
                    fillKeys(rows, tile, chunk.vector(columns.size()));
                }
                rows.count += tile;
                taken += tile;
                done += tile;
            }
        } catch (ImportException e) {
            failure = e;
        }
        return rows;
    }

    private void fill(Rows rows, int tile, int column, DuckDBReadableVector values) throws ImportException {
        Selected selected = columns.get(column);
        FormatReader.Decoder decoder = selected.field.decoder();
        int width = columns.size();
        for (int row = 0, at = rows.count * width + column; row < tile; row++, at += width) {
            try {
                rows.cells[at] = switch (selected.cells) {
                    case DOUBLES -> decoder.stored(values.getDouble(taken + row), Floats.Width.DOUBLE);
                    case DAYS ->
                        decoder.stored(
                                selected.conversion.applyAsDouble(values.getDouble(taken + row)), Floats.Width.DOUBLE);
                    case WIDENED_FLOATS ->
                        decoder.stored(Floats.asWritten((float) values.getDouble(taken + row)), Floats.Width.SINGLE);
                    case WIDENED_HALVES -> decoder.stored(values.getDouble(taken + row), Floats.Width.HALF);
                    case TEXT -> decoder.decode(values.getString(taken + row).strip());
                };
            } catch (BadCell e) {
                throw e.at(selected.field.name(), "row " + (done + row + 1));
            }
        }
    }

    private void fillKeys(Rows rows, int tile, DuckDBReadableVector keys) throws ImportException {
        for (int row = 0; row < tile; row++) {
            if (keys.isNull(taken + row)) {
                throw new ImportException("column 'key' has a value that is null, or not a 64-bit integer");
            }
            rows.keys[rows.count + row] = keys.getLong(taken + row);
        }
    }

    @Override
    public void close() throws IOException {
        try (connection) {
            if (result != null) {
                result.close();
            }
        } catch (SQLException e) {
            throw new Unreadable(e);
        }
    }
}
