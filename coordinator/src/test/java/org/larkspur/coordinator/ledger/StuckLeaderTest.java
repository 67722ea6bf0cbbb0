package org.larkspur.coordinator.ledger;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.coordinator.Coordinators.Node;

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
}
