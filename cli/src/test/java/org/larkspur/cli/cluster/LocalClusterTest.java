package org.larkspur.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.coordinator.ledger.LedgerFolder;

class LocalClusterTest {
    @TempDir
    Path state;

    @Test
    void aFolderWithoutFilesIsALostDiskHoweverOftenItIsStarted() throws IOException {
        Files.createDirectory(state.resolve("ledger"));

        LocalCluster.acceptLossIfEmptied(state, List.of(state));
        LocalCluster.acceptLossIfEmptied(state, List.of(state));

        assertThat(state.resolve("accept-loss")).exists();
    }

    @Test
    void whatIsLeftOfALedgerIsForTheOperatorToGiveUp() throws IOException {
        Files.createFile(Files.createDirectory(state.resolve("ledger")).resolve("pack-1"));

        LocalCluster.acceptLossIfEmptied(state, List.of(state));

        assertThat(state.resolve("accept-loss")).doesNotExist();
    }

    @Test
    void aCoordinatorThatCanCatchUpGivesNothingUp(@TempDir Path peer) throws IOException {
        Files.createFile(Files.createDirectories(LedgerFolder.in(peer).log()).resolve("log_inprogress_0"));

        LocalCluster.acceptLossIfEmptied(state, List.of(state, peer));

        assertThat(state.resolve("accept-loss")).doesNotExist();
    }
}
