package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.coordinator.Coordinators.Node;

/** A lone coordinator loses nothing with any one file, and needs no operator. */
@Execution(ExecutionMode.CONCURRENT)
class SpareCopiesTest {
    private static final String SPOIL_ROWS = "UPDATE jobs SET json = replace(json, 'ada', 'bob')";
    private static final String SPOIL_PIECES = "UPDATE pieces SET bytes = zeroblob(length(bytes))";

    enum Harm {
        FLIP,
        WIPE,
        DELETE;

        void befall(Path file) throws IOException {
            switch (this) {
                case FLIP -> Folders.flipByte(file, 1);
                case WIPE -> Files.write(file, new byte[(int) Files.size(file)]);
                case DELETE -> Files.delete(file);
            }
        }
    }

    private Coordinators cluster;
    private Node node;
    private LedgerFolder ledger;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        cluster = new Coordinators(folder, 1);
        node = cluster.leader();
        ledger = LedgerFolder.in(node.stateDir);
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    /** Each time in the ledger that the last repair has left. */
    @ParameterizedTest
    @EnumSource
    void noResultIsLostWithTheLogAndThenEitherDatabase(Harm harm) throws IOException {
        String copied = completeInBoth(1);
        String followed = completeInBoth(2);
        stopAndDeleteTheLog();

        for (Path hit : List.of(ledger.database(), ledger.spareDatabase(), ledger.database())) {
            node.stop();
            harm.befall(hit);
            restart();
            node.ada().assertDrawn(copied, 1, 10);
            node.ada().assertDrawn(followed, 2, 10);
        }
    }

    @Test
    void aDownloadThatFailsHalfWayEndsAsALostConnection() throws IOException {
        String id = node.ada().complete(1, 5000);
        for (Path folder : new ResultFiles(ledger.root()).folders()) {
            Path lastPiece = Collections.min(
                    LedgerFolder.list(folder, ""),
                    Comparator.comparingLong(file -> file.toFile().length()));
            Files.delete(lastPiece);
        }

        assertThatThrownBy(() -> node.ada().get("/v1/jobs/" + id + "/outputs/drawn"))
                .isInstanceOf(UncheckedIOException.class);
    }

    @Test
    void theLogHoldsWhatTheSpareHasYetToGet() throws IOException {
        String early = node.ada().complete(1, 10);
        CatchUpTest.cutTheLog(cluster, node);
        String late = node.ada().complete(2, 10);
        node.stop();
        Files.delete(ledger.database());

        restart();

        node.ada().assertDrawn(early, 1, 10);
        node.ada().assertDrawn(late, 2, 10);
    }

    /** With a write-ahead log SQLite does not notice the length, until it reads a long value. */
    @Test
    void aDatabaseThatIsCutShortAfterAKillIsMadeAgain(@TempDir Path killed) throws IOException {
        String id = node.ada().complete(1, 10);
        CatchUpTest.cutTheLog(cluster, node);
        node.stop();
        Path wal = Path.of(ledger.database() + "-wal");
        try (Database database = Database.toWrite(ledger.database())) {
            database.script("PRAGMA user_version = 0");
            Files.copy(wal, killed.resolve("wal"));
        }
        Files.copy(killed.resolve("wal"), wal);
        Files.write(ledger.database(), Arrays.copyOf(Files.readAllBytes(ledger.database()), 1 << 20));

        restart();

        node.ada().assertDrawn(id, 1, 10);
    }

    @ParameterizedTest
    @EnumSource
    void eitherCopyOfAFileIsWrittenAgainFromTheOther(Harm harm) throws Exception {
        String id = node.ada().complete(1, 3000);
        List<Path> copies = LedgerFiles.of(node).copiesOfAResult();

        for (Path hit : List.of(copies.getFirst(), copies.getLast(), copies.getFirst())) {
            harm.befall(hit);
            node.ada().assertDrawn(id, 1, 3000);
            node.ledger.replica().scrubber().scrub();
        }
        restart();
        node.ada().assertDrawn(id, 1, 3000);
    }

    @Test
    void damageInTheSpareIsMendedBeforeItIsNeeded() throws Exception {
        String id = completeInBoth(1);

        for (String harm : List.of(SPOIL_PIECES, SPOIL_ROWS)) {
            LedgerFiles.spoil(ledger.spareDatabase(), harm);
            node.ledger.replica().scrubber().scrub();
            node.ledger.replica().cutter().cut();
            LedgerFiles.spoil(ledger.database(), SPOIL_PIECES);
            node.ada().assertDrawn(id, 1, 10);
        }
    }

    @Test
    void aRowThatIsFoundDamagedWhileItServesComesBackWithItsPieces() throws IOException {
        String id = completeInBoth(1);
        CatchUpTest.cutTheLog(cluster, node);
        LedgerFiles.spoil(ledger.database(), SPOIL_ROWS);
        LedgerFiles.spoil(ledger.spareDatabase(), SPOIL_PIECES);

        assertThat(node.ada().get("/v1/jobs/" + id).status()).isEqualTo(503);
        node.awaitRole(ReplicaStatus.Role.STOPPED);
        restart();

        node.ada().assertDrawn(id, 1, 10);
    }

    @Test
    void twoDamagedDatabasesGiveTheRowsThatEitherHas() throws IOException {
        String first = completeInBoth(1);
        String second = completeInBoth(2);
        stopAndDeleteTheLog();
        LedgerFiles.spoil(ledger.database(), SPOIL_ROWS + " WHERE number = 1");
        LedgerFiles.spoil(ledger.spareDatabase(), SPOIL_ROWS + " WHERE number = 2");
        Files.createFile(node.stateDir.resolve(LedgerConfig.ACCEPT_LOSS));

        restart();

        node.ada().assertDrawn(first, 1, 10);
        node.ada().assertDrawn(second, 2, 10);
    }

    private String completeInBoth(int seed) {
        String id = node.ada().complete(seed, 10);
        node.ledger.replica().cutter().cut();
        return id;
    }

    private void stopAndDeleteTheLog() throws IOException {
        node.stop();
        for (Path segment : Folders.named(ledger.log(), "log_")) {
            Files.delete(segment);
        }
    }

    private void restart() throws IOException {
        node.stop();
        node.start();
        cluster.leader();
    }
}
