package org.larkspur.cli.generate;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.larkspur.cli.generate.LoanBook.Share;

/** A loan book laid out as the sites import it: {@code <site>/<dataset>.parquet}, or {@code .csv}. */
public record DataFolder(LoanBook book, FileFormat format) {
    /** Each file being written may hold this much before it spills. */
    private static final String MEMORY_PER_FILE = "2GB";

    public void write(Path folder) throws IOException {
        List<Callable<Path>> files = book.shares().stream()
                .sorted(Comparator.comparingLong(
                        share -> -share.rows() * share.dataset().width()))
                .<Callable<Path>>map(share -> () -> write(share, folder))
                .toList();
        try (ExecutorService writers =
                Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
            for (Future<Path> file : writers.invokeAll(files)) {
                file.get();
            }
        } catch (ExecutionException e) {
            throw new IOException(
                    "cannot write to " + folder + ": " + e.getCause().getMessage(), e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted while writing to " + folder, e);
        }
    }

    private Path write(Share share, Path folder) throws IOException, SQLException {
        Path file = Files.createDirectories(folder.resolve(share.site()))
                .resolve(share.dataset().name() + "." + format.extension);
        String columns = share.dataset().columns().stream()
                .map(column -> '"' + column.name() + "\" DOUBLE")
                .collect(Collectors.joining(", "));
        try (DuckDBConnection duck = DriverManager.getConnection("jdbc:duckdb:").unwrap(DuckDBConnection.class);
                Statement sql = duck.createStatement()) {
            sql.execute("SET threads = 4");
            sql.execute("SET memory_limit = '" + MEMORY_PER_FILE + "'");
            sql.execute("SET temp_directory = " + literal(file + ".spill"));
            sql.execute("CREATE TABLE share (key BIGINT, " + columns + ")");
            append(share, duck);
            sql.execute("COPY share TO " + literal(file.toString()) + " (" + format.copyOptions + ")");
        }
        return file;
    }

    private void append(Share share, DuckDBConnection duck) throws SQLException {
        double[] row = new double[share.dataset().width()];
        try (DuckDBAppender table = duck.createAppender(DuckDBConnection.DEFAULT_SCHEMA, "share")) {
            for (long line = 0; line < share.rows(); line++) {
                Borrower borrower = book.borrower(share.order().applyAsLong(line));
                share.dataset().fill(borrower, row);
                table.beginRow().append(borrower.key());
                for (double value : row) {
                    table.append(value);
                }
                table.endRow();
            }
        }
    }

    private static String literal(String text) {
        return "'" + text.replace("'", "''") + "'";
    }
}
