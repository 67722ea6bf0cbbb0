package org.larkspur.cli.generate;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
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
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBTableFunctionBuilder;
import org.larkspur.cli.generate.LoanBook.Share;

/** A loan book laid out as the sites import it: {@code <site>/<dataset>.parquet}, or {@code .csv}. */
public record DataFolder(LoanBook book, FileFormat format) {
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
        try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
                DuckDBTableFunctionBuilder rows = DuckDBFunctions.tableFunction();
                Statement sql = duck.createStatement()) {
            rows.withName("share").withFunction(new ShareRows(book, share)).register(duck);
            sql.execute("SET threads = 1");
            sql.execute("COPY (FROM share()) TO " + literal(file.toString()) + " (" + format.copyOptions + ")");
        }
        return file;
    }

    private static String literal(String text) {
        return "'" + text.replace("'", "''") + "'";
    }
}
