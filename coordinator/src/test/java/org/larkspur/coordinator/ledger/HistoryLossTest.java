package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.coordinator.Coordinators.Node;

@Execution(ExecutionMode.CONCURRENT)
class HistoryLossTest {
    @TempDir
    Path folder;

    @Test
    void eachRestoreLeavesANewMarkThatIsTheSameAtAllCoordinators() throws Exception {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            assertThat(markAt(cluster.leader())).isNull();
            for (String day : List.of("monday", "tuesday")) {
                byte[] before = markAt(cluster.leader());
                Backup.take(cluster.leader().config, folder.resolve(day), false);
                for (Node node : cluster.nodes) {
                    node.stop();
                    Backup.restore(node.config, folder.resolve(day));
                }
                for (Node node : cluster.nodes) {
                    node.start();
                }
                byte[] after = markAt(cluster.leader());
                assertThat(after).isNotEmpty().isNotEqualTo(before);
                assertThat(cluster.nodes)
                        .allSatisfy(node -> assertThat(markAt(node)).isEqualTo(after));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAcceptedLossIsMarkedAndARepairIsNot(boolean emptied) throws Exception {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Node node = cluster.leader();
            node.stop();
            Folders.copy(node.stateDir, folder.resolve("old"));
            Folders.flipByte(LedgerFolder.in(node.stateDir).database(), 1);
            node.start();
            assertThat(markAt(cluster.leader())).isNull();

            node.stop();
            Folders.copy(folder.resolve("old"), node.stateDir);
            if (emptied) {
                Folders.empty(node.stateDir);
            }
            Files.createFile(node.stateDir.resolve(LedgerConfig.ACCEPT_LOSS));
            node.start();
            assertThat(markAt(cluster.leader())).isNotEmpty();
        }
    }

    @Test
    void theMarkOfOneRestoredCoordinatorGoesOnceItHasCaughtUp() throws Exception {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Node node = cluster.others(cluster.leader()).getFirst();
            Backup.take(node.config, folder.resolve("backup"), true);
            String later = cluster.leader().ada().complete(1, 1);
            node.stop();
            Backup.restore(node.config, folder.resolve("backup"));
            node.start();

            LostDiskTest.awaitServed(node, later);
            await().until(() -> markAt(node) == null);
        }
    }

    private static byte[] markAt(Node node) {
        return node.ledger.valuesWithPrefix(HistoryLoss.KEY).get(HistoryLoss.KEY);
    }
}
