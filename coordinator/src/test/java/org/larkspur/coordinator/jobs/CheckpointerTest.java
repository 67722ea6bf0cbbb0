package org.larkspur.coordinator.jobs;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.coordinator.ScriptedEngine;
import org.larkspur.coordinator.driver.RunOptions;
import org.larkspur.coordinator.ledger.LeaderTerm;
import org.larkspur.coordinator.ledger.Leadership;
import org.larkspur.coordinator.ledger.Ledger;
import org.larkspur.coordinator.ledger.LedgerConfig;
import org.larkspur.coordinator.ledger.NotLeading;
import org.larkspur.coordinator.ledger.Retention;
import org.larkspur.coordinator.recovery.RecoveryLog;
import org.larkspur.protocol.ProtocolVersion;
import org.larkspur.protocol.Wire.RecoveryPiece;

@Timeout(120)
class CheckpointerTest {
    @Test
    void aPieceThatWasNotStoredIsNotCalledDurableWhateverWentWrong(@TempDir Path folder) throws Exception {
        LedgerConfig config = new LedgerConfig(
                Coordinators.AUTHORITY.issueToCoordinator("coordinator-1", List.of("127.0.0.1")),
                folder.resolve("state"),
                folder.resolve("mark"),
                Coordinators.freeAddress(),
                Map.of(),
                Retention.STANDARD);
        CompletableFuture<LeaderTerm> term = new CompletableFuture<>();
        try (Ledger ledger = new Ledger(config)) {
            ledger.start(new Leadership() {
                @Override
                public void lead(LeaderTerm leaderTerm) {
                    term.complete(leaderTerm);
                }

                @Override
                public void stepDown() {}
            });
            Checkpointer checkpointer = new Checkpointer(term.get());
            AttemptId attempt = new AttemptId(new JobId("waits"), 1);
            RecoveryLog log = new RecoveryLog();
            checkpointer.add(attempt, log);
            checkpointer.add(new AttemptId(new JobId("fails"), 1), tooLargeForAnEntry());
            Submission submission = new Submission(new AnalystId("ada"), "stop", new TreeMap<>(Map.of("stores", 1.0)));
            FutureTask<?> job = new FutureTask<>(
                    () -> new ScriptedEngine().run(attempt, submission, new RunOptions(1e-9, Map.of()), log));
            Thread thread = Thread.ofPlatform().daemon().start(job);
            await().atMost(Coordinators.PATIENCE)
                    .until(() -> log.isOpen() && thread.getState() == Thread.State.WAITING);

            // A piece that nobody waits for is due only after a second.
            Thread.sleep(1100);
            assertThatThrownBy(checkpointer::storeWhatIsDue).isInstanceOf(IllegalArgumentException.class);

            assertThatThrownBy(job::get).hasCauseInstanceOf(NotLeading.class);
            assertThatThrownBy(term.get()::confirm).isInstanceOf(NotLeading.class);
        }
    }

    private static RecoveryLog tooLargeForAnEntry() {
        byte[] piece = RecoveryPiece.newBuilder()
                .setState(RecoveryPiece.State.newBuilder()
                        .setProtocol(ProtocolVersion.CURRENT)
                        .addDatasets("x".repeat(LeaderTerm.MAX_ATTACHED_BYTES)))
                .build()
                .toByteArray();
        return RecoveryLog.resuming(1, _ -> piece).orElseThrow();
    }
}
