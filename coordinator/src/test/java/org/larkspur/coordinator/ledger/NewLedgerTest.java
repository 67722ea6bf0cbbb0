package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
            Node elected = cluster.leader();
            assertServesNothing(elected, job);

            cluster.reports = Map.of(OLD, Optional.of(new SiteReport(cluster.terms.getLast(), LedgerProgress.NONE)));
            elected.awaitRole(ReplicaStatus.Role.CATCHING_UP);
            assertServesNothing(elected, job);

            Path consent = Files.createFile(elected.stateDir.resolve(LedgerConfig.ACCEPT_LOSS));
            cluster.leader().ada().complete(2, 1);
            assertThat(consent).doesNotExist();
        }
    }

    @Test
    void disksThatAreMountedOneAtATimeKeepTheirLedger() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            String job = cluster.leader().ada().complete(1, 1);
            startWithoutDisks(cluster);
            assertThat(cluster.nodes)
                    .allMatch(node -> node.ledger.replica().info().getCurrentTerm() == 0);

            for (Node node : cluster.nodes) {
                mountDisks(node);
            }

            cluster.leader().ada().assertDrawn(job, 1, 1);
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
            startWithoutDisks(cluster);
            if (restored) {
                restoreAll(cluster, backup);
            } else {
                Files.createFile(cluster.nodes.getFirst().stateDir.resolve(LedgerConfig.ACCEPT_LOSS));
            }
            String job = cluster.leader().ada().complete(3, 1);

            Node returning = cluster.others(cluster.leader()).getFirst();
            mountDisks(returning);

            await().until(returning.ledger.replica().machine()::hasGivenWay);
            cluster.leaderAmong(cluster.others(returning)).ada().assertDrawn(job, 3, 1);
        }
    }

    @Test
    @KnownIssue(
            value = "G21: a log that was begun before any site connected keeps its low term",
            symptom = "to be greater than")
    void aLedgerThatBeginsAnewOutranksEarlierOnesEvenIfNoSiteWasHeardInTime() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            cluster.reports = Map.of(OLD, Optional.empty());
            for (Node node : cluster.nodes) {
                node.stop();
                Folders.empty(node.stateDir.getParent());
            }
            long ofAnEarlierRestore = StartupCheck.termOfANewHistory();
            for (Node node : cluster.nodes) {
                node.start();
            }

            Files.createFile(cluster.leader().stateDir.resolve(LedgerConfig.ACCEPT_LOSS));

            Node leader = await().until(cluster::leader, node -> !node.ledger.awaitsSites());
            assertThat(leader.ledger.replica().info().getCurrentTerm()).isGreaterThan(ofAnEarlierRestore);
        }
    }

    private void startWithoutDisks(Coordinators cluster) throws IOException {
        for (Node node : cluster.nodes) {
            node.stop();
            Folders.copy(node.stateDir.getParent(), folder.resolve("disks-" + node.name));
            Folders.empty(node.stateDir.getParent());
        }
        cluster.reports = Map.of(OLD, Optional.of(new SiteReport(cluster.terms.getLast(), LedgerProgress.NONE)));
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
