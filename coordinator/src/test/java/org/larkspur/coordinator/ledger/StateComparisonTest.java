package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.larkspur.coordinator.ledger.LostDiskTest.awaitServed;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.coordinator.Coordinators.Node;

@Execution(ExecutionMode.CONCURRENT)
class StateComparisonTest {
    @TempDir
    Path folder;

    @Test
    void aLedgerThatLacksAResultIsSetAsideAndFilledAgain() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Node odd = cluster.nodes.getFirst();
            String id = completeEverywhere(cluster, 1);
            for (Node node : cluster.nodes) {
                node.stop();
            }
            try (JobTable table = new JobTable(LedgerFolder.in(odd.stateDir).database())) {
                table.forget(new JobId(id));
                table.commit(table.lastEntry());
            }
            for (Node node : cluster.nodes) {
                node.start();
            }

            assertGivesWayAndRefills(odd, id);
            assertThat(cluster.others(odd)).noneMatch(StateComparisonTest::hasStopped);
        }
    }

    @Test
    void aLedgerWhoseDatabaseHasLostARowIsSetAsideAndFilledAgain() throws Exception {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            String id = completeEverywhere(cluster, 1);
            Node damaged = cluster.leader();
            LedgerFiles.of(damaged).spoil("DELETE FROM jobs");
            damaged.ledger.replica().scrubber().scrub();

            assertGivesWayAndRefills(damaged, id);
        }
    }

    /** If both gave way, nobody could lead. */
    @Test
    void twoDamagedLedgersGoOnServingWhatIsSound() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Node leader = cluster.leader();
            cluster.others(leader)
                    .forEach(node -> node.ledger.replica().machine().noteDamage(new DamagedLedger("a row")));

            await().during(Duration.ofSeconds(3))
                    .until(() -> cluster.nodes.stream().noneMatch(StateComparisonTest::hasStopped));
            leader.ada().assertDrawn(completeEverywhere(cluster, 2), 2, 10);
        }
    }

    /** If it helped to outvote the leader, only one coordinator could vote, and nobody would ever lead again. */
    @Test
    void aCoordinatorThatIsStillCatchingUpGivesNoDigest() throws Exception {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Node behind = cluster.others(cluster.leader()).getFirst();
            assertThat(digestGivenBy(behind)).isNotEmpty();
            behind.stop();
            try (HighWaterMark mark = new HighWaterMark(behind.markDir)) {
                long term = mark.position().orElseThrow().raftTerm();
                // Far beyond the log in any term, so that an election does not end the wait.
                mark.moveTo(new Position(term, TermIndex.valueOf(term + 1000, 1000)));
            }
            behind.start();
            JobId id = new JobId(cluster.leader().ada().complete(1, 1));
            await().until(() -> behind.ledger.job(id).isPresent());

            assertThat(behind.ledger.status().role()).isEqualTo(ReplicaStatus.Role.CATCHING_UP);
            assertThat(digestGivenBy(behind)).isEmpty();
        }
    }

    @Test
    void digestsOfDifferentEntriesDoNotContradictEachOther() {
        assertThat(new StateDigest(1, 5).contradicts(new StateDigest(10, 6))).isFalse();
        assertThat(new StateDigest(1, 5).contradicts(StateDigest.NONE)).isFalse();
    }

    private static void assertGivesWayAndRefills(Node node, String id) throws IOException {
        node.awaitRole(ReplicaStatus.Role.STOPPED);
        node.stop();
        node.start();
        awaitServed(node, id);
        node.ada().assertDrawn(id, 1, 10);
        assertThat(new LedgerFolder(node.stateDir.resolve("damaged-1")).database())
                .exists();
    }

    private static String completeEverywhere(Coordinators cluster, int seed) {
        String id = cluster.leader().ada().complete(seed, 10);
        cluster.nodes.forEach(node -> awaitServed(node, id));
        return id;
    }

    private static byte[] digestGivenBy(Node node) throws IOException, InterruptedException {
        return node.ledger.replica().rpc().respond(PeerCall.DIGEST, List.of(), new byte[0]);
    }

    private static boolean hasStopped(Node node) {
        return node.ledger.status().role() == ReplicaStatus.Role.STOPPED;
    }
}
