package org.larkspur.site.source;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

    private final Format format;
    private final String literal;
    private final String table;
    private final List<String> header = new ArrayList<>();
    private final Map<String, Stored> stored = new HashMap<>();

    ParquetReader(Path file, Format format, ColumnNames names) throws ImportException {
        this.format = format;
        this.literal = DuckDb.literal(file);
        this.table = "read_parquet(" + literal + ", hive_partitioning = false)";
        describe(names);
        Stored key = stored.get(RowSource.KEY);
        if (key != null && !INTEGER.matcher(key.type).matches() && !key.type.matches("DOUBLE|DECIMAL.*")) {
            throw new ImportException("column 'key' is " + key.type + ", not an integer");
        }
        for (int at = 1; at < header.size(); at++) {
            if (header.get(at).isBlank()) {
                throw new ImportException("column " + (at + 1) + " has no name");
            }
        }
    }

    @Override
    Format format() {
        return format;
    }

    @Override
    boolean hasNulls() {
        return true;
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
        if (needsDecoding(field)) {
            return "coalesce(" + text(column, field) + ", '')";
        }
        String number = field.kind() == Column.Kind.DATE ? days(column) : number(column);
        return "coalesce(" + number + ", 'NaN'::DOUBLE)";
    }

    /** Null unless it is whole. pandas stores keys as floats after a join, and those are exact only up to 2^53. */
    private static String key(Stored column) {
        String whole = INTEGER.matcher(column.type).matches()
                ? "@"
                : "CASE WHEN @ = round(@) AND abs(@) < 9007199254740992 THEN @ END";
        return "try_cast(" + whole.replace("@", column.reference) + " AS BIGINT)";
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
     * Hive and Impala store strings as plain bytes. Bytes that are not UTF-8 are escaped, as in \xFC. A schema may
     * list the escaped spelling of any text, which then counts, unless it has the decoded text as a level too.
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
        String query = Stream.concat(
                        Stream.of(hasKeys() ? key(stored.get(RowSource.KEY)) : "0::BIGINT"),
                        fields.stream().map(this::select))
                .collect(Collectors.joining(", ", "SELECT ", " FROM " + table));
        List<Boolean> decoded = fields.stream().map(this::needsDecoding).toList();
        long done = 0;

        try (Connection connection = DuckDb.connect();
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
            throw new ImportException(unsupported()
                    .orElse("only some of its rows can be read: it is damaged, or its row groups are too large"));
        }
    }

    private long countRows() throws ImportException {
        try (Connection connection = DuckDb.connect();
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
        boolean[] narrow = new boolean[width];
        for (int column = 0; column < width; column++) {
            narrow[column] = !decoded.get(column)
                    && stored.get(fields.get(column).name()).type.equals("FLOAT");
        }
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
                for (int row = 0; narrow[column] && row < rows; row++) {
                    tile[row * width + column] = Floats.asWritten((float) tile[row * width + column]);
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

    private void describe(ColumnNames names) throws ImportException {
        try (Connection connection = DuckDb.connect();
                Statement statement = connection.createStatement()) {
            List<Declared> fields = outermostFields(statement, literal);
            List<String> matched =
                    names.match(fields.stream().map(Declared::name).toList());
            try (ResultSet description = statement.executeQuery("DESCRIBE SELECT * FROM " + table)) {
                for (int at = 0; description.next(); at++) {
                    String name = matched.get(at);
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
                statement.executeQuery("SELECT name, precision, num_children FROM parquet_schema(" + literal + ")")) {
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

    /** DuckDB's own words may quote the data, so only their gist is passed on. */
    private ImportException unreadable(Exception cause) {
        String words = String.valueOf(cause.getMessage());
        if (words.contains("Out of Memory")) {
            return new ImportException("its row groups are too large to read; write it with smaller ones");
        } else if (words.contains("is encrypted")) {
            return new ImportException("it is encrypted; write it without encryption");
        }
        return new ImportException(unsupported().orElse("it is damaged, or not a Parquet file"));
    }

    /** What a sound file may have that DuckDB cannot read. */
    private Optional<String> unsupported() {
        String query = """
                SELECT path_in_schema, CASE WHEN compression IN ('LZO', 'LZ4') THEN 'compression ' || compression
                    WHEN encodings LIKE '%BYTE_STREAM_SPLIT%' AND type = 'FIXED_LEN_BYTE_ARRAY' THEN 'encoding BYTE_STREAM_SPLIT'
                    END AS cause FROM parquet_metadata(@) WHERE cause IS NOT NULL LIMIT 1""".replace("@", literal);
        try (Connection connection = DuckDb.connect();
                Statement statement = connection.createStatement();
                ResultSet found = statement.executeQuery(query)) {
            return found.next()
                    ? Optional.of("column '%s' has the %s, which cannot be read; write it with the writer's default"
                            .formatted(found.getString(1), found.getString(2)))
                    : Optional.empty();
        } catch (SQLException _) {
            return Optional.empty();
        }
    }
}
