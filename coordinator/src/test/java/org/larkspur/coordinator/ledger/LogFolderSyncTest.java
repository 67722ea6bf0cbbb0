package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.testing.Syncs;

class LogFolderSyncTest {
    @Test
    void theFolderIsSyncedOnceForEachNewSegment(@TempDir Path folder) throws IOException {
        List<Path> synced = new ArrayList<>();
        LogFolderSync names = new LogFolderSync(folder, synced::add);
        Path first = Files.createFile(folder.resolve("log_inprogress_0"));
        names.cover(at(1, 0));
        names.cover(at(1, 1));
        assertThat(synced).containsExactly(folder);

        Files.move(first, folder.resolve("log_0-1"));
        Files.createFile(folder.resolve("log_inprogress_2"));
        names.cover(at(1, 2));
        names.cover(at(1, 3));
        assertThat(synced).hasSize(2);

        names.cover(at(2, 2));
        assertThat(synced)
                .as("once another term has replaced a segment under its name")
                .hasSize(3);
    }

    @Test
    void aRunningLedgerSyncsItsLogsFolderWhenItBeginsASegment(@TempDir Path folder) throws Exception {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Coordinators.Node node = cluster.leader();
            node.ada().complete(1, 1);

            assertThat(Syncs.during(() -> CatchUpTest.cutTheLog(cluster, node)))
                    .contains(LedgerFolder.in(node.stateDir).log());
        }
    }

    private static Position at(long term, long index) {
        return new Position(term, TermIndex.valueOf(term, index));
    }
}
