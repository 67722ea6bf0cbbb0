package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.apache.ratis.server.protocol.TermIndex;
import org.larkspur.protocol.disk.Durable;

/** What is done to the ledger's SQLite file as a whole. All of it may be done while a coordinator writes to the file. */
public final class LedgerDatabase {
    public static final String FILE = "ledger.db";

    /** Places in SQLite's header. A count of 0 makes it go by the file's length. */
    private static final int PAGE_SIZE_AT = 16;

    private static final int PAGE_COUNT_AT = 28;

    /**
     * An index that says "there is none" cannot be checked against a hash, so each of those has a twin. The tables come
     * before the indexes, as in a {@link #copy}, so that each begins on the same page in every ledger.
     */
    static final String SCHEMA = """
            PRAGMA auto_vacuum = INCREMENTAL;
            BEGIN;
            CREATE TABLE head (key TEXT PRIMARY KEY, json BLOB, hash INTEGER) WITHOUT ROWID;
            CREATE TABLE shares (key TEXT PRIMARY KEY, json BLOB, hash INTEGER) WITHOUT ROWID;
            CREATE TABLE site_values (key TEXT PRIMARY KEY, json BLOB, hash INTEGER);
            CREATE TABLE jobs (number INTEGER PRIMARY KEY, id TEXT, analyst TEXT, request_id TEXT,
                accepted_at INTEGER, ended_at INTEGER, ended_on_clock INTEGER, json BLOB, hash INTEGER);
            CREATE TABLE pieces (job INTEGER, document TEXT, position INTEGER, file TEXT, bytes BLOB,
                PRIMARY KEY (job, document, position));
            CREATE INDEX by_id ON jobs (id);
            CREATE INDEX by_id_twin ON jobs (id);
            CREATE INDEX by_request ON jobs (analyst, request_id) WHERE request_id IS NOT NULL;
            CREATE INDEX by_request_twin ON jobs (analyst, request_id) WHERE request_id IS NOT NULL;
            CREATE INDEX by_analyst ON jobs (analyst, accepted_at);
            CREATE INDEX by_end ON jobs (ended_on_clock, ended_at);
            CREATE INDEX by_file ON pieces (file) WHERE file IS NOT NULL;
            CREATE INDEX by_file_twin ON pieces (file) WHERE file IS NOT NULL;
            """;

    private LedgerDatabase() {}

    /** An empty one, which gets its name only once it is whole. */
    public static Path create(Path file) throws IOException {
        Path folder = Durable.createFolder(file.getParent());
        deleteSideFiles(file);
        Path draft = Files.createFile(folder.resolve(file.getFileName() + "-draft"));
        try (Database database = Database.toWrite(draft)) {
            database.script(SCHEMA);
            Head.EMPTY.writeTo(database);
            database.script("COMMIT; PRAGMA journal_mode = WAL");
        }
        Durable.move(draft, file);
        return file;
    }

    /** Such as the write-ahead log, which SQLite would apply to another file that took this name. */
    static void deleteSideFiles(Path file) throws IOException {
        for (Path leftover : LedgerFolder.list(file.getParent(), file.getFileName() + "-")) {
            Files.delete(leftover);
        }
    }

    public static boolean holdsJobs(Path file) throws IOException {
        try (Database database = Database.toRead(file)) {
            return database.number("SELECT EXISTS (SELECT 1 FROM jobs)") != 0;
        }
    }

    /** Of the last entry whose effect the file holds. */
    static TermIndex lastEntryIn(Path file) throws IOException {
        try (Database database = Database.toRead(file)) {
            return Head.readFrom(database).lastEntry();
        }
    }

    /** As it is after one entry. The copy is checked, but not synced. */
    public static void copy(Path file, Path to, BooleanSupplier wanted) throws IOException {
        try (Database database = Database.toRead(file)) {
            database.continueWhile(wanted);
            database.script("PRAGMA synchronous = OFF");
            database.run("VACUUM INTO ?", to.toAbsolutePath().toString());
        }
        DatabaseCheck.whole(to, wanted);
    }

    /**
     * Copies a damaged file that nobody writes to, and gives the copy a new ledger's first page. Nothing can be read
     * without that page, and it holds only the schema. The copy is fit only for reading.
     */
    private static void copyWithSoundSchema(Path damaged, Path to) throws IOException {
        ByteBuffer page = ByteBuffer.wrap(Files.readAllBytes(create(to)));
        page.limit(page.getShort(PAGE_SIZE_AT)).putInt(PAGE_COUNT_AT, 0);
        for (String part : List.of("", "-wal")) {
            if (Files.exists(Path.of(damaged + part))) {
                BadSectors.copyAround(Path.of(damaged + part), Path.of(to + part));
            }
        }
        Files.write(to, Arrays.copyOf(page.array(), page.limit()), StandardOpenOption.WRITE);
    }

    /** Opens a {@linkplain #copyWithSoundSchema copy} of a file that may be damaged, if anything of it can be read. */
    static Optional<Database> openCopyOf(Path damaged, Path readable) throws IOException {
        if (Files.notExists(damaged)) {
            return Optional.empty();
        }
        copyWithSoundSchema(damaged, readable);
        try {
            Database database = Database.toRead(readable);
            // Without this SQLite reads nothing of a file that has lost its last pages.
            database.script("PRAGMA writable_schema = ON");
            return Optional.of(database);
        } catch (DamagedLedger unreadable) {
            return Optional.empty();
        }
    }
}
