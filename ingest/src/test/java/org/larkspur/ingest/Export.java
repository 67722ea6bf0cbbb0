package org.larkspur.ingest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.id.DatasetName;

/** What a folder's dataset {@code loans} is once it is imported. */
record Export(List<Column> columns, Map<Long, List<Double>> rows) {
    /** With a schema that is drafted, saved and read back, as its owner would do it. */
    static Export drafted(Path folder) throws IOException {
        Path source = sourceIn(folder);
        Format given = SchemaFile.in(folder, "loans", SchemaFile.NONE).format();
        SchemaDraft.of(List.of(source), List.of(), _ -> given, 50).get(source).saveIn(folder, "loans");
        return in(folder);
    }

    static Export in(Path folder) throws IOException {
        return of(sourceIn(folder), SchemaFile.in(folder, "loans", SchemaFile.NONE));
    }

    static Export of(Path source, SchemaFile schema) throws IOException {
        RowSource opened = SourceFiles.open(source, SchemaFile.read(archived(source, schema), SchemaFile.NONE));
        int width = opened.columns().size();
        Map<Long, List<Double>> rows = new LinkedHashMap<>();
        opened.sendTo((key, cells, from) ->
                rows.put(key, Arrays.stream(cells, from, from + width).boxed().toList()));
        return new Export(opened.schema().columns(), rows);
    }

    private static Path archived(Path source, SchemaFile schema) throws IOException {
        return Files.write(source.resolveSibling(".archived"), schema.json());
    }

    static Path sourceIn(Path folder) throws IOException {
        return SourceFiles.in(folder).get(new DatasetName("loans"));
    }

    List<Double> column(int at) {
        return rows.values().stream().map(row -> row.get(at)).toList();
    }

    static String lines(String header, int rows, IntFunction<String> row) {
        return IntStream.range(0, rows).mapToObj(row).collect(Collectors.joining("\n", header + "\n", "\n"));
    }

    static Path write(Path file, String text) throws IOException {
        Files.createDirectories(file.getParent());
        return Files.writeString(file, text);
    }

    static Path parquet(Path file, String query, String options) throws IOException, SQLException {
        Files.createDirectories(file.getParent());
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute("COPY (" + query + ") TO '" + file + "' (FORMAT parquet" + options + ")");
        }
        return file;
    }
}
