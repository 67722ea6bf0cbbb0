package org.larkspur.coordinator.ledger;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.larkspur.protocol.disk.Durable;
import org.sqlite.ProgressHandler;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;
import org.sqlite.SQLiteJDBCLoader;
import org.sqlite.SQLiteOpenMode;

/** One connection to a SQLite file, for one thread at a time. Damage that SQLite notices is a {@link DamagedLedger}. */
final class Database implements Closeable {
    private static final String LIBRARY_FOLDER = "org.sqlite.tmpdir";
    private static final int STEPS_BETWEEN_CALLS = 100_000;
    private static final int PRIMARY_CODE = 0xff;

    private static boolean loaded;

    interface Reader<T> {
        T read(ResultSet row) throws SQLException, IOException;
    }

    private final Path file;
    private final Connection connection;
    private final Map<String, PreparedStatement> statements = new HashMap<>();

    private Database(Path file, SQLiteConfig settings) throws IOException {
        this.file = file;
        loadLibrary();
        settings.setGetGeneratedKeys(false);
        settings.setCacheSize(-(32 << 10));
        try {
            connection = settings.createConnection("jdbc:sqlite:" + file.toUri());
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    /** A commit is atomic, but is durable only after the next {@link #checkpoint}. */
    static Database toWrite(Path file) throws IOException {
        SQLiteConfig settings = new SQLiteConfig();
        settings.setSynchronous(SQLiteConfig.SynchronousMode.NORMAL);
        settings.resetOpenMode(SQLiteOpenMode.CREATE);
        return new Database(file, settings);
    }

    /** Holds up no writer, be it in this process or another. */
    static Database toRead(Path file) throws IOException {
        SQLiteConfig settings = new SQLiteConfig();
        settings.setReadOnly(true);
        return new Database(file, settings);
    }

    Path file() {
        return file;
    }

    void run(String sql, Object... arguments) throws IOException {
        list(sql, _ -> null, arguments);
    }

    /** Leaves out the rows for which the reader gives null. */
    <T> List<T> list(String sql, Reader<T> reader, Object... arguments) throws IOException {
        try {
            // Put back only after a success, since the driver closes a statement that fails.
            PreparedStatement cached = statements.remove(sql);
            PreparedStatement statement = cached != null ? cached : connection.prepareStatement(sql);
            for (int i = 0; i < arguments.length; i++) {
                statement.setObject(i + 1, arguments[i]);
            }
            List<T> found = new ArrayList<>();
            if (statement.execute()) {
                try (ResultSet rows = statement.getResultSet()) {
                    while (rows.next()) {
                        Optional.ofNullable(reader.read(rows)).ifPresent(found::add);
                    }
                }
            }
            statement.clearParameters();
            statements.put(sql, statement);
            return found;
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    long number(String sql) throws IOException {
        return list(sql, row -> row.getLong(1)).getFirst();
    }

    /** Runs any number of statements, each to its end. */
    void script(String sql) throws IOException {
        try (Statement statement = connection.createStatement()) {
            statement.executeUpdate(sql);
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    /** A long statement asks this now and then, and fails once it says no. */
    void continueWhile(BooleanSupplier wanted) throws IOException {
        try {
            ProgressHandler.setHandler(connection, STEPS_BETWEEN_CALLS, new ProgressHandler() {
                @Override
                protected int progress() {
                    return wanted.getAsBoolean() ? 0 : 1;
                }
            });
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    /** Makes every commit durable. It waits for no reader: while one needs the write-ahead log, that is synced instead. */
    void checkpoint() throws IOException {
        long patience = number("PRAGMA busy_timeout");
        script("PRAGMA busy_timeout = 0");
        boolean busy = number("PRAGMA wal_checkpoint(TRUNCATE)") != 0;
        script("PRAGMA busy_timeout = " + patience);
        if (busy) {
            Durable.sync(file.resolveSibling(file.getFileName() + "-wal"));
        }
    }

    @Override
    public void close() throws IOException {
        try {
            statements.clear();
            connection.close();
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    /** The statements never change, so one that names what the file lacks has met a damaged schema. */
    private IOException failure(SQLException e) {
        int code = e.getErrorCode() & PRIMARY_CODE;
        String message = file + ": " + e.getMessage();
        boolean damaged = code == SQLiteErrorCode.SQLITE_CORRUPT.code
                || code == SQLiteErrorCode.SQLITE_NOTADB.code
                || (e instanceof SQLiteException own && own.getResultCode() == SQLiteErrorCode.SQLITE_IOERR_SHORT_READ)
                || code == SQLiteErrorCode.SQLITE_CONSTRAINT.code
                || (code == SQLiteErrorCode.SQLITE_ERROR.code
                        && Stream.of("no such ", "no column named", "unsupported file format")
                                .anyMatch(message::contains));
        return damaged ? new DamagedLedger(message) : new IOException(message, e);
    }

    /** The driver unpacks its native library at each start, and a process that is killed would leave that copy behind. */
    private static synchronized void loadLibrary() throws IOException {
        if (loaded) {
            return;
        }
        String parent = System.getProperty(LIBRARY_FOLDER, System.getProperty("java.io.tmpdir"));
        Path folder = Files.createTempDirectory(Path.of(parent), "larkspur-sqlite");
        try {
            System.setProperty(LIBRARY_FOLDER, folder.toString());
            loaded = SQLiteJDBCLoader.initialize();
        } catch (Exception e) {
            throw new IOException(
                    "SQLite cannot be loaded from %s; name another folder with -D%s".formatted(parent, LIBRARY_FOLDER),
                    e);
        } finally {
            System.setProperty(LIBRARY_FOLDER, parent);
            FileUtils.deleteFully(folder);
        }
    }
}
