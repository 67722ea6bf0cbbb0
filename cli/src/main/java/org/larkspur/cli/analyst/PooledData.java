package org.larkspur.cli.analyst;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.cli.CommandFailure;
import org.larkspur.cli.DataFile;

/** Each dataset whole: every site's rows, in the order of their keys. */
final class PooledData {
    private static final String KEY = "key";
    private static final int MAX_CELLS = Integer.MAX_VALUE - 8;

    private final SortedMap<String, List<DataFile>> datasets = new TreeMap<>();
    private final Map<DatasetName, Matrix> loaded = new HashMap<>();

    PooledData(Path data) throws IOException {
        for (DataFile file : DataFile.inDataFolder(data)) {
            datasets.computeIfAbsent(file.dataset(), _ -> new ArrayList<>()).add(file);
        }
    }

    Matrix read(DatasetName name) {
        return loaded.computeIfAbsent(name, this::load);
    }

    private Matrix load(DatasetName name) {
        List<DataFile> files = datasets.get(name.toString());
        if (files == null) {
            throw new LarkspurException(
                    ErrorCode.SCRIPT_ERROR,
                    "there is no dataset named " + name,
                    "The datasets are " + datasets.keySet() + ".");
        }
        try (Connection duck = DriverManager.getConnection("jdbc:duckdb:;jdbc_stream_results=true");
                Statement sql = duck.createStatement()) {
            List<String> columns = columns(sql, files.getFirst());
            sql.execute("CREATE TABLE pooled (key BIGINT NOT NULL" + each(columns, ", %s DOUBLE") + ")");
            for (DataFile file : files) {
                if (!columns(sql, file).equals(columns)) {
                    throw new CommandFailure(file.path() + " does not have the columns of "
                            + files.getFirst().path());
                }
                append(sql, file, columns);
            }
            return matrix(sql, name, columns);
        } catch (SQLException e) {
            throw new CommandFailure("cannot read " + name + ": " + gist(e));
        }
    }

    private static List<String> columns(Statement sql, DataFile file) {
        List<String> columns = new ArrayList<>();
        try (ResultSet described = sql.executeQuery("DESCRIBE SELECT * FROM " + source(file))) {
            while (described.next()) {
                columns.add(described.getString(1));
            }
        } catch (SQLException e) {
            throw new CommandFailure(file.path() + ": " + gist(e));
        }
        if (!columns.remove(KEY)) {
            throw new CommandFailure(file.path() + " has no column named " + KEY);
        }
        return columns;
    }

    private static void append(Statement sql, DataFile file, List<String> columns) {
        try {
            sql.execute("INSERT INTO pooled SELECT key" + each(columns, ", %s") + " FROM " + source(file));
        } catch (SQLException e) {
            throw new CommandFailure(file.path() + ": " + gist(e));
        }
    }

    private static Matrix matrix(Statement sql, DatasetName name, List<String> columns) throws SQLException {
        long rows;
        try (ResultSet counts = sql.executeQuery("SELECT count(*), count(DISTINCT key) FROM pooled")) {
            counts.next();
            rows = counts.getLong(1);
            if (counts.getLong(2) != rows) {
                throw new CommandFailure("a key occurs twice in " + name);
            }
        }
        int width = columns.size();
        if (rows * width > Math.min(MAX_CELLS, Runtime.getRuntime().maxMemory() / Double.BYTES / 2)) {
            throw new LarkspurException(
                    ErrorCode.LIMIT_EXCEEDED, name + " is too large to pool in memory", "Develop on a sample.");
        }
        double[] values = new double[(int) rows * width];
        try (ResultSet row =
                sql.executeQuery("SELECT key" + each(columns, ", coalesce(%s, 'NaN')") + " FROM pooled ORDER BY key")) {
            for (int cell = 0; row.next(); ) {
                for (int column = 0; column < width; column++) {
                    values[cell++] = row.getDouble(column + 2);
                }
            }
        }
        return new Matrix((int) rows, width, values);
    }

    /** CSV is read as text and converted afterwards, lest a guess from its first lines round a later value. */
    private static String source(DataFile file) {
        String path = "'" + file.path().toAbsolutePath().toString().replace("'", "''") + "'";
        return file.isParquet()
                ? "read_parquet(" + path + ", hive_partitioning = false)"
                : "read_csv(" + path + ", header = true, delim = ',', all_varchar = true, hive_partitioning = false)";
    }

    private static String each(List<String> columns, String template) {
        return columns.stream()
                .map(column -> template.formatted('"' + column.replace("\"", "\"\"") + '"'))
                .collect(Collectors.joining());
    }

    /** DuckDB's first line, and the one that names the column if that is another. The rest is advice about DuckDB. */
    private static String gist(SQLException failure) {
        List<String> lines = failure.getMessage().lines().toList();
        Stream<String> column = lines.stream()
                .skip(1)
                .filter(line -> line.contains("converting column"))
                .limit(1);
        return Stream.concat(lines.stream().limit(1), column).collect(Collectors.joining(". "));
    }
}
