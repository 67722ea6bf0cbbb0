package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.coordinator.Coordinators.Node;

/** A result is on two of three machines. All stop, and one of the two had its snapshot taken just before that result. */
@Execution(ExecutionMode.CONCURRENT)
class RestoredMachineTest {
    /** More than two rounds of elections. */
    private static final Duration TIME_TO_ELECT = Duration.ofSeconds(9);

    @TempDir
    Path folder;

    private Coordinators cluster;
    private Node sound;
    private Node restored;
    private Node laggard;
    private String late;

    @BeforeEach
    void completeAJobOnTwo() throws IOException {
        cluster = new Coordinators(folder, 3);
        sound = cluster.leader();
        restored = cluster.others(sound).getFirst();
        laggard = cluster.others(sound).getLast();
        // Ratis counts no vote of a coordinator whose log is still empty.
        LostDiskTest.awaitServed(laggard, sound.ada().complete(0, 1));
        laggard.stop();
        restored.stop();
        Folders.copy(restored.stateDir.getParent(), folder.resolve("snapshot"));
        restored.start();
        late = await().ignoreExceptionsInstanceOf(AssertionError.class)
                .until(() -> cluster.leader().ada().complete(1, 10), Objects::nonNull);
        sound.stop();
        restored.stop();
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theTwoThatLackItWaitForTheThird(boolean rebooted) throws IOException {
        putTheSnapshotBack();
        start(rebooted, restored, laggard);
        assertNobodyLeads();

        start(rebooted, sound);
        for (Node node : cluster.nodes) {
            LostDiskTest.awaitServed(node, late);
        }
    }

    @Test
    void twoProcessesThatWereOnlyKilledNeedNoThird() throws IOException {
        start(false, restored, laggard);
        cluster.leader().ada().assertDrawn(late, 1, 10);
    }

    @Test
    void afterALossOfPowerTwoGoOnWithAConsentThatIsGivenForThisStart() throws IOException {
        consent();
        start(true, restored, laggard);
        assertNobodyLeads();

        consent();
        cluster.leader().ada().assertDrawn(late, 1, 10);
        assertThat(LedgerFolder.list(restored.stateDir, PeerCensus.CONSENT)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void afterAMistakenConsentTheThirdKeepsItsLedgerAsideAndCatchesUp(int jobsMeanwhile) throws IOException {
        putTheSnapshotBack();
        start(true, restored, laggard);
        consent();
        IntStream.range(0, jobsMeanwhile).forEach(seed -> cluster.leader().ada().complete(seed, 1));
        cluster.leader();

        sound.start();
        sound.awaitRole(ReplicaStatus.Role.STOPPED);
        sound.stop();
        sound.start();

        LostDiskTest.awaitServed(sound, cluster.leader().ada().complete(2, 10));
        assertThat(LedgerDatabase.holdsJobs(new LedgerFolder(sound.stateDir.resolve("damaged-1")).database()))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMachineThatHasForgottenIsNoWitnessForABackup(boolean emptied) throws IOException {
        putTheSnapshotBack();
        if (emptied) {
            Folders.empty(restored.stateDir.getParent());
        }
        start(false, restored, laggard);

        for (Node node : List.of(laggard, restored)) {
            assertThatThrownBy(() -> Backup.take(node.config, folder.resolve("backup"), true))
                    .isInstanceOf(Backup.MayBeBehind.class)
                    .hasMessageContaining("too few");
        }
    }

    private void putTheSnapshotBack() throws IOException {
        Folders.copy(folder.resolve("snapshot"), restored.stateDir.getParent());
    }

    private void consent() throws IOException {
        for (Node node : List.of(restored, laggard)) {
            Files.createFile(node.stateDir.resolve(PeerCensus.CONSENT + sound.name));
        }
    }

    private void assertNobodyLeads() {
        await().during(TIME_TO_ELECT)
                .failFast(() -> restored.leads() || laggard.leads())
                .until(() -> restored.ada().get("/v1/jobs/" + late).status() == 503);
    }

    private static void start(boolean rebooted, Node... nodes) throws IOException {
        for (Node node : nodes) {
            if (rebooted) {
                Files.delete(MarkReceipt.fileFor(node.markDir));
            }
            node.start();
        }
    }
}
