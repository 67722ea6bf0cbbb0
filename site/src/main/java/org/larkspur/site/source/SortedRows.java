package org.larkspur.site.source;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.larkspur.algebra.catalog.Schema;

/** Another source's rows in ascending key order. DuckDB sorts them, and spills what does not fit to a scratch folder. */
public record SortedRows(RowSource source, Path scratch, int memoryBytes) implements RowSource {
    @Override
    public List<String> columns() {
        return source.columns();
    }

    @Override
    public Schema schema() {
        return source.schema();
    }

    @Override
    public void sendTo(Sink sink) throws IOException, ImportException {
        double[] cells = new double[columns().size()];
        ByteBuffer row = ByteBuffer.allocate(cells.length * Double.BYTES).order(ByteOrder.nativeOrder());
        try (Connection connection = ParquetReader.connect();
                Statement statement = connection.createStatement()) {
            statement.execute("SET temp_directory = '" + scratch.toString().replace("'", "''") + "'");
            statement.execute("SET memory_limit = '" + memoryBytes + "B'");
            statement.execute("CREATE TABLE unsorted (key BIGINT, cells BLOB)");
            try (DuckDBAppender appender = ((DuckDBConnection) connection).createAppender("unsorted")) {
                source.sendTo((key, values, from) -> {
                    row.asDoubleBuffer().put(values, from, cells.length);
                    try {
                        appender.beginRow().append(key).append(row.array()).endRow();
                    } catch (SQLException e) {
                        throw new IOException("the rows could not be put aside to be sorted", e);
                    }
                });
            }
            try (ResultSet sorted = statement.executeQuery("SELECT key, cells FROM unsorted ORDER BY key, rowid")) {
                while (sorted.next()) {
                    row.clear().put(sorted.getBytes(2)).flip().asDoubleBuffer().get(cells);
                    sink.accept(sorted.getLong(1), cells, 0);
                }
            }
        } catch (SQLException e) {
            throw new IOException("the rows could not be sorted", e);
        }
    }
}
