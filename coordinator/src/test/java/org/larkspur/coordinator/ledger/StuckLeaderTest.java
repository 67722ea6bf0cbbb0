package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.coordinator.Coordinators.Node;

@Execution(ExecutionMode.CONCURRENT)
class StuckLeaderTest {
    @Test
    void anotherLeadsWhileALeaderThatIsStoppingWaitsForItsDisk(@TempDir Path folder) throws Exception {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Node stuck = cluster.leader();
            CompletableFuture<Void> disk = new CompletableFuture<>();
            Replica replica = stuck.ledger.replica();
            replica.own(disk::join);
            Thread stopping = Thread.ofPlatform().start(() -> {
                try {
                    stuck.ledger.close();
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
            try {
                await().atMost(Coordinators.PATIENCE)
                        .until(() -> cluster.others(stuck).stream()
                                .anyMatch(node -> node.ledger.status().role() == ReplicaStatus.Role.LEADER));
            } finally {
                disk.complete(null);
                stopping.join();
            }
        }
    }

    @Test
    void anotherLeadsOnceAStallIsNoticedThoughNothingIsClosed(@TempDir Path folder) throws Exception {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Node stuck = cluster.leader();
            Replica replica = stuck.ledger.replica();

            // As a write to a pack that waits for the disk.
            synchronized (replica.machine().table()) {
                var _ = replica.append(new LedgerEntry(0, new Command.Confirm(), Map.of()));

                checkUntilAnotherLeads(cluster, stuck);
            }
        }
    }

    @Test
    void anotherLeadsIfTheDiskStallsAsTheLeaderTakesUpItsJobs(@TempDir Path folder) throws Exception {
        CompletableFuture<Void> disk = new CompletableFuture<>();
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            try {
                checkUntilAnotherLeads(cluster, stallAsATermBegins(cluster, disk));
            } finally {
                disk.complete(null);
            }
        }
    }

    @Test
    void aLedgerFallsSilentBeforeItWaitsForItsOwnThread(@TempDir Path folder) throws Exception {
        CompletableFuture<Void> disk = new CompletableFuture<>();
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Thread stopping = null;
            try {
                Ledger stuck = stallAsATermBegins(cluster, disk).ledger;
                Thread started = Thread.ofPlatform().start(() -> {
                    try {
                        stuck.close();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                });
                stopping = started;
                await().atMost(Coordinators.PATIENCE).until(() -> started.getState() == Thread.State.WAITING);

                assertThat(stuck.status().role()).isEqualTo(ReplicaStatus.Role.STOPPED);
            } finally {
                disk.complete(null);
                if (stopping != null) {
                    stopping.join();
                }
            }
        }
    }

    /** Returns the first coordinator to begin a new leader term, which then waits for the disk. */
    private static Node stallAsATermBegins(Coordinators cluster, CompletableFuture<Void> disk) {
        CompletableFuture<Node> stuck = new CompletableFuture<>();
        Node leader = cluster.leader();
        for (Node node : cluster.nodes) {
            node.beforeLeading = () -> {
                if (stuck.complete(node)) {
                    disk.join();
                }
            };
        }
        // The first makes the present term void, and the leader finds that out when it confirms its lead.
        leader.ledger
                .replica()
                .append(new LedgerEntry(0, new Command.Inaugurate(0), Map.of()))
                .exceptionally(_ -> null)
                .join();
        leader.ada().get("/v1/jobs");
        await().atMost(Coordinators.PATIENCE).until(stuck::isDone);
        return stuck.join();
    }

    /** Each check stands for a second. */
    private static void checkUntilAnotherLeads(Coordinators cluster, Node stuck) {
        await().pollInterval(Duration.ofMillis(10))
                .atMost(Coordinators.PATIENCE)
                .until(() -> {
                    stuck.ledger.replica().checkProgress();
                    return cluster.others(stuck).stream().anyMatch(Node::leads);
                });
    }
}
