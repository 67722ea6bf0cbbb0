package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.larkspur.coordinator.ledger.LostDiskTest.awaitServed;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.coordinator.Coordinators.Node;
import org.larkspur.coordinator.jobs.JobLimits;

/** Three coordinators, of which one is sent a snapshot, or has a disk that fails it. */
@Execution(ExecutionMode.CONCURRENT)
class CatchUpTest {
    private static final int LOG_ENTRIES = 64;

    @TempDir
    Path folder;

    @Test
    void entriesThatNeverCommittedDoNotSurviveUnderASnapshot() throws IOException {
        try (Coordinators cluster = start()) {
            Node deposed = cluster.leader();
            deposed.cut(true);
            JobId unheard = new JobId("unheard");
            var _ = write(cluster, deposed, new Command.Accept(unheard, new AnalystId("ada"), null, 1));
            for (int i = 0; i < 6 * LOG_ENTRIES; i++) {
                var _ = write(cluster, deposed, new Command.Put("phantom", new byte[0]));
            }
            Node successor = cluster.leaderAmong(cluster.others(deposed));
            cutTheLog(cluster, successor);
            String done = successor.ada().complete(1, 10);

            deposed.cut(false);
            awaitServed(deposed, done);
            assertThat(LedgerFolder.list(deposed.stateDir, "kept-jobs")).isEmpty();
            assertThat(successor.ledger.job(unheard)).isEmpty();
            deposed.stop();

            for (Path segment : Folders.named(deposed.stateDir, "log_")) {
                assertThat(Files.readString(segment, StandardCharsets.ISO_8859_1)
                                .contains("phantom"))
                        .as("%s holds an entry that never committed", segment.getFileName())
                        .isFalse();
            }
        }
    }

    @Test
    void theLeaderKeepsWhatAFollowerNeedsUntilItHasCaughtUp() throws IOException {
        try (Coordinators cluster = start()) {
            Node leader = cluster.leader();
            Node victim = cluster.others(leader).getFirst();
            victim.stop();
            Folders.empty(victim.stateDir);
            String large = fillASegment(leader);
            cutTheLog(cluster, leader);

            victim.startUntilCut(leader, 6 << 20);
            List<Path> beingSent = images(leader);
            confirm(cluster, leader, 3 * LOG_ENTRIES);
            assertThat(images(leader)).isEqualTo(beingSent);

            victim.cut(false);
            awaitServed(victim, leader.ada().complete(2, 10));
            victim.ada().assertDrawn(large, 1, 7000);
            assertThat(Folders.named(victim.stateDir, "snapshot-")).isEmpty();
            cutTheLog(cluster, leader);
        }
    }

    @Test
    void aSnapshotDoesNotReplaceASoundPieceWithADamagedOne() throws IOException {
        try (Coordinators cluster = start()) {
            Node leader = cluster.leader();
            Node victim = cluster.others(leader).getFirst();
            String done = leader.ada().complete(1, 1000);
            awaitServed(victim, done);
            awaitServed(cluster.others(leader).getLast(), done);
            for (Node node : cluster.others(victim)) {
                node.ledger.replica().machine().takeSnapshot();
                Folders.flipByte(Folders.named(node.stateDir, "pack-").getFirst(), 400_000);
            }
            await().atMost(Coordinators.PATIENCE).until(() -> {
                confirm(cluster, leader, LOG_ENTRIES);
                return victim.ledger.replica().machine().getLatestSnapshot() != null;
            });
            victim.stop();
            String large = fillASegment(leader);
            cutTheLog(cluster, leader);

            victim.start();
            awaitServed(victim, large);

            victim.ada().assertDrawn(done, 1, 1000);
        }
    }

    @Test
    void aSnapshotDoesNotSpreadTheLeadersDamageToAnEmptyDisk() throws IOException {
        try (Coordinators cluster = start()) {
            Node leader = cluster.leader();
            Node victim = cluster.others(leader).getFirst();
            Node sound = cluster.others(leader).getLast();
            victim.stop();
            Folders.empty(victim.stateDir);
            String done = leader.ada().complete(1, 1000);
            leader.ledger.replica().machine().takeSnapshot();
            Folders.flipByte(Folders.named(leader.stateDir, "pack-").getFirst(), 400_000);
            String large = fillASegment(leader);
            cutTheLog(cluster, leader);

            victim.start();
            awaitServed(victim, large);

            sound.stop();
            victim.ada().assertDrawn(done, 1, 1000);
        }
    }

    @Test
    void aFollowerWithoutItsImageCatchesUpBeforeItCounts() throws IOException {
        try (Coordinators cluster = start()) {
            Node leader = cluster.leader();
            Node victim = cluster.others(leader).getFirst();
            String done = fillASegment(leader);
            cutTheLog(cluster, leader);
            String last = leader.ada().complete(2, 10);
            awaitServed(victim, last);
            victim.stop();
            for (Path image : images(victim)) {
                Files.delete(image);
            }

            victim.start();

            awaitServed(victim, last);
            victim.ada().assertDrawn(done, 1, 7000);
        }
    }

    @Test
    void aLedgerThatCannotBeOpenedForAWhileIsNotSetAside() throws IOException {
        try (Coordinators cluster = start()) {
            Node node = cluster.leader();
            String done = node.ada().complete(1, 10);
            node.stop();
            Path obstacle = Files.createDirectories(draftOfVote(node).resolve("obstacle"));

            assertThatThrownBy(node::start).isInstanceOf(Exception.class);

            assertThat(Folders.named(node.stateDir, "damaged-")).isEmpty();
            Files.delete(obstacle);
            node.start();
            awaitServed(node, done);
        }
    }

    @Test
    void aCandidateThatCouldNotStoreItsVoteCountsAsStopped() throws IOException {
        try (Coordinators cluster = start()) {
            Node leader = cluster.leader();
            String done = leader.ada().complete(1, 10);
            for (Node node : cluster.others(leader)) {
                awaitServed(node, done);
                Files.createDirectory(draftOfVote(node));
            }

            leader.stop();

            await().atMost(Coordinators.PATIENCE)
                    .until(() -> cluster.others(leader).stream()
                            .anyMatch(node -> node.ledger.status().role() == ReplicaStatus.Role.STOPPED));
        }
    }

    @Test
    void aLeaderThatAppliesNothingGivesWay() throws IOException {
        try (Coordinators cluster = start()) {
            Node leader = cluster.leader();

            synchronized (leader.ledger.replica().machine()) {
                var _ = write(cluster, leader, new Command.Confirm());
                await().atMost(Coordinators.PATIENCE.multipliedBy(2)).until(() -> !leader.leads());
            }
        }
    }

    private Coordinators start() throws IOException {
        return new Coordinators(
                folder, 3, JobLimits.STANDARD, new Retention(Duration.ofDays(1), 1000, Long.MAX_VALUE, LOG_ENTRIES));
    }

    /** Only a whole segment can be cut from the log. */
    private static String fillASegment(Node leader) {
        leader.ada().complete(0, 7000);
        return leader.ada().complete(1, 7000);
    }

    private static Path draftOfVote(Node node) throws IOException {
        return Folders.named(node.stateDir, "current").getFirst().resolve("raft-meta.tmp");
    }

    private static List<Path> images(Node node) throws IOException {
        return Folders.named(node.stateDir, "image-");
    }

    /** Writes until the leader has taken another snapshot. */
    private static void cutTheLog(Coordinators cluster, Node leader) {
        LedgerMachine machine = leader.ledger.replica().machine();
        // A snapshot may spare half as many entries as lie between two.
        long applied = machine.getLastAppliedTermIndex().getIndex() + LOG_ENTRIES / 2;
        await().pollInterval(Duration.ofMillis(10))
                .atMost(Coordinators.PATIENCE)
                .until(() -> {
                    confirm(cluster, leader, 8);
                    return machine.getLatestSnapshot() != null
                            && machine.getLatestSnapshot().getIndex() > applied;
                });
        confirm(cluster, leader, 1);
    }

    private static void confirm(Coordinators cluster, Node leader, int times) {
        IntStream.range(0, times)
                .mapToObj(_ -> write(cluster, leader, new Command.Confirm()))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private static CompletableFuture<Long> write(Coordinators cluster, Node leader, Command command) {
        return leader.ledger.replica().append(new LedgerEntry(cluster.terms.getLast(), command, Map.of()));
    }
}
