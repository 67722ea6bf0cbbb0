package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.larkspur.coordinator.ledger.LostDiskTest.awaitServed;

import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.Analyst;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.coordinator.Coordinators.Node;

@Execution(ExecutionMode.CONCURRENT)
class BackupTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aBackupTakenUnderLoadHoldsAllThatWasAcknowledgedBeforeIt(int coordinators) throws Exception {
        try (Coordinators cluster = new Coordinators(folder, coordinators)) {
            Analyst ada = cluster.leader().ada();
            String held = ada.submit("{'script': 'hold'}");
            List<String> ids = new CopyOnWriteArrayList<>();
            AtomicBoolean busy = new AtomicBoolean(true);
            Thread load = Thread.startVirtualThread(() -> {
                while (busy.get()) {
                    ids.add(ada.complete(ids.size(), rowsOf(ids.size())));
                }
            });
            await().until(() -> ids.size() > 3);
            int acknowledged = ids.size();
            Backup.Summary summary;
            try {
                summary = Backup.take(cluster.nodes.getLast().config, folder.resolve("backup"), true);
            } finally {
                busy.set(false);
                load.join();
            }
            String later = ada.complete(0, 1);
            for (Node node : cluster.nodes) {
                node.stop();
            }
            Folders.empty(cluster.nodes.getFirst().stateDir);
            for (Node node : cluster.nodes) {
                assertThat(Backup.restore(node.config, folder.resolve("backup")))
                        .isEqualTo(summary);
            }
            for (Node node : cluster.nodes) {
                node.start();
            }
            cluster.engine.release.countDown();

            Analyst restored = cluster.leader().ada();
            assertThat(summary.damaged()).isEmpty();
            IntStream.range(0, acknowledged).forEach(seed -> restored.assertDrawn(ids.get(seed), seed, rowsOf(seed)));
            assertThat(restored.awaitEnd(held).get("state").asText()).isEqualTo("COMPLETED");
            assertThat(restored.get("/v1/jobs/" + later).status()).isEqualTo(404);
        }
    }

    @Test
    void restoringOneOfThreeTurnsNothingBack() throws Exception {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Node node = cluster.leader();
            Backup.take(node.config, folder.resolve("backup"), true);
            String later = node.ada().complete(1, 1000);
            assertThatIOException()
                    .isThrownBy(() -> Backup.restore(node.config, folder.resolve("backup")))
                    .withMessageContaining("in use");
            node.stop();
            Backup.restore(node.config, folder.resolve("backup"));
            node.start();

            awaitServed(node, later);
            node.ada().assertDrawn(later, 1, 1000);
        }
    }

    @Test
    void aLedgerThatMayBeBehindIsCopiedOnlyOnRequest() throws Exception {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Node node = cluster.leader();
            node.ada().complete(1, 1);
            for (Node any : cluster.nodes) {
                any.stop();
            }

            assertThatThrownBy(() -> Backup.take(node.config, folder.resolve("backup"), true))
                    .isInstanceOf(Backup.MayBeBehind.class);
            assertThat(Backup.take(node.config, folder.resolve("backup"), false).jobs())
                    .isOne();
        }
    }

    @Test
    void damageIsNamedAndADamagedDatabaseReplacesNothing() throws Exception {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Node node = cluster.leader();
            String hit = node.ada().complete(1, 1000);
            String sound = node.ada().complete(2, 1);
            for (Path copy : LedgerFiles.of(node).copiesOfAResult()) {
                Folders.flipByte(copy, 9);
            }
            Path backup = folder.resolve("backup");
            assertThat(Backup.take(node.config, backup, true).damaged()).containsExactly(new JobId(hit));
            assertThatIOException()
                    .isThrownBy(() -> Backup.take(node.config, backup, true))
                    .withMessageContaining("exists already");

            node.stop();
            Path database = backup.resolve(LedgerDatabase.FILE);
            Folders.flipByte(
                    database,
                    Files.readString(database, StandardCharsets.ISO_8859_1).indexOf("acceptedAt"));
            assertThatThrownBy(() -> Backup.restore(node.config, backup)).isInstanceOf(DamagedLedger.class);
            node.start();
            cluster.leader().ada().assertDrawn(sound, 2, 1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 1000})
    void aRestoredLedgerOutlivesTheLossOfItsFirstDatabaseBeforeItsFirstStart(int rows) throws Exception {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Node node = cluster.leader();
            String id = node.ada().complete(1, rows);
            Backup.take(node.config, folder.resolve("backup"), true);
            node.stop();
            Backup.restore(node.config, folder.resolve("backup"));
            Files.delete(LedgerFolder.in(node.stateDir).database());

            node.start();
            cluster.leader().ada().assertDrawn(id, 1, rows);
        }
    }

    @Test
    void twoOfThreeAreEnoughForABackup() throws Exception {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Node node = cluster.leader();
            cluster.others(node).getFirst().stop();
            node.ada().complete(1, 1);

            assertThat(Backup.take(node.config, folder.resolve("backup"), true).jobs())
                    .isOne();
        }
    }

    /** A pipe in place of the first copy of a result holds the backup up, as a slow disk would. */
    @Test
    void resultsThatExpireDuringABackupAreInIt() throws Exception {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Node node = cluster.leader();
            node.ada().complete(1, 1000);
            Path pipe = LedgerFiles.of(node).results().getFirst();
            node.ada().complete(2, 1000);
            Files.delete(pipe);
            assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                    .isZero();

            FutureTask<Backup.Summary> backup =
                    new FutureTask<>(() -> Backup.take(node.config, folder.resolve("backup"), true));
            Thread.ofPlatform().daemon().start(backup);
            try (OutputStream _ = Files.newOutputStream(pipe)) {
                Files.delete(pipe);
                node.ledger
                        .replica()
                        .append(new LedgerEntry(cluster.terms.getLast(), new Command.Age(9, 1, 9), Map.of()))
                        .join();
                sweepTwice(node);
            }

            assertThat(backup.get(Coordinators.PATIENCE.toSeconds(), TimeUnit.SECONDS)
                            .jobs())
                    .isEqualTo(2);
            sweepTwice(node);
            assertThat(Folders.named(node.stateDir, pipe.getFileName().toString()))
                    .isEmpty();
            node.stop();
            assertThat(Backup.restore(node.config, folder.resolve("backup")).damaged())
                    .isEmpty();
        }
    }

    static void sweepTwice(Node node) throws InterruptedException {
        for (int round = 0; round < 2; round++) {
            node.ada().complete(0, 1);
            node.ledger.replica().sweeper().sweep();
        }
    }

    /** Every other result is large enough for files. */
    private static int rowsOf(int seed) {
        return seed % 2 == 0 ? 10 : 2000;
    }
}
