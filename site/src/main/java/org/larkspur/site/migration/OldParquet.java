package org.larkspur.site.migration;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.function.ToDoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.ingest.ImportException;

/** A Parquet file, with the SQL by which DuckDB gave each cell. */
final class OldParquet implements OldSource {
    private static final Pattern ESCAPE = Pattern.compile("\\\\x(\\p{XDigit}{2})");

    /** @param digits 0 unless it is a decimal */
    private record Stored(String reference, String type, int digits) {
        Column.Kind kind() {
            if (type.matches(
                    "U?(TINYINT|SMALLINT|INTEGER|BIGINT|HUGEINT)|DOUBLE|FLOAT|DECIMAL\\(\\d+,\\d+\\)|\"?NULL\"?")) {
                return Column.Kind.NUMBER;
            } else if (type.matches("DATE|TIMESTAMP[A-Z_ ]*")) {
                return Column.Kind.DATE;
            }
            return type.equals("BOOLEAN") ? Column.Kind.BOOLEAN : Column.Kind.TEXT;
        }
    }

    private final String literal;
    private final OldSchema agreed;
    private final OldRules rules;
    private final Map<String, Stored> stored = new LinkedHashMap<>();
    private final Schema schema;

    OldParquet(Path file, OldSchema agreed, OldRules rules) throws ImportException {
        this.literal = "'"
                + file.toAbsolutePath().toString().replaceAll("[*?\\[]", "[$0]").replace("'", "''") + "'";
        this.agreed = agreed;
        this.rules = rules;
        describe();
        this.schema = agreed.fit(header());
    }

    @Override
    public List<String> header() {
        return List.copyOf(stored.keySet());
    }

    @Override
    public Schema schema() {
        return schema;
    }

    @Override
    public void sendTo(Sink sink) throws IOException {
        List<Column> columns = schema.columns();
        List<Boolean> asText = columns.stream().map(this::isReadAsText).toList();
        List<ToDoubleFunction<String>> decoders = columns.stream()
                .map(column -> OldCells.of(
                        column, agreed.rareOf(column), stored.get(column.name()).kind() == Column.Kind.NUMBER, rules))
                .toList();
        boolean keyed = hasKeys();
        String cells = columns.stream().map(this::select).collect(Collectors.joining(", "));
        String key = keyed ? stored.get(KEY).reference() : "0";
        double[] row = new double[columns.size()];
        try (Connection connection = connect();
                Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("SELECT try_cast(" + key + " AS BIGINT), " + cells + from())) {
            for (long number = FIRST_ROW_NUMBER; rows.next(); number++) {
                for (int i = 0; i < row.length; i++) {
                    row[i] = asText.get(i)
                            ? decoders.get(i).applyAsDouble(rows.getString(i + 2))
                            : rows.getDouble(i + 2);
                }
                sink.accept(keyed ? rows.getLong(1) : number, row, 0);
            }
        } catch (SQLException | IllegalStateException _) {
            throw new ImportException("it is damaged").in(literal);
        }
    }

    private boolean isReadAsText(Column column) {
        return column.kind() == Column.Kind.TEXT
                || column.kind() != stored.get(column.name()).kind();
    }

    private String select(Column column) {
        Stored field = stored.get(column.name());
        boolean third = rules == OldRules.FORMAT_3;
        String number = "@::DOUBLE";
        if (isReadAsText(column)) {
            String text = field.reference() + "::VARCHAR";
            return "coalesce(" + (third && field.type().equals("BLOB") ? bytes(field.reference(), column) : text)
                    + ", '')";
        } else if (column.kind() == Column.Kind.DATE) {
            number = third ? days(field.type()) : "epoch_us(@)::DOUBLE / 86400e6";
        } else if (third && field.digits() > 38) {
            number =
                    "CASE WHEN abs(@) < 1e15 AND abs(printf('%.15g', @)::DOUBLE - @) <= 5e-16 * abs(@) THEN printf('%.15g', @)::DOUBLE ELSE @ END";
        }
        return "coalesce(" + number.replace("@", field.reference()) + ", 'NaN'::DOUBLE)";
    }

    private static String days(String type) {
        return "CASE WHEN isinf(%s) THEN @::VARCHAR::DOUBLE ELSE (%s)::DOUBLE / 86400e6 END"
                .formatted(
                        type.equals("TIMESTAMPTZ_NS") ? "@::TIMESTAMP_NS" : "@",
                        type.endsWith("_NS")
                                ? "(epoch_ns(@) - (epoch_ns(@) % 1000 + 1000) % 1000) // 1000"
                                : "epoch_us(@)");
    }

    /** Bytes were read as UTF-8, unless the schema listed only their escaped spelling, such as \xC3\xBC. */
    private String bytes(String reference, Column column) {
        List<String> levels = column.levels().stream().map(String::strip).toList();
        String escaped = Stream.concat(column.levels().stream(), agreed.rareOf(column).stream())
                .filter(value -> value.matches("(?=.*\\\\x)[ -&(-~]+") && !levels.contains(unescaped(value.strip())))
                .map(value -> ", '" + value.strip() + "'")
                .collect(Collectors.joining());
        return "CASE WHEN trim(%1$s::VARCHAR) IN (NULL%2$s) THEN %1$s::VARCHAR ELSE coalesce(try(decode(%1$s)), %1$s::VARCHAR) END"
                .formatted(reference, escaped);
    }

    private static String unescaped(String spelling) {
        String bytes = ESCAPE.matcher(spelling)
                .replaceAll(escape ->
                        Matcher.quoteReplacement(Character.toString(HexFormat.fromHexDigits(escape.group(1)))));
        return new String(bytes.getBytes(StandardCharsets.ISO_8859_1), StandardCharsets.UTF_8);
    }

    /** Format 3 took the file's own names, and format 2 those that DuckDB makes of them. */
    private void describe() throws ImportException {
        List<Map.Entry<String, Integer>> declared = new ArrayList<>();
        try (Connection connection = connect();
                Statement statement = connection.createStatement()) {
            try (ResultSet tree = statement.executeQuery(
                    "SELECT name, precision, num_children FROM parquet_schema(" + literal + ") OFFSET 1")) {
                for (long nested = 0; tree.next(); nested = Math.max(0, nested - 1) + tree.getLong(3)) {
                    if (nested == 0) {
                        declared.add(Map.entry(tree.getString(1), tree.getInt(2)));
                    }
                }
            }
            try (ResultSet fields = statement.executeQuery("DESCRIBE SELECT *" + from())) {
                for (int at = 0; fields.next(); at++) {
                    stored.put(
                            rules == OldRules.FORMAT_3 ? declared.get(at).getKey() : fields.getString("column_name"),
                            new Stored(
                                    "#" + (at + 1),
                                    fields.getString("column_type"),
                                    declared.get(at).getValue()));
                }
            }
        } catch (SQLException _) {
            throw new ImportException("it is damaged");
        }
        stored.keySet().removeIf(name -> name.matches("__index_level_\\d+__"));
    }

    private String from() {
        return " FROM read_parquet(" + literal + ", hive_partitioning = false)";
    }

    private static Connection connect() throws SQLException {
        Properties settings = new Properties();
        settings.putAll(Map.of(
                "autoinstall_known_extensions", "false",
                "autoload_known_extensions", "false",
                "enable_external_file_cache", "false",
                "temp_directory", "",
                "read_ahead_depth", "0",
                "memory_limit", "8GB",
                "threads", "1",
                "jdbc_stream_results", "true"));
        return DriverManager.getConnection("jdbc:duckdb:", settings);
    }
}
