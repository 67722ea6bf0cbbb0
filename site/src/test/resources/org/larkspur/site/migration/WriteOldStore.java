import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.time.Duration;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.site.store.Secret;
import org.larkspur.site.store.SiteStore;
import org.larkspur.site.store.StoreSettings;

/**
 * Wrote the zip files beside it, with the jars of da25af2 (format 1), 0783a52b (2), 46d2fcaa (3), df4cd4cb (4) and 5d4a73b1 (5; from 4 on, the
 * second publication needs {@code DroppedRows.ALLOW}):
 *
 * <pre>java -cp 'JARS/*' WriteOldStore.java FORMAT /tmp/larkspur-old-store</pre>
 *
 * The store has two versions, whose names are in versions.txt. The cells are those that the releases read differently.
 */
class WriteOldStore {
    public static void main(String[] arguments) throws Exception {
        int format = Integer.parseInt(arguments[0]);
        Path root = Path.of(arguments[1]);
        Path first = Files.createDirectories(root.resolve("source"));
        Path second = Files.createDirectories(root.resolve("next"));
        sql(first, "loans.csv", "SELECT 9000000000000001299 - range AS key, range % 7 / 4 AS a, nullif(range % 5, 0) AS b FROM range(1100)");
        sql(first, "rates.parquet", "SELECT range AS key, (range / 10)::FLOAT AS single, range % 2 = 0 AS flag, (range / 4)::DECIMAL(9, 2) AS cents FROM range(60)");
        sql(second, "loans.csv", "SELECT 9000000000000000200 + range AS key, range % 3 AS b, 2.5 AS a FROM range(200)");
        if (format > 1) {
            sql(first, "homes.csv", """
                    SELECT ['own', 'rent', 'boat', 'NA', '7.0', 'Cafe\u0301'][range % 6 + 1] AS home, 'secret' AS name,
                    ['2020-01-31', '2020/02/29 12:30:00', '1969-12-31T23:59:59.5+02:00', ''][range % 4 + 1] AS issued,
                    ['true', 'FALSE', 'n/a'][range % 3 + 1] AS paid, ['1e3', '-inf', '?', ' 2.5'][range % 4 + 1] AS amount FROM range(60)""");
            Files.writeString(first.resolve("homes.schema.json"), """
                    {"columns": [{"name": "home", "kind": "text", "levels": ["own", "rent", "7", "Cafe\u0301", "(other)"]},
                    {"name": "issued", "kind": "date"}, {"name": "paid", "kind": "boolean"}, {"name": "amount", "kind": "number"}], "skip": ["name"]}""");
            Files.writeString(first.resolve("homes.rare.json"), "{\"home\": [\"boat\", \"*\"]}");
            sql(second, "cards.parquet", """
                    SELECT range AS key, encode(['Zürich', 'Köln', 'Bern'][range % 3 + 1]) AS city, [2002, 7, 9][range % 3 + 1]::DOUBLE AS zip,
                    ['infinity', '2021-03-04', NULL][range % 3 + 1]::DATE AS ends, '1969-12-31 23:59:59.999999999'::TIMESTAMP_NS AS seen FROM range(60)""");
            Files.writeString(second.resolve("cards.schema.json"), """
                    {"columns": [{"name": "city", "kind": "text", "levels": ["Zürich", "K\\\\xC3\\\\xB6ln", "Bern", "(other)"]},
                    {"name": "zip", "kind": "text", "levels": ["02002", "7", "(other)"]}, {"name": "ends", "kind": "date"}, {"name": "seen", "kind": "date"}]}""");
            Files.writeString(second.resolve("cards.rare.json"), "{\"city\": [\"*\"], \"zip\": [\"*\"]}");
        }
        Secret shared = new Secret(Files.writeString(root.resolve("shared.key"), "known to all the sites"));
        Secret own = new Secret(Files.writeString(root.resolve("own.key"), "known only to this site"));
        StoreSettings settings = new StoreSettings(
                new SiteId("lender-01"), root.resolve("state"), root.resolve("marks"), shared, own, () -> 50, Duration.ofHours(1));
        try (SiteStore store = SiteStore.open(settings, first)) {
            Files.writeString(root.resolve("versions.txt"), store.current().version() + "\n" + store.publish(second) + "\n");
        }
    }

    static void sql(Path folder, String file, String query) throws Exception {
        try (var connection = DriverManager.getConnection("jdbc:duckdb:")) {
            connection.createStatement().execute("COPY (" + query + ") TO '" + folder.resolve(file) + "'");
        }
    }
}
