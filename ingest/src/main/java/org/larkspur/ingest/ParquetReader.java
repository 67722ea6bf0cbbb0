package org.larkspur.ingest;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.DoubleUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.ingest.ParquetColumns.Cells;
import org.larkspur.ingest.ParquetColumns.Selected;

/** A Parquet file, streamed through DuckDB, which knows every codec and encoding. */
final class ParquetReader extends FormatReader {
    private static final Pattern INTEGER =
            Pattern.compile("U?(TINYINT|SMALLINT|INTEGER|BIGINT|HUGEINT)|DECIMAL\\(\\d+,0\\)");
    private static final Pattern OTHER_NUMBER = Pattern.compile("DOUBLE|FLOAT(16)?|DECIMAL\\(\\d+,\\d+\\)|\"?NULL\"?");
    /** What pandas adds, unasked, to a frame that was shuffled or filtered. */
    private static final Pattern PANDAS_INDEX = Pattern.compile("__index_level_\\d+__");
    /** As DuckDB spells bytes: in printable ASCII, and never with a quote. */
    private static final Pattern ESCAPED = Pattern.compile("(?=.*\\\\x)[ -&(-~]+");

    private static final Pattern ESCAPE = Pattern.compile("\\\\x(\\p{XDigit}{2})");

    private static final int BYTES_WORTH_A_THREAD = 1 << 18;
    private static final int MOST_EXACT_DIGITS = 38;

    /** @param reference by position, since DuckDB renames a column whose name another has in any case */
    private record Stored(String reference, String type, boolean wideDecimal) {
        Floats.Width width() {
            return switch (type) {
                case "FLOAT" -> Floats.Width.SINGLE;
                case "FLOAT16" -> Floats.Width.HALF;
                default -> Floats.Width.DOUBLE;
            };
        }
    }

    /**
     * @param digits 0 unless it is a decimal
     * @param isLocal whether it is a time that belongs to no zone
     */
    private record Declared(String name, int digits, String physicalType, boolean isLocal) {
        /** For a column of dates or times. */
        DoubleUnaryOperator conversionFrom(OldCalendar calendar) {
            return switch (physicalType) {
                case "INT32" -> calendar.conversionOf(OldCalendar.Stored.DATE);
                case "INT96" -> calendar.conversionOf(OldCalendar.Stored.INT96);
                default -> isLocal ? DoubleUnaryOperator.identity() : calendar.conversionOf(OldCalendar.Stored.INSTANT);
            };
        }

        /** DuckDB gives a float of 16 bits as one of 32. */
        String typeReadAs(String type) {
            return type.equals("FLOAT") && physicalType.equals("FIXED_LEN_BYTE_ARRAY") ? "FLOAT16" : type;
        }
    }

    private final Path file;
    private final Format format;
    private final String literal;
    private final String table;
    private final List<String> header = new ArrayList<>();
    private final Map<String, Stored> stored = new HashMap<>();
    private final Set<String> durations = new HashSet<>();

    /** For each column of dates, from its stored days to those of today's calendar. */
    private final Map<String, DoubleUnaryOperator> conversions = new HashMap<>();

    /** By column, what it has that cannot be read, and what to do. */
    private final Map<String, String> obstacles = new HashMap<>();

    ParquetReader(Path file, Format format, ColumnNames names) throws IOException {
        this.file = file;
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
    Set<String> durations() {
        return durations;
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

    private Selected select(Field field) {
        Stored column = stored.get(field.name());
        if (needsDecoding(field)) {
            Field decoded =
                    storedKind(field.name()) == Column.Kind.NUMBER ? field.ofPrintedNumbers(column.width()) : field;
            return new Selected(decoded, "coalesce(" + text(column, field) + ", '')", Cells.TEXT, null);
        }
        String number = field.kind() == Column.Kind.DATE ? days(column) : number(column);
        return new Selected(
                field,
                "coalesce(" + number + ", 'NaN'::DOUBLE)",
                switch (column.width()) {
                    case SINGLE -> Cells.WIDENED_FLOATS;
                    case HALF -> Cells.WIDENED_HALVES;
                    case DOUBLE -> conversions.containsKey(field.name()) ? Cells.DAYS : Cells.DOUBLES;
                },
                conversions.get(field.name()));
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
        for (Field field : fields) {
            if (obstacles.containsKey(field.name())) {
                throw new ImportException("column '%s' has %s, or put it under 'skip'"
                        .formatted(field.name(), obstacles.get(field.name())));
            }
        }
        boolean keyed = hasKeys();
        long[] rows = {0};
        try {
            ParquetRows.send(
                    table,
                    fields.stream().map(this::select).toList(),
                    keyed ? key(stored.get(RowSource.KEY)) : "0::BIGINT",
                    Field.allObserve(fields)
                            ? 0
                            : (int) Math.min(Background.CORES, Files.size(file) / BYTES_WORTH_A_THREAD),
                    (key, cells, from) -> {
                        sink.accept(keyed ? key : RowSource.FIRST_ROW_NUMBER + rows[0], cells, from);
                        rows[0]++;
                    });
        } catch (SQLException | ParquetColumns.Unreadable e) {
            throw unreadable(e);
        }
        // DuckDB's stream of chunks ends without a word when it meets an error.
        if (rows[0] != countRows()) {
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

    private void describe(ColumnNames names) throws IOException {
        try (Connection connection = DuckDb.connect();
                Statement statement = connection.createStatement()) {
            List<Declared> fields = outermostFields(statement, literal);
            PageChecksums.verify(file, statement);
            FrameMetadata frame = new FrameMetadata(statement, literal);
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
                                        fields.get(at).typeReadAs(description.getString("column_type")),
                                        fields.get(at).digits > MOST_EXACT_DIGITS));
                        if (storedKind(name) == Column.Kind.DATE) {
                            conversions.put(name, fields.get(at).conversionFrom(frame.calendar()));
                        } else if (stored.get(name).type.equals("BIGINT")) {
                            frame.meaningOf(fields.get(at).name).ifPresent(meaning -> interpret(name, meaning));
                        }
                        frame.obstacleIn(fields.get(at).name, stored.get(name).type)
                                .ifPresent(obstacle -> obstacles.put(name, obstacle));
                    }
                }
            }
        } catch (SQLException e) {
            throw unreadable(e);
        }
    }

    private void interpret(String name, FrameMetadata.Meaning meaning) {
        if (meaning.expression() == null) {
            obstacles.put(name, "periods other than calendar days, months, quarters or years. Write it as dates");
        } else {
            if (meaning.isDuration()) {
                durations.add(name);
            }
            stored.put(
                    name,
                    new Stored(meaning.expression().replace("@", stored.get(name).reference), meaning.type(), false));
        }
    }

    /** The file lists a tree of fields, depth first, whose root is the row. */
    private static List<Declared> outermostFields(Statement statement, String literal) throws SQLException {
        List<Declared> fields = new ArrayList<>();
        try (ResultSet tree = statement.executeQuery(
                "SELECT name, precision, type, logical_type LIKE '%isAdjustedToUTC=0%' is_local, num_children FROM parquet_schema("
                        + literal + ")")) {
            tree.next();
            for (long nested = 0; tree.next(); nested += tree.getLong("num_children")) {
                if (nested == 0) {
                    fields.add(new Declared(
                            tree.getString("name"),
                            tree.getInt("precision"),
                            tree.getString("type"),
                            tree.getBoolean("is_local")));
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
