package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.coordinator.Coordinators.Node;

/** Damage that no single row shows, at a lone coordinator whose log no longer holds the older jobs. */
@Execution(ExecutionMode.CONCURRENT)
class OneDamagedCopyTest {
    private static final String LOSE_THE_JOBS = "DELETE FROM jobs; DELETE FROM pieces";

    @TempDir
    Path folder;

    private Coordinators cluster;
    private Node node;
    private LedgerFolder ledger;
    private String small;
    private String large;

    @BeforeEach
    void start() throws IOException {
        cluster = new Coordinators(folder, 1);
        node = cluster.leader();
        ledger = LedgerFolder.in(node.stateDir);
        small = node.ada().complete(1, 10);
        large = node.ada().complete(2, 1000);
        CatchUpTest.cutTheLog(cluster, node);
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    static Stream<String> harms() throws IOException {
        Hashed earlier = Hashed.of(new Command.Put(HistoryLoss.KEY, new byte[] {1}));
        return Stream.of(
                "UPDATE site_values SET json = x'%s', hash = %d WHERE key = '%s'"
                        .formatted(HexFormat.of().formatHex(earlier.json), earlier.hash, HistoryLoss.KEY),
                LOSE_THE_JOBS,
                "UPDATE shares SET key = 'adc'",
                "UPDATE shares SET key = CAST(key AS BLOB)",
                "UPDATE head SET key = x''",
                "UPDATE site_values SET key = key || 'x'",
                "PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, 'number INTEGER', 'number INTEGES')");
    }

    @ParameterizedTest
    @MethodSource("harms")
    void itPassesNeitherARestoreNorABackupNorAStart(String harm) throws Exception {
        Path backup = folder.resolve("backup");
        Backup.take(node.config, backup, true);
        node.stop();
        LedgerFiles.spoil(backup.resolve(LedgerDatabase.FILE), harm);
        LedgerFiles.spoil(ledger.database(), harm);

        assertThatThrownBy(() -> Backup.restore(node.config, backup)).isInstanceOf(DamagedLedger.class);
        assertThatThrownBy(() -> Backup.take(node.config, folder.resolve("second"), false))
                .isInstanceOf(DamagedLedger.class);
        restart();
        assertResults();
        assertThat(node.stateDir.resolve("damaged-1")).exists();
    }

    @Test
    void noFileIsDeletedThatTheSpareStillNames() throws Exception {
        List<Path> copies = LedgerFiles.of(node).copiesOfAResult();
        LedgerFiles.spoil(ledger.database(), LOSE_THE_JOBS);

        BackupTest.sweepTwice(node);

        assertThat(copies).allMatch(Files::exists);
    }

    @Test
    void aPieceThatTheSpareHasYetToGetIsSalvagedFromTheLog() throws IOException {
        LedgerDatabase.copy(ledger.spareDatabase(), folder.resolve("spare"), () -> true);
        String newest = node.ada().complete(3, 10);
        node.stop();
        Files.move(folder.resolve("spare"), ledger.spareDatabase(), StandardCopyOption.REPLACE_EXISTING);
        LedgerFiles.of(node).spoilSmallOutputs();
        Folders.flipByte(ledger.database(), 1);

        restart();

        assertResults();
        node.ada().assertDrawn(newest, 3, 10);
    }

    @Test
    void aSpareThatIsCopiedAnewKeepsThePiecesThatOnlyItHad() throws IOException {
        node.stop();
        LedgerFiles.of(node).spoilSmallOutputs();
        Folders.flipByte(ledger.spareDatabase(), 1);

        restart();

        assertResults();
    }

    @Test
    void aBackupTakesFromTheSpareWhatTheFirstDatabaseHasLost() throws Exception {
        node.stop();
        LedgerFiles.of(node).spoilSmallOutputs();

        assertThat(Backup.take(node.config, folder.resolve("backup"), false).damaged())
                .isEmpty();
        Backup.restore(node.config, folder.resolve("backup"));
        restart();
        assertResults();
    }

    @Test
    void aRestoreWritesBothCopies() throws Exception {
        Backup.take(node.config, folder.resolve("backup"), true);
        node.stop();
        Backup.restore(node.config, folder.resolve("backup"));
        Folders.flipByte(LedgerFiles.of(node).results().getFirst(), 9);

        restart();

        assertResults();
    }

    /** An upgrade leaves the ledger so. */
    @Test
    void aLedgerWithOneCopyHasTwoBeforeItServes() throws IOException {
        node.stop();
        FileUtils.deleteFully(ledger.spare());

        restart();
        Folders.flipByte(LedgerFiles.of(node).results().getFirst(), 9);

        assertResults();
    }

    @Test
    void aBitThatMakesADatabaseReadOnlyIsDamage() throws IOException {
        for (Path database : List.of(ledger.database(), ledger.spareDatabase())) {
            node.stop();
            Folders.flipByte(database, 18);
            restart();
            CatchUpTest.cutTheLog(cluster, node);
        }
        assertResults();
    }

    /** The index is rebuilt without a job, and then given its old definition back. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aListThatLacksAJobIsRefused(int number) throws IOException {
        String omission = " WHERE number != " + number;
        node.stop();
        LedgerFiles.spoil(
                ledger.database(),
                "DROP INDEX by_analyst; CREATE INDEX by_analyst ON jobs (analyst, accepted_at)" + omission
                        + "; PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, '" + omission
                        + "', '')");

        try (JobTable table = new JobTable(ledger.database())) {
            for (int limit : List.of(1, 100)) {
                assertThatThrownBy(() -> table.newestOf(new AnalystId("ada"), JobCursor.NEWEST, limit))
                        .isInstanceOf(DamagedLedger.class);
            }
        }
    }

    /** With {@code -Dflips=40000}, most bits of the header, the schema and the rows are tried. */
    @Test
    void noFlippedBitPassesTheStartAndChangesAnAnswer() throws Exception {
        Path sound = folder.resolve("backup").resolve(LedgerDatabase.FILE);
        Backup.take(node.config, sound.getParent(), true);
        byte[] bytes = Files.readAllBytes(sound);
        List<Object> answers = answersOf(sound);
        int[] used = IntStream.range(0, bytes.length)
                .filter(at -> bytes[at] != 0 || at % 4096 < 128)
                .toArray();
        Random random = new Random(1);
        for (int left = Integer.getInteger("flips", 100); left > 0; left--) {
            byte[] flipped = bytes.clone();
            int at = used[random.nextInt(used.length)];
            flipped[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            Folders.empty(sound.getParent());
            Files.write(sound, flipped);
            try {
                if (DatabaseCheck.beforeServing(sound)) {
                    assertThat(answersOf(sound)).as("byte %d", at).isEqualTo(answers);
                }
            } catch (DamagedLedger _) {
                // The spare takes its place.
            }
        }
    }

    private List<Object> answersOf(Path database) throws IOException {
        try (JobTable table = new JobTable(database)) {
            List<Object> answers = List.of(
                    table.row(new JobId(small)),
                    table.row(new JobId(large)),
                    table.newestOf(new AnalystId("ada"), JobCursor.NEWEST, 10),
                    table.unfinished(),
                    table.valuesWithPrefix("").keySet());
            table.commit(table.lastEntry());
            return answers;
        }
    }

    private void restart() throws IOException {
        node.start();
        cluster.leader();
    }

    private void assertResults() {
        node.ada().assertDrawn(small, 1, 10);
        node.ada().assertDrawn(large, 2, 1000);
    }
}
