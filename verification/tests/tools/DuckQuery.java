import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;

/** Runs the SQL on its standard input in DuckDB, whose driver is among Larkspur's jars. */
class DuckQuery {
    public static void main(String[] arguments) throws Exception {
        try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duck.createStatement()) {
            statement.execute(new String(System.in.readAllBytes(), StandardCharsets.UTF_8));
        }
    }
}
