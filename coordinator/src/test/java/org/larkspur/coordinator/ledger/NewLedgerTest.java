package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.coordinator.Coordinators.Node;
import org.larkspur.protocol.codec.LedgerProgress;
import org.larkspur.testing.KnownIssue;

@Execution(ExecutionMode.CONCURRENT)
class NewLedgerTest {
    private static final SiteId OLD = new SiteId("old");
    private static final SiteId NEW = new SiteId("new");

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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLedgerThatWasGivenUpDoesNotDisplaceItsSuccessor(boolean restored) throws Exception {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Path backup = folder.resolve("backup");
            cluster.leader().ada().complete(1, 1);
            Backup.take(cluster.leader().config, backup, false);
            restoreAll(cluster, backup);
            cluster.leader().ada().complete(2, 1);
            startWithoutDisks(cluster, Optional.of(followed(cluster.terms.getLast())));
            if (restored) {
                restoreAll(cluster, backup);
            } else {
                Files.createFile(cluster.nodes.getFirst().stateDir.resolve(LedgerConfig.ACCEPT_LOSS));
            }
            String job = serving(cluster).ada().complete(3, 1);

            Node returning = cluster.others(cluster.leader()).getFirst();
            mountDisks(returning);

            await().until(returning.ledger.replica().machine()::hasGivenWay);
            cluster.leaderAmong(cluster.others(returning)).ada().assertDrawn(job, 3, 1);
        }
    }

    @Test
    void aLedgerThatBeginsAnewOutranksEarlierOnesEvenIfNoSiteIsHeard() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            startWithoutDisks(cluster, Optional.empty());
            long ofAnEarlierRestore = NewHistory.termBeyond(0);

            consentEverywhere(cluster);

            assertThat(serving(cluster).ledger.replica().info().getCurrentTerm())
                    .isGreaterThan(ofAnEarlierRestore);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewHistoryOutranksOneThatBeganBeforeTheClockWasSetBack(boolean restored) throws Exception {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Path backup = folder.resolve("backup");
            Backup.take(cluster.leader().config, backup, false);
            long tomorrow = Instant.now().plus(Duration.ofDays(1)).toEpochMilli();
            startWithoutDisks(cluster, Optional.of(followed(tomorrow)));

            if (restored) {
                restoreAll(cluster, backup);
            } else {
                Files.createFile(cluster.nodes.getFirst().stateDir.resolve(LedgerConfig.ACCEPT_LOSS));
            }

            assertThat(serving(cluster).ledger.replica().info().getCurrentTerm())
                    .isGreaterThan(TimeUnit.MILLISECONDS.toMicros(tomorrow));
        }
    }

    @Test
    @KnownIssue(
            value = "G21: with no site to ask, a new history's term comes from the clock alone",
            symptom = "to be greater than")
    void norDoesAClockThatWasSetBackMatterIfTheSitesConnectLate() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            long tomorrow = Instant.now().plus(Duration.ofDays(1)).toEpochMilli();
            startWithoutDisks(cluster, Optional.empty());
            consentEverywhere(cluster);
            serving(cluster);

            cluster.reports = Map.of(OLD, Optional.of(followed(tomorrow)));
            serving(cluster).ada().complete(1, 1);

            assertThat(serving(cluster).ledger.replica().info().getCurrentTerm())
                    .isGreaterThan(TimeUnit.MILLISECONDS.toMicros(tomorrow));
        }
    }

    /** While no site is heard, whoever leads waits some seconds before it acts on its consent, and may lose the lead. */
    private static void consentEverywhere(Coordinators cluster) throws IOException {
        for (Node node : cluster.nodes) {
            Files.createFile(node.stateDir.resolve(LedgerConfig.ACCEPT_LOSS));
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

    private static void restoreAll(Coordinators cluster, Path backup) throws IOException, InterruptedException {
        for (Node node : cluster.nodes) {
            node.stop();
            Backup.restore(node.config, backup);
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
