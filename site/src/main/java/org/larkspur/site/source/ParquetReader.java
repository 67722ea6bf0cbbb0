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
import org.larkspur.algebra.catalog.Column;

/** A Parquet file, streamed through DuckDB, which knows every codec and encoding. */
final class ParquetReader extends FormatReader {
    private static final Pattern INTEGER =
            Pattern.compile("U?(TINYINT|SMALLINT|INTEGER|BIGINT|HUGEINT)|DECIMAL\\(\\d+,0\\)");
    private static final Pattern OTHER_NUMBER = Pattern.compile("DOUBLE|FLOAT|DECIMAL\\(\\d+,\\d+\\)|\"?NULL\"?");
    /** What pandas adds, unasked, to a frame that was shuffled or filtered. */
    private static final Pattern PANDAS_INDEX = Pattern.compile("__index_level_\\d+__");
    /** Rows are turned from columns in tiles that stay in the processor's cache. */
    private static final int TILE_ROWS = 128;

    private final String table;
    private final Map<String, String> types;

    ParquetReader(Path file) throws ImportException {
        String literal =
                file.toAbsolutePath().toString().replaceAll("[*?\\[]", "[$0]").replace("'", "''");
        this.table = "read_parquet('" + literal + "', hive_partitioning = false)";
        this.types = describe(table);
        if (!INTEGER.matcher(types.getOrDefault(RowSource.KEY, "BIGINT")).matches()) {
            throw new ImportException("column 'key' is " + types.get(RowSource.KEY) + ", not an integer");
        }
    }

    @Override
    List<String> header() {
        return List.copyOf(types.keySet());
    }

    @Override
    Column.Kind storedKind(String column) {
        String type = types.get(column);
        if (INTEGER.matcher(type).matches() || OTHER_NUMBER.matcher(type).matches()) {
            return Column.Kind.NUMBER;
        } else if (type.matches("DATE|TIMESTAMP[A-Z_ ]*")) {
            return Column.Kind.DATE;
        }
        return type.equals("BOOLEAN") ? Column.Kind.BOOLEAN : Column.Kind.TEXT;
    }

    private boolean needsDecoding(Field field) {
        return field.kind() == Column.Kind.TEXT || field.kind() != storedKind(field.name());
    }

    private String select(Field field) {
        String column = '"' + field.name().replace("\"", "\"\"") + '"';
        if (needsDecoding(field)) {
            return "coalesce(" + column + "::VARCHAR, '')";
        }
        String number =
                field.kind() == Column.Kind.DATE ? "epoch_us(" + column + ")::DOUBLE / 86400e6" : column + "::DOUBLE";
        return "coalesce(" + number + ", 'NaN'::DOUBLE)";
    }

    @Override
    void read(List<Field> fields, RowSource.Sink sink) throws IOException {
        String cells = fields.stream().map(this::select).collect(Collectors.joining(", "));
        String query = "SELECT try_cast(" + (hasKeys() ? "\"key\"" : "0") + " AS BIGINT), " + cells + " FROM " + table;
        List<Boolean> decoded = fields.stream().map(this::needsDecoding).toList();
        long done = 0;

        try (Connection connection = connect();
                var statement = (DuckDBPreparedStatement) connection.prepareStatement(query);
                DuckDBChunkedResult result = statement.query()) {
            while (result.nextChunk()) {
                send(result.chunk(), done, fields, decoded, sink);
                done += result.chunk().rowCount();
            }
        } catch (SQLException | IllegalStateException e) {
            throw unreadable(e);
        }
        // DuckDB's stream of chunks ends without a word when it meets an error.
        if (done != countRows()) {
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

    private void send(
            DuckDBDataChunkReader chunk, long done, List<Field> fields, List<Boolean> decoded, RowSource.Sink sink)
            throws IOException {
        int width = fields.size();
        boolean keyed = types.containsKey(RowSource.KEY);
        double[] tile = new double[TILE_ROWS * width];
        DuckDBReadableVector keys = chunk.vector(0);
        for (long first = 0; first < chunk.rowCount(); first += TILE_ROWS) {
            int rows = (int) Math.min(TILE_ROWS, chunk.rowCount() - first);
            for (int column = 0; column < width; column++) {
                DuckDBReadableVector values = chunk.vector(column + 1);
                boolean isText = decoded.get(column);
                for (int row = 0; row < rows; row++) {
                    tile[row * width + column] = isText
                            ? decode(fields.get(column), values.getString(first + row), "row", done + first + row + 1)
                            : values.getDouble(first + row);
                }
            }
            for (int row = 0; row < rows; row++) {
                if (keys.isNull(first + row)) {
                    throw new ImportException("column 'key' has a value that is null, or not a 64-bit integer");
                }
                long key = keyed ? keys.getLong(first + row) : RowSource.FIRST_ROW_NUMBER + done + first + row;
                sink.accept(key, tile, row * width);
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
