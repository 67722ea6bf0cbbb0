package org.larkspur.site.source;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Matcher;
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
    /** As DuckDB spells bytes: in printable ASCII, and never with a quote. */
    private static final Pattern ESCAPED = Pattern.compile("(?=.*\\\\x)[ -&(-~]+");

    private static final Pattern ESCAPE = Pattern.compile("\\\\x(\\p{XDigit}{2})");
    /** Rows are turned from columns in tiles that stay in the processor's cache. */
    private static final int TILE_ROWS = 128;

    private static final int MOST_EXACT_DIGITS = 38;

    /** @param reference by position, since DuckDB renames a column whose name another has in any case */
    private record Stored(String reference, String type, boolean wideDecimal) {}

    /** @param digits 0 unless it is a decimal */
    private record Declared(String name, int digits) {}

    private final ImportRules rules;
    private final String table;
    private final List<String> header = new ArrayList<>();
    private final Map<String, Stored> stored = new HashMap<>();

    ParquetReader(Path file, ImportRules rules) throws ImportException {
        this.rules = rules;
        String literal =
                file.toAbsolutePath().toString().replaceAll("[*?\\[]", "[$0]").replace("'", "''");
        this.table = "read_parquet('" + literal + "', hive_partitioning = false)";
        describe(literal);
        Stored key = stored.get(RowSource.KEY);
        if (key != null && !INTEGER.matcher(key.type).matches()) {
            throw new ImportException("column 'key' is " + key.type + ", not an integer");
        }
    }

    @Override
    List<String> header() {
        return List.copyOf(header);
    }

    @Override
    Column.Kind storedKind(String column) {
        String type = stored.get(column).type;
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
        Stored column = stored.get(field.name());
        if (rules == ImportRules.EARLIER) {
            return selectAsEarlier(field, column);
        } else if (needsDecoding(field)) {
            return "coalesce(" + text(column, field) + ", '')";
        }
        String number = field.kind() == Column.Kind.DATE ? days(column) : number(column);
        return "coalesce(" + number + ", 'NaN'::DOUBLE)";
    }

    private String selectAsEarlier(Field field, Stored column) {
        String number = field.kind() == Column.Kind.DATE ? "epoch_us(@)::DOUBLE / 86400e6" : "@::DOUBLE";
        String cell = needsDecoding(field) ? "coalesce(@::VARCHAR, '')" : "coalesce(" + number + ", 'NaN'::DOUBLE)";
        return cell.replace("@", column.reference);
    }

    /** The text whose bytes DuckDB would spell like this. */
    static String unescaped(String spelling) {
        String bytes = ESCAPE.matcher(spelling)
                .replaceAll(escape ->
                        Matcher.quoteReplacement(Character.toString(HexFormat.fromHexDigits(escape.group(1)))));
        return new String(bytes.getBytes(StandardCharsets.ISO_8859_1), StandardCharsets.UTF_8);
    }

    /**
     * DuckDB reads a wider decimal than its own by inexact arithmetic, so 1.14 would exceed 1.14. The error is under half
     * the step between numbers of 15 digits, so those can be had back. A larger whole number keeps its last digit.
     */
    private static String number(Stored column) {
        String nearest = "printf('%.15g', @)::DOUBLE";
        String number = column.wideDecimal
                ? "CASE WHEN abs(@) < 1e15 AND abs(" + nearest + " - @) <= 5e-16 * abs(@) THEN " + nearest
                        + " ELSE @ END"
                : "@::DOUBLE";
        return number.replace("@", column.reference);
    }

    /**
     * Hive and Impala store strings as plain bytes. Bytes that are not UTF-8 are escaped, as in \xFC. Earlier releases
     * escaped all beyond ASCII, and a schema that they drafted keeps its meaning, unless it has the decoded text as a level too.
     */
    private static String text(Stored column, Field field) {
        String escaped = column.reference + "::VARCHAR";
        if (!column.type.equals("BLOB")) {
            return escaped;
        }
        String decoded = "coalesce(try(decode(" + column.reference + ")), " + escaped + ")";
        String listed = field.listed().stream()
                .filter(ESCAPED.asMatchPredicate())
                .map(value -> "'" + value.strip() + "'")
                .collect(Collectors.joining(", "));
        return listed.isEmpty()
                ? decoded
                : "CASE WHEN trim(" + escaped + ") IN (" + listed + ") THEN " + escaped + " ELSE " + decoded + " END";
    }

    /** DuckDB gives no epoch for an endless date, and would round the last nanosecond of a day into the next. */
    private static String days(Stored column) {
        String microseconds = column.type.endsWith("_NS")
                ? "(epoch_ns(@) - (epoch_ns(@) % 1000 + 1000) % 1000) // 1000"
                : "epoch_us(@)";
        // That cast gives the machine's local time, so it may serve for nothing else.
        String testable = column.type.equals("TIMESTAMPTZ_NS") ? "@::TIMESTAMP_NS" : "@";
        return ("CASE WHEN isinf(" + testable + ") THEN @::VARCHAR::DOUBLE ELSE (" + microseconds
                        + ")::DOUBLE / 86400e6 END")
                .replace("@", column.reference);
    }

    @Override
    void read(List<Field> fields, RowSource.Sink sink) throws IOException {
        String cells = fields.stream().map(this::select).collect(Collectors.joining(", "));
        String key = hasKeys() ? stored.get(RowSource.KEY).reference : "0";
        String query = "SELECT try_cast(" + key + " AS BIGINT), " + cells + " FROM " + table;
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
        boolean keyed = stored.containsKey(RowSource.KEY);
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

    private void describe(String literal) throws ImportException {
        try (Connection connection = connect();
                Statement statement = connection.createStatement()) {
            List<Declared> fields = outermostFields(statement, literal);
            try (ResultSet description = statement.executeQuery("DESCRIBE SELECT * FROM " + table)) {
                for (int at = 0; description.next(); at++) {
                    String name =
                            rules == ImportRules.EARLIER ? description.getString("column_name") : fields.get(at).name;
                    if (!PANDAS_INDEX.matcher(name).matches()) {
                        header.add(name);
                        stored.put(
                                name,
                                new Stored(
                                        "#" + (at + 1),
                                        description.getString("column_type"),
                                        fields.get(at).digits > MOST_EXACT_DIGITS));
                    }
                }
            }
        } catch (SQLException e) {
            throw unreadable(e);
        }
    }

    /** The file lists a tree of fields, depth first, whose root is the row. */
    private static List<Declared> outermostFields(Statement statement, String literal) throws SQLException {
        List<Declared> fields = new ArrayList<>();
        try (ResultSet tree =
                statement.executeQuery("SELECT name, precision, num_children FROM parquet_schema('" + literal + "')")) {
            tree.next();
            for (long nested = 0; tree.next(); nested += tree.getLong("num_children")) {
                if (nested == 0) {
                    fields.add(new Declared(tree.getString("name"), tree.getInt("precision")));
                } else {
                    nested--;
                }
            }
        }
        return fields;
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
