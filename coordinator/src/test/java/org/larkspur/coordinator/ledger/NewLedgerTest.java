package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.coordinator.Coordinators.Node;
import org.larkspur.protocol.codec.LedgerProgress;

@Execution(ExecutionMode.CONCURRENT)
class NewLedgerTest {
    private static final SiteId OLD = new SiteId("old");
    private static final SiteId NEW = new SiteId("new");
    private static final long FAR_AHEAD = 1L << 60;

    /** More than two rounds of elections. */
    private static final Duration TIME_TO_ELECT = Duration.ofSeconds(9);

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void coordinatorsWithoutTheirDisksDenyAndAcceptNoJobUntilTheOperatorConsents(int count) throws IOException {
        try (Coordinators cluster = new Coordinators(folder, count)) {
            String job = "/v1/jobs/" + cluster.leader().ada().complete(1, 1);
            cluster.reports = Map.of(OLD, Optional.empty());
            for (Node node : cluster.nodes) {
                node.stop();
                Folders.empty(node.stateDir.getParent());
            }
            for (Node node : cluster.nodes) {
                node.start();
            }
            Node waiting = cluster.nodes.getFirst();
            await().until(waiting.ledger::awaitsSites);
            assertServesNothing(waiting, job);

            cluster.reports = Map.of(OLD, Optional.of(followed(cluster.terms.getLast())));
            waiting.awaitRole(ReplicaStatus.Role.CATCHING_UP);
            assertServesNothing(waiting, job);

            Path consent = Files.createFile(waiting.stateDir.resolve(LedgerConfig.ACCEPT_LOSS));
            Node leader = serving(cluster);
            assertThat(leader.stateDir.resolve(LedgerConfig.ACCEPT_LOSS)).doesNotExist();
            leader.ada().complete(2, 1);
            await().until(() -> Files.notExists(consent));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void disksThatAreMountedOneAtATimeKeepTheirLedger(boolean sitesAreSilent) throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            String job = cluster.leader().ada().complete(1, 1);
            startWithoutDisks(
                    cluster, Optional.of(followed(cluster.terms.getLast())).filter(_ -> !sitesAreSilent));
            // Longer than sites take to connect, and than an election.
            await().during(Duration.ofSeconds(sitesAreSilent ? 11 : 0))
                    .until(() -> cluster.nodes.stream()
                            .allMatch(node -> node.ledger.replica().info().getCurrentTerm() == 0));

            for (Node node : cluster.nodes) {
                mountDisks(node);
            }
            cluster.reports = Map.of(OLD, Optional.of(followed(cluster.terms.getLast())));

            serving(cluster).ada().assertDrawn(job, 1, 1);
            assertThat(Folders.named(folder, "damaged-")).isEmpty();
        }
    }

    /** The disks that come back have terms beyond any clock, and no site is heard when they are given up. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void disksThatWereGivenUpDisplaceNothingAndAreNotDisplaced(boolean restored) throws Exception {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Path backup = folder.resolve("backup");
            String first = cluster.leader().ada().complete(1, 1);
            Backup.take(cluster.leader().config, backup, false);
            restoreAll(cluster, backup, FAR_AHEAD);
            String givenUp = cluster.leader().ada().complete(2, 1);
            for (Node node : cluster.nodes) {
                LostDiskTest.awaitServed(node, givenUp);
            }
            startWithoutDisks(cluster, Optional.empty());
            if (restored) {
                restoreAll(cluster, backup, 0);
                cluster.reports = Map.of();
            } else {
                consentEverywhere(cluster);
            }
            String job = serving(cluster).ada().complete(3, 1);

            Node returning = cluster.others(cluster.leader()).getFirst();
            mountDisks(returning);
            List<Node> others = cluster.others(returning);
            await().during(TIME_TO_ELECT).until(() -> !returning.leads() && !hasGivenWay(cluster));
            cluster.leaderAmong(others).ada().assertDrawn(job, 3, 1);
            cluster.leaderAmong(others).ada().complete(4, 1);
            assertThat(returning.ledger.job(new JobId(givenUp))).isPresent();
            assertThat(returning.ledger.job(new JobId(first))).isPresent();
            assertThatThrownBy(() -> Backup.take(returning.config, folder.resolve("given-up"), true))
                    .isInstanceOf(Backup.MayBeBehind.class);

            returning.stop();
            Folders.empty(returning.stateDir.getParent());
            returning.start();
            LostDiskTest.awaitServed(returning, job);
            assertThat(Folders.named(folder, "damaged-")).isEmpty();
        }
    }

    @Test
    void norDoTwoOfThemDisplaceTheThird() throws Exception {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Path backup = folder.resolve("backup");
            Backup.take(cluster.leader().config, backup, false);
            restoreAll(cluster, backup, FAR_AHEAD);
            cluster.leader().ada().complete(1, 1);
            startWithoutDisks(cluster, Optional.empty());
            consentEverywhere(cluster);
            Node kept = serving(cluster);
            String job = kept.ada().complete(2, 1);

            for (Node node : cluster.others(kept)) {
                mountDisks(node);
            }

            await().during(TIME_TO_ELECT).until(() -> !hasGivenWay(cluster));
            assertThat(cluster.others(kept)).noneMatch(Node::leads);
            assertThat(kept.ledger.job(new JobId(job))).isPresent();
            assertThat(kept.ledger.replica().info().getCurrentTerm()).isLessThan(FAR_AHEAD);
        }
    }

    @Test
    void aLoneCoordinatorDoesNotServeALedgerThatItGaveUp() throws Exception {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Node node = cluster.leader();
            Path backup = folder.resolve("backup");
            Backup.take(node.config, backup, true);
            restoreAll(cluster, backup, FAR_AHEAD);
            String givenUp = cluster.leader().ada().complete(1, 1);
            startWithoutDisks(cluster, Optional.empty());
            consentEverywhere(cluster);
            serving(cluster).ada().complete(2, 1);
            node.stop();

            Folders.copy(folder.resolve("disks-" + node.name).resolve("state"), node.stateDir);
            assertThatThrownBy(node::start).hasMessageContaining("holds another ledger");

            consentEverywhere(cluster);
            node.start();
            serving(cluster).ada().assertDrawn(givenUp, 1, 1);
        }
    }

    @Test
    void norDoThreeWhoseMarksAreOfTheLedgerThatReplacedIt() throws Exception {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Path backup = folder.resolve("backup");
            cluster.leader().ada().complete(1, 1);
            Backup.take(cluster.leader().config, backup, false);
            for (Node node : cluster.nodes) {
                node.stop();
                Folders.copy(node.stateDir, folder.resolve("old-" + node.name));
            }
            restoreAll(cluster, backup, 0);
            String job = serving(cluster).ada().complete(2, 1);
            for (Node node : cluster.nodes) {
                LostDiskTest.awaitServed(node, job);
            }
            for (Node node : cluster.nodes) {
                node.stop();
                Folders.copy(node.stateDir, folder.resolve("new-" + node.name));
                Folders.copy(folder.resolve("old-" + node.name), node.stateDir);
            }

            for (Node node : cluster.nodes) {
                assertThatThrownBy(node::start).hasMessageContaining("holds another ledger");
            }

            Node emptied = cluster.nodes.getFirst();
            Folders.empty(emptied.stateDir);
            for (Node node : cluster.others(emptied)) {
                Folders.copy(folder.resolve("new-" + node.name), node.stateDir);
            }
            for (Node node : cluster.nodes) {
                node.start();
            }
            serving(cluster).ada().assertDrawn(job, 2, 1);
            LostDiskTest.awaitServed(emptied, job);
        }
    }

    @Test
    void aCrashBetweenTheTwoCopiesOfANewIdStopsNoCoordinator() throws Exception {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Path backup = folder.resolve("backup");
            Backup.take(cluster.leader().config, backup, false);
            restoreAll(cluster, backup, 0);
            serving(cluster).ada().complete(1, 1);
            LedgerId before = cluster.leader().ledger.replica().id().current();
            Backup.take(cluster.leader().config, folder.resolve("later"), false);
            restoreAll(cluster, folder.resolve("later"), 0);
            String job = serving(cluster).ada().complete(2, 1);
            Node node = cluster.others(cluster.leader()).getFirst();
            LostDiskTest.awaitServed(node, job);

            node.stop();
            before.storeIn(node.markDir);
            node.start();

            LostDiskTest.awaitServed(node, cluster.leader().ada().complete(3, 1));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aLedgerKeepsItsIdIfEitherCopyIsLostOrDamaged(int count) throws Exception {
        try (Coordinators cluster = new Coordinators(folder, count)) {
            Path backup = folder.resolve("backup");
            Backup.take(cluster.leader().config, backup, false);
            restoreAll(cluster, backup, 0);
            String job = cluster.leader().ada().complete(1, 1);
            LedgerId id = cluster.leader().ledger.replica().id().current();
            assertThat(id).isNotEqualTo(LedgerId.FIRST);
            Node node = count == 1
                    ? cluster.leader()
                    : cluster.others(cluster.leader()).getFirst();

            for (Path copy :
                    List.of(node.markDir, LedgerFolder.in(node.stateDir).root())) {
                for (boolean damaged : List.of(false, true)) {
                    LostDiskTest.awaitServed(node, job);
                    node.stop();
                    Files.delete(copy.resolve(LedgerId.FILE));
                    if (damaged) {
                        Files.writeString(copy.resolve(LedgerId.FILE), "twenty-one bytes long");
                    }
                    node.start();
                    assertThat(LedgerId.storedIn(copy)).contains(id);
                }
            }

            // As after a crash between applying the change and storing the id.
            node.stop();
            LedgerId.FIRST.storeIn(node.markDir);
            LedgerId.FIRST.storeIn(LedgerFolder.in(node.stateDir).root());
            node.start();
            LostDiskTest.awaitServed(node, cluster.leader().ada().complete(2, 1));
            assertThat(node.ledger.replica().id().current()).isEqualTo(id);
        }
    }

    private static boolean hasGivenWay(Coordinators cluster) {
        return cluster.nodes.stream()
                .anyMatch(node -> node.ledger.replica().machine().hasGivenWay());
    }

    /** A power cut leaves the database without its write-ahead log. Peers that forgot the change would keep the old id for good. */
    @Test
    void aCoordinatorAnswersToANewIdOnlyOnceTheChangeOutlastsAPowerCut() throws Exception {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Backup.take(cluster.leader().config, folder.resolve("backup"), true);
            restoreAll(cluster, folder.resolve("backup"), 0);

            LedgerFolder first = await().pollInterval(Duration.ofMillis(1))
                    .until(() -> firstWithANewId(cluster), Optional::isPresent)
                    .orElseThrow();

            // A flush may tear a copy, which then cannot be read.
            Optional<IdChange> durable = await().pollDelay(Duration.ZERO)
                    .ignoreExceptions()
                    .until(() -> changeInACopyOf(first.database()), _ -> true);
            assertThat(durable.map(IdChange::to)).isEqualTo(LedgerId.storedIn(first.root()));
        }
    }

    private static Optional<LedgerFolder> firstWithANewId(Coordinators cluster) throws IOException {
        for (Node node : cluster.nodes) {
            LedgerFolder ledger = LedgerFolder.in(node.stateDir);
            if (LedgerId.storedIn(ledger.root())
                    .filter(id -> !id.equals(LedgerId.FIRST))
                    .isPresent()) {
                return Optional.of(ledger);
            }
        }
        return Optional.empty();
    }

    private Optional<IdChange> changeInACopyOf(Path database) throws IOException {
        return IdChange.in(
                Files.copy(database, Files.createTempDirectory(folder, "cut").resolve("db")));
    }

    private static void consentEverywhere(Coordinators cluster) throws IOException {
        for (Node node : cluster.nodes) {
            Files.write(node.stateDir.resolve(LedgerConfig.ACCEPT_LOSS), new byte[0]);
        }
    }

    private static SiteReport followed(long term) {
        return new SiteReport(term, LedgerProgress.NONE);
    }

    static Node serving(Coordinators cluster) {
        return await().until(cluster::leader, node -> !node.ledger.awaitsSites());
    }

    private void startWithoutDisks(Coordinators cluster, Optional<SiteReport> report) throws IOException {
        for (Node node : cluster.nodes) {
            node.stop();
            Folders.copy(node.stateDir.getParent(), folder.resolve("disks-" + node.name));
            Folders.empty(node.stateDir.getParent());
        }
        cluster.reports = Map.of(OLD, report);
        for (Node node : cluster.nodes) {
            node.start();
        }
        await().until(() -> cluster.nodes.stream().anyMatch(node -> node.ledger.awaitsSites()));
    }

    private void mountDisks(Node node) throws IOException {
        node.stop();
        Folders.copy(folder.resolve("disks-" + node.name), node.stateDir.getParent());
        node.start();
    }

    /** @param raftTerm 0 for the one that the restore chooses */
    private static void restoreAll(Coordinators cluster, Path backup, long raftTerm)
            throws IOException, InterruptedException {
        for (Node node : cluster.nodes) {
            node.stop();
            Backup.restore(node.config, backup);
            if (raftTerm > 0) {
                LedgerFolder.in(node.stateDir).writeTerm(raftTerm);
            }
        }
        for (Node node : cluster.nodes) {
            node.start();
        }
    }

    @Test
    void aNewSiteDoesNotSpeakForOnesThatAreDown() {
        SiteWitnesses witnesses = new SiteWitnesses(folder);
        Optional<SiteReport> neverServed = Optional.of(new SiteReport(0, LedgerProgress.NONE));

        assertThatThrownBy(() -> witnesses.requireNoEarlierLedger(Map.of(NEW, neverServed, OLD, Optional.empty())))
                .hasMessageContaining("waits for the sites [old]");
        assertThatCode(() -> witnesses.requireNoEarlierLedger(Map.of(NEW, neverServed)))
                .doesNotThrowAnyException();
    }

    static void assertServesNothing(Node node, String job) {
        for (String path : List.of(job, "/v1/jobs", "/health")) {
            assertThat(node.ada().get(path).status()).as(path).isEqualTo(503);
        }
        assertThat(node.ada().post("/v1/jobs", "{'script': 'draw'}").status()).isEqualTo(503);
    }
}
