package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
