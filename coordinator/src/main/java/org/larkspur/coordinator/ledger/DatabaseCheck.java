package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Proves that a database holds all the rows that were written to it, and that each can be found by its keys. */
final class DatabaseCheck {
    /** The pieces in a larger database are checked by the {@link Scrubber}, while it serves, and whenever they are read. */
    private static final long MOST_BYTES_CHECKED_AT_ONCE = 64 << 20;

    /** Where SQLite's header says which release may write the file. One that it does not know makes the file read-only. */
    private static final int WRITE_VERSION_AT = 18;

    private static final int LATEST_WRITE_VERSION = 2;

    private static final List<String> TABLES_WITHOUT_PIECES = List.of("head", "shares", "site_values", "jobs");

    private static final Set<String> DEFINITIONS = Stream.of(LedgerDatabase.SCHEMA.split(";"))
            .map(String::strip)
            .filter(statement -> statement.startsWith("CREATE"))
            .collect(Collectors.toSet());

    private DatabaseCheck() {}

    /** Reads every page. It may be done while a coordinator writes to the file. */
    static void whole(Path file, BooleanSupplier wanted) throws IOException {
        try (Database database = Database.toRead(file)) {
            database.continueWhile(wanted);
            requireSchema(database);
            requireOk(database, "PRAGMA integrity_check(1)");
            if (!areAllJobsSound(database)) {
                throw damagedJob(file);
            }
        }
    }

    /**
     * Reads at least all that an answer of "there is no such job" rests on. The file must not be open in this process.
     *
     * @return false if a job's row is damaged, which any read of that job would notice
     */
    static boolean beforeServing(Path file) throws IOException {
        requireLayout(file);
        try (Database database = Database.toRead(file)) {
            if (Files.size(file) <= MOST_BYTES_CHECKED_AT_ONCE) {
                requireOk(database, "PRAGMA integrity_check(1)");
            } else {
                for (String table : TABLES_WITHOUT_PIECES) {
                    requireOk(database, "PRAGMA integrity_check(" + table + ")");
                }
            }
            return areAllJobsSound(database);
        }
    }

    static DamagedLedger damagedJob(Path file) {
        return new DamagedLedger("a job's row in " + file + " does not match its hash");
    }

    /** Checks the header and the schema. The file must not be open in this process, which would lose its locks on it. */
    static void requireLayout(Path file) throws IOException {
        try (Database database = Database.toRead(file)) {
            requireSchema(database);
        }
        try (RandomAccessFile in = new RandomAccessFile(file.toFile(), "r")) {
            in.seek(WRITE_VERSION_AT);
            if (in.read() > LATEST_WRITE_VERSION) {
                throw new DamagedLedger(file + " has a damaged header");
            }
        }
    }

    /** Checks all that is not a job, and that the jobs' hashes add up to what was written. */
    static void requireTotals(Database database, long ofJobs) throws IOException {
        Head head = Head.readFrom(database);
        hashesIn(database, "head", Head.class, _ -> "");
        long ofShares = hashesIn(
                        database,
                        "shares",
                        Shares.Share.class,
                        share -> share.analyst().name())
                .stream()
                .mapToLong(Long::longValue)
                .sum();
        if (ofJobs + ofShares != head.hash()
                || !head.hasValues(hashesIn(database, "site_values", Command.Put.class, Command.Put::key))) {
            throw new DamagedLedger(database.file() + " does not hold the rows that were written to it");
        }
    }

    /** SQLite checks an index against its definition, and so misses damage to the definition itself. */
    private static void requireSchema(Database database) throws IOException {
        if (!DEFINITIONS.equals(Set.copyOf(database.list("SELECT sql FROM sqlite_schema", row -> row.getString(1))))) {
            throw new DamagedLedger(database.file() + " has a damaged schema");
        }
    }

    private static void requireOk(Database database, String check) throws IOException {
        String verdict = database.list(check, row -> row.getString(1)).getFirst();
        if (!verdict.equals("ok")) {
            throw new DamagedLedger(database.file() + ": " + verdict);
        }
    }

    private static boolean areAllJobsSound(Database database) throws IOException {
        database.run("BEGIN");
        LongAdder sum = new LongAdder();
        try {
            database.list("SELECT json, hash FROM jobs", row -> {
                sum.add(Hashed.read(row).hash);
                return null;
            });
        } catch (DamagedLedger _) {
            return false;
        }
        requireTotals(database, sum.sum());
        return true;
    }

    /** No hash covers a row's key. Under a damaged one, the next write would add a second row in place of replacing it. */
    private static <T> List<Long> hashesIn(Database database, String table, Class<T> type, Function<T, String> keyOf)
            throws IOException {
        return database.list("SELECT json, hash, key FROM " + table, row -> {
            Hashed hashed = Hashed.read(row);
            if (!keyOf.apply(hashed.as(type)).equals(row.getObject(3))) {
                throw new DamagedLedger("%s has a damaged key in the table %s".formatted(database.file(), table));
            }
            return hashed.hash;
        });
    }
}
