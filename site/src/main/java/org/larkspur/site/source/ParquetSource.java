package org.larkspur.site.source;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.duckdb.DuckDBChunkedResult;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBPreparedStatement;
import org.duckdb.DuckDBReadableVector;

/** A Parquet file, streamed through DuckDB, which knows every codec and encoding. */
final class ParquetSource implements RowSource {
    private static final Pattern INTEGER =
            Pattern.compile("U?(TINYINT|SMALLINT|INTEGER|BIGINT|HUGEINT)|DECIMAL\\(\\d+,0\\)");
    private static final Pattern OTHER_NUMBER =
            Pattern.compile("DOUBLE|FLOAT|BOOLEAN|DECIMAL\\(\\d+,\\d+\\)|\"?NULL\"?");
    /** What pandas adds, unasked, to a frame that was shuffled or filtered. */
    private static final Pattern PANDAS_INDEX = Pattern.compile("__index_level_\\d+__");
    /** Rows are turned from columns in tiles that stay in the processor's cache. */
    private static final int TILE_ROWS = 128;

    private final String table;
    private final List<String> columns;

    ParquetSource(Path file) throws ImportException {
        String literal =
                file.toAbsolutePath().toString().replaceAll("[*?\\[]", "[$0]").replace("'", "''");
        this.table = "read_parquet('" + literal + "', hive_partitioning = false)";
        Map<String, String> types = describe(table);
        this.columns = Header.of(List.copyOf(types.keySet())).columns();
        if (!INTEGER.matcher(types.get(KEY)).matches()) {
            throw new ImportException("column 'key' is " + types.get(KEY) + ", not an integer");
        }
        for (String column : columns) {
            String type = types.get(column);
            if (!INTEGER.matcher(type).matches() && !OTHER_NUMBER.matcher(type).matches()) {
                throw new ImportException("column '" + column + "' is " + type + ", not a number");
            }
        }
    }

    @Override
    public List<String> columns() {
        return columns;
    }

    @Override
    public void sendTo(Sink sink) throws IOException, ImportException {
        String cells = columns.stream()
                .map(column -> "coalesce(\"" + column.replace("\"", "\"\"") + "\"::DOUBLE, 'NaN'::DOUBLE)")
                .collect(Collectors.joining(", "));
        String query = "SELECT try_cast(\"key\" AS BIGINT), " + cells + " FROM " + table;
        double[] tile = new double[TILE_ROWS * columns.size()];
        long missing = countRows();
        try (Connection connection = connect();
                var statement = (DuckDBPreparedStatement) connection.prepareStatement(query);
                DuckDBChunkedResult result = statement.query()) {
            while (result.nextChunk()) {
                send(result.chunk(), tile, sink);
                missing -= result.chunk().rowCount();
            }
        } catch (SQLException | IllegalStateException e) {
            throw unreadable(e);
        }
        // DuckDB's stream of chunks ends without a word when it meets an error.
        if (missing != 0) {
            throw new ImportException(
                    "only some of its rows can be read: it is damaged, or its row groups are too large");
        }
    }

    private long countRows() throws ImportException {
        try (Connection connection = connect();
                Statement statement = connection.createStatement();
                ResultSet count = statement.executeQuery("SELECT count(*) FROM " + table)) {
            return count.next() ? count.getLong(1) : 0;
        } catch (SQLException e) {
            throw unreadable(e);
        }
    }

    private void send(DuckDBDataChunkReader chunk, double[] tile, Sink sink) throws IOException, ImportException {
        int width = columns.size();
        DuckDBReadableVector keys = chunk.vector(0);
        for (long first = 0; first < chunk.rowCount(); first += TILE_ROWS) {
            int rows = (int) Math.min(TILE_ROWS, chunk.rowCount() - first);
            for (int column = 0; column < width; column++) {
                DuckDBReadableVector values = chunk.vector(column + 1);
                for (int row = 0; row < rows; row++) {
                    tile[row * width + column] = values.getDouble(first + row);
                }
            }
            for (int row = 0; row < rows; row++) {
                if (keys.isNull(first + row)) {
                    throw new ImportException("column 'key' has a value that is null, or not a 64-bit integer");
                }
                sink.accept(keys.getLong(first + row), tile, row * width);
            }
        }
    }

    private static Map<String, String> describe(String table) throws ImportException {
        Map<String, String> types = new LinkedHashMap<>();
        try (Connection connection = connect();
                Statement statement = connection.createStatement();
                ResultSet description = statement.executeQuery("DESCRIBE SELECT * FROM " + table)) {
            while (description.next()) {
                types.put(description.getString("column_name"), description.getString("column_type"));
            }
        } catch (SQLException e) {
            throw unreadable(e);
        }
        types.keySet().removeIf(PANDAS_INDEX.asMatchPredicate());
        return types;
    }

    private static Connection connect() throws SQLException {
        Properties settings = new Properties();
        settings.put("autoinstall_known_extensions", "false");
        settings.put("autoload_known_extensions", "false");
        settings.put("enable_external_file_cache", "false");
        settings.put("temp_directory", "");
        // Memory then follows the size of one row group, which is the writer's choice, and not that of the file.
        settings.put("read_ahead_depth", "0");
        settings.put("memory_limit", "8GB");
        settings.put("threads", "1");
        settings.put("jdbc_stream_results", "true");
        return DriverManager.getConnection("jdbc:duckdb:", settings);
    }

    /** DuckDB's own words may quote the data, so only their gist is passed on. */
    private static ImportException unreadable(Exception cause) {
        return new ImportException(
                String.valueOf(cause.getMessage()).contains("Out of Memory")
                        ? "its row groups are too large to read; write it with smaller ones"
                        : "it is damaged, or not a Parquet file");
    }
}
