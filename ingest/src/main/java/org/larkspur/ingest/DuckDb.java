package org.larkspur.ingest;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Properties;

/** DuckDB in this process, with one thread, and without the network or a disk of its own. */
final class DuckDb {
    private DuckDb() {}

    static Connection connect() throws SQLException {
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

    /** In quotes, and never a pattern. */
    static String literal(Path file) {
        return "'"
                + file.toAbsolutePath().toString().replaceAll("[*?\\[]", "[$0]").replace("'", "''") + "'";
    }
}
