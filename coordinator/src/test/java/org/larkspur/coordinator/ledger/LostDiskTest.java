package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.coordinator.Coordinators.Node;
import org.larkspur.coordinator.jobs.JobLimits;

/** Three coordinators, of which one comes back with less than it had. */
@Execution(ExecutionMode.CONCURRENT)
class LostDiskTest {
    /** More than two rounds of elections. */
    private static final Duration TIME_TO_ELECT = Duration.ofSeconds(9);

    enum Loss {
        OLD_DISK,
        EMPTY_DISK,
        EMPTY_DISK_AND_NO_MARK,
        OLD_DISK_AND_NO_MARK,
        OLD_DISK_AND_OLD_MARK
    }

    @TempDir
    Path folder;

    /**
     * A result is on two disks only. One loses it and the other goes down, which leaves a majority that has never heard
     * of it. Plain Raft would elect one of those, and the result would be gone.
     */
    @ParameterizedTest
    @EnumSource
    void aMajorityThatLacksAResultElectsNobody(Loss loss) throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Node leader = cluster.leader();
            Node victim = cluster.others(leader).getFirst();
            Node laggard = cluster.others(leader).getLast();
            String early = leader.ada().complete(1, 10);
            awaitServed(laggard, early);
            backUp(victim, early);
            awaitWitnessed(victim, leader, laggard);
            laggard.stop();
            String late = leader.ada().complete(2, 10);
            leader.stop();
            suffer(victim, loss);
            laggard.start();

            await().during(TIME_TO_ELECT)
                    .atMost(Coordinators.PATIENCE)
                    .failFast(() -> victim.leads() || laggard.leads())
                    .until(() -> victim.ada().get("/v1/jobs/" + early).status() == 503
                            && laggard.ada().get("/v1/jobs/" + late).status() == 503);

            leader.start();
            awaitServed(victim, late);
            victim.ada().assertDrawn(late, 2, 10);
            cluster.leader().ada().assertDrawn(early, 1, 10);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aFollowerCatchesUpAndThenCountsAgain(Loss loss) throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Node leader = cluster.leader();
            Node victim = cluster.others(leader).getFirst();
            backUp(victim, leader.ada().complete(1, 10));
            String late = leader.ada().complete(2, 10);
            awaitServed(victim, late);
            awaitWitnessed(victim, leader, leader);
            suffer(victim, loss);
            victim.awaitRole(ReplicaStatus.Role.FOLLOWER);
            assertThat(cluster.terms).as("the leader was not disturbed").hasSize(1);
            leader.stop();

            cluster.leader().ada().assertDrawn(late, 2, 10);
            cluster.leader().ada().complete(3, 10);
        }
    }

    @Test
    void aLeaderThatReturnsWithAnOldDiskFollows() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Node victim = cluster.leader();
            String early = victim.ada().complete(1, 10);
            Folders.copy(victim.stateDir, folder.resolve("backup"));
            String late = victim.ada().complete(2, 10);

            suffer(victim, Loss.OLD_DISK);

            assertThat(cluster.leader()).isNotSameAs(victim);
            awaitServed(victim, late);
            victim.ada().assertDrawn(early, 1, 10);
        }
    }

    /** Each in turn, so that in the end every copy has come through a snapshot. */
    @Test
    void disksAreRefilledFromSnapshotsOnceTheLogIsCut() throws IOException {
        Retention shortLog = new Retention(Duration.ofDays(1), 1000, Long.MAX_VALUE, 8);
        try (Coordinators cluster = new Coordinators(folder, 3, JobLimits.STANDARD, shortLog)) {
            Node leader = cluster.leader();
            Node stale = cluster.others(leader).getFirst();
            Node damaged = cluster.others(leader).getLast();
            List<String> ids = new ArrayList<>(List.of(leader.ada().complete(0, 2500)));
            backUp(stale, ids.getFirst());
            IntStream.range(1, 12).forEach(seed -> ids.add(leader.ada().complete(seed, 2500)));
            CatchUpTest.cutTheLog(cluster, leader);
            await().until(() -> Folders.named(leader.stateDir, "log_0-").isEmpty());

            suffer(stale, Loss.OLD_DISK);
            awaitServed(stale, ids.getLast());
            awaitServed(damaged, ids.getLast());
            damaged.stop();
            Folders.flipByte(LedgerFolder.in(damaged.stateDir).database(), 100);
            damaged.start();
            awaitServed(damaged, ids.getLast());
            suffer(leader, Loss.EMPTY_DISK);

            for (Node node : cluster.nodes) {
                awaitServed(node, ids.getLast());
                node.stop();
                node.start();
                awaitServed(node, ids.getLast());
                IntStream.range(0, 12).forEach(seed -> node.ada().assertDrawn(ids.get(seed), seed, 2500));
            }
        }
    }

    @Test
    void aLeaderThatIsTooDamagedToFillAFollowerLetsTheThirdLead() throws IOException {
        Retention shortLog = new Retention(Duration.ofDays(1), 1000, Long.MAX_VALUE, 8);
        try (Coordinators cluster = new Coordinators(folder, 3, JobLimits.STANDARD, shortLog)) {
            Node leader = cluster.leader();
            Node emptied = cluster.others(leader).getFirst();
            String id = leader.ada().complete(1, 10);
            CatchUpTest.cutTheLog(cluster, leader);
            emptied.stop();
            LedgerFiles.of(leader).spoil("UPDATE jobs SET json = replace(json, 'ada', 'bob')");

            suffer(emptied, Loss.EMPTY_DISK);

            awaitServed(emptied, id);
        }
    }

    @Test
    void twoLostDisksAreRestoredByCopyingTheThird() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Node survivor = cluster.leader();
            String done = survivor.ada().complete(1, 10);
            for (Node node : cluster.nodes) {
                node.stop();
            }

            for (Node node : cluster.others(survivor)) {
                Folders.copy(survivor.stateDir, node.stateDir);
                node.start();
            }

            cluster.leader().ada().assertDrawn(done, 1, 10);
        }
    }

    @Test
    void aDamagedResultIsMendedFromWhicheverPeerHasItWhole() throws Exception {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Node leader = cluster.leader();
            Node asked = cluster.others(leader).getFirst();
            Node sound = cluster.others(leader).getLast();
            String done = leader.ada().complete(1, 1000);
            for (Node node : cluster.nodes) {
                awaitServed(node, done);
            }
            for (Node node : List.of(leader, asked)) {
                Folders.flipByte(LedgerFiles.of(node).results().getFirst(), 400_000);
            }

            asked.ada().assertDrawn(done, 1, 1000);
            leader.ledger.replica().scrubber().scrub();

            sound.stop();
            asked.cut(true);
            asked.ada().assertDrawn(done, 1, 1000);
            leader.ada().assertDrawn(done, 1, 1000);
        }
    }

    /** The node's mark moves on, and its peer hears of it. */
    private static void awaitWitnessed(Node node, Node leader, Node peerMark) {
        long revision = node.ledger.mark().revision();
        leader.ada().complete(9, 10);
        await().atMost(Coordinators.PATIENCE)
                .until(() -> peerMark.ledger.replica().markOf(node.name).revision() > revision);
    }

    private void backUp(Node node, String lastJob) throws IOException {
        awaitServed(node, lastJob);
        node.stop();
        Folders.copy(node.stateDir, folder.resolve("backup"));
        Folders.copy(node.markDir, folder.resolve("mark-backup"));
        node.start();
    }

    private void suffer(Node node, Loss loss) throws IOException {
        node.stop();
        switch (loss) {
            case OLD_DISK, OLD_DISK_AND_NO_MARK, OLD_DISK_AND_OLD_MARK ->
                Folders.copy(folder.resolve("backup"), node.stateDir);
            case EMPTY_DISK, EMPTY_DISK_AND_NO_MARK -> Folders.empty(node.stateDir);
        }
        if (loss == Loss.EMPTY_DISK_AND_NO_MARK || loss == Loss.OLD_DISK_AND_NO_MARK) {
            Folders.empty(node.markDir);
        } else if (loss == Loss.OLD_DISK_AND_OLD_MARK) {
            Folders.copy(folder.resolve("mark-backup"), node.markDir);
        }
        node.start();
    }

    /** On the way the node may be unavailable, but it must never deny the job. */
    static void awaitServed(Node node, String id) {
        await().atMost(Coordinators.PATIENCE).until(() -> {
            int status = node.ada().get("/v1/jobs/" + id).status();
            assertThat(status).isIn(200, 503);
            return status == 200;
        });
    }
}
