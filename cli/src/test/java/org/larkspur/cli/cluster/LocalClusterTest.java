package org.larkspur.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
    @TempDir
    Path state;

    @Test
    void aFolderWithoutFilesIsALostDiskHoweverOftenItIsStarted() throws IOException {
        Files.createDirectory(state.resolve("ledger"));

        LocalCluster.acceptLossIfEmptied(state);
        LocalCluster.acceptLossIfEmptied(state);

        assertThat(state.resolve("accept-loss")).exists();
    }

    @Test
    void whatIsLeftOfALedgerIsForTheOperatorToGiveUp() throws IOException {
        Files.createFile(Files.createDirectory(state.resolve("ledger")).resolve("pack-1"));

        LocalCluster.acceptLossIfEmptied(state);

        assertThat(state.resolve("accept-loss")).doesNotExist();
    }
}
