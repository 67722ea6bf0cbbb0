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
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.raftlog.RaftLog;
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
public class CatchUpTest {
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

            // An append that is still on its way would remove those entries before any snapshot came.
            deposed.stop();
            deposed.cut(false);
            deposed.start();
            awaitServed(deposed, done);
            assertThat(deposed.ledger.replica().machine().loaded().getIndex())
                    .as("the snapshot that it was sent")
                    .isBetween(1L, 6L * LOG_ENTRIES);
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
            String large = storeLargeResults(leader);
            cutTheLog(cluster, leader);

            victim.startUntilCut(leader, 6 << 20);
            long needed = leader.ledger.replica().machine().table().lastEntry().getIndex();
            fillTheLog(cluster, leader);
            assertThat(logOf(leader).getStartIndex()).isLessThanOrEqualTo(needed);
            victim.cut(false);
            awaitServed(victim, leader.ada().complete(2, 10));
            victim.ada().assertDrawn(large, 1, 7000);
            assertThat(Folders.named(victim.stateDir, "snapshot-")).isEmpty();
            assertThat(Folders.named(leader.stateDir, SnapshotCopy.PREFIX)).isEmpty();
            cutTheLog(cluster, leader);
        }
    }

    @Test
    void aSnapshotDoesNotReplaceASoundPieceWithADamagedOne() throws IOException {
        try (Coordinators cluster = start()) {
            Node leader = cluster.leader();
            Node victim = cluster.others(leader).getFirst();
            String small = leader.ada().complete(2, 10);
            String done = leader.ada().complete(1, 1000);
            awaitServed(victim, done);
            awaitServed(cluster.others(leader).getLast(), done);
            for (Node node : cluster.others(victim)) {
                LedgerFiles.of(node).spoilSmallOutputs();
                Folders.flipByte(LedgerFiles.of(node).results().getFirst(), 400_000);
            }
            victim.stop();
            String large = storeLargeResults(leader);
            cutTheLog(cluster, leader);

            victim.start();
            awaitServed(victim, large);
            victim.ada().assertDrawn(done, 1, 1000);
            victim.ada().assertDrawn(small, 2, 10);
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
            String small = leader.ada().complete(2, 10);
            LedgerFiles.of(leader).spoilSmallOutputs();
            Folders.flipByte(LedgerFiles.of(leader).results().getFirst(), 400_000);
            String large = storeLargeResults(leader);
            cutTheLog(cluster, leader);

            victim.start();
            awaitServed(victim, large);

            sound.stop();
            victim.ada().assertDrawn(small, 2, 10);
            victim.ada().assertDrawn(done, 1, 1000);
        }
    }

    @Test
    void aFollowerWithoutItsDatabaseCatchesUpBeforeItCounts() throws IOException {
        try (Coordinators cluster = start()) {
            Node leader = cluster.leader();
            Node victim = cluster.others(leader).getFirst();
            String done = storeLargeResults(leader);
            cutTheLog(cluster, leader);
            String last = leader.ada().complete(2, 10);
            awaitServed(victim, last);
            victim.stop();
            Files.delete(LedgerFolder.in(victim.stateDir).database());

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

    @Test
    void aResultIsNotAcknowledgedWhileOnlyTheLeaderCanStoreItsFile() throws IOException {
        try (Coordinators cluster = start()) {
            Node leader = cluster.leader();
            for (Node follower : cluster.others(leader)) {
                Path files = LedgerFolder.in(follower.stateDir).files();
                Files.delete(files);
                Files.createFile(files);
            }
            String id = leader.ada().submit("{'script': 'draw', 'args': {'seed': 1, 'rows': 1000, 'cols': 100}}");
            for (Node follower : cluster.others(leader)) {
                follower.awaitRole(ReplicaStatus.Role.STOPPED);
            }
            assertThat(leader.ledger.job(new JobId(id)).orElseThrow().hasEnded())
                    .isFalse();

            leader.stop();
            for (Node follower : cluster.others(leader)) {
                follower.stop();
                Files.delete(LedgerFolder.in(follower.stateDir).files());
                follower.start();
            }
            cluster.leader().ada().awaitEnd(id);
            cluster.leader().ada().assertDrawn(id, 1, 1000);
        }
    }

    private Coordinators start() throws IOException {
        return new Coordinators(
                folder, 3, JobLimits.STANDARD, new Retention(Duration.ofDays(1), 1000, Long.MAX_VALUE, LOG_ENTRIES));
    }

    private static String storeLargeResults(Node leader) {
        leader.ada().complete(0, 7000);
        return leader.ada().complete(1, 7000);
    }

    private static Path draftOfVote(Node node) throws IOException {
        return Folders.named(node.stateDir, "current").getFirst().resolve("raft-meta.tmp");
    }

    private static RaftLog logOf(Node node) throws IOException {
        LedgerMachine machine = node.ledger.replica().machine();
        return machine.getServer().join().getDivision(machine.getGroupId()).getRaftLog();
    }

    /** Until the leader's log has lost all that it holds now, as if the followers that are away had been so for long. */
    public static void cutTheLog(Coordinators cluster, Node leader) throws IOException {
        long end = logOf(leader).getNextIndex();
        for (Node follower : cluster.others(leader)) {
            leader.ledger.replica().rpc().needs().note(RaftPeerId.valueOf(follower.name), Long.MAX_VALUE);
        }
        fillTheLog(cluster, leader);
        await().until(() -> logOf(leader).getStartIndex() > end);
    }

    /** Only a whole segment can be cut from the log. */
    private static void fillTheLog(Coordinators cluster, Node leader) {
        for (int i = 0; i < 4; i++) {
            write(cluster, leader, new Command.Put("filler", new byte[2 << 20])).join();
        }
        confirm(cluster, leader, 2 * LOG_ENTRIES);
        leader.ledger.replica().cutter().cut();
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
