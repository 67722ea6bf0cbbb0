package org.larkspur.coordinator.ledger;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.coordinator.Coordinators;

class LedgerTest {
    @Test
    void aLeaderWhoseHeapWasFullTakesUpAnotherLeaderTerm(@TempDir Path folder) throws IOException {
        AtomicBoolean full = new AtomicBoolean(true);
        LedgerConfig config = new LedgerConfig(
                Coordinators.AUTHORITY.issueToCoordinator("coordinator-1", List.of("127.0.0.1")),
                folder.resolve("state"),
                folder.resolve("mark"),
                Coordinators.freeAddress(),
                Map.of(),
                Retention.STANDARD);
        try (Ledger ledger = new Ledger(config)) {
            ledger.start(new Leadership() {
                @Override
                public void lead(LeaderTerm leaderTerm) {
                    if (full.getAndSet(false)) {
                        throw new OutOfMemoryError("for a moment");
                    }
                }

                @Override
                public void stepDown() {}
            });

            await().atMost(Coordinators.PATIENCE).until(() -> ledger.status().role() == ReplicaStatus.Role.LEADER);
        }
    }
}
