package org.larkspur.coordinator.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.coordinator.ledger.Backup;

class AttemptSeriesTest {
    @Test
    void twoRestoresAfterTheClockHasWrappedBeginDifferentSeries() {
        long wrap = 90 * 20_000_000_000L;
        int inTheBackup = AttemptSeries.startAfter(2, wrap - 1000) + 1;

        assertThat(List.of(1000L, 2000L, 86_400_000L, 10_000_000_000L))
                .map(later -> AttemptSeries.startAfter(inTheBackup, wrap + later))
                .doesNotHaveDuplicates()
                .allMatch(start -> start > inTheBackup && start % 100 == 0);
    }

    @Test
    void aRestoredJobUsesNoAttemptsNumberAgainEvenIfTheSameBackupIsRestoredTwice(@TempDir Path folder)
            throws Exception {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Coordinators.Node node = cluster.leader();
            List<AttemptId> started = cluster.engine.started;
            String id = node.ada().submit("{'script': 'hold', 'args': {'seed': 1, 'rows': 1, 'cols': 1}}");
            await().atMost(Coordinators.PATIENCE).until(() -> started.size() == 1);
            Backup.take(node.config, folder.resolve("backup"), false);

            for (boolean restores : List.of(false, true, true)) {
                int before = started.size();
                node.stop();
                if (restores) {
                    // A series lasts a second, which is less than the command takes.
                    Thread.sleep(1000);
                    Backup.restore(node.config, folder.resolve("backup"));
                }
                node.start();
                await().atMost(Coordinators.PATIENCE).until(() -> started.size() > before);
            }
            cluster.engine.release.countDown();

            assertThat(cluster.leader().ada().awaitEnd(id).get("state").asText())
                    .isEqualTo("COMPLETED");
            assertThat(started).doesNotHaveDuplicates();
        }
    }
}
