package org.larkspur.coordinator.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.coordinator.ScriptedEngine;
import org.larkspur.coordinator.driver.RunOptions;
import org.larkspur.coordinator.ledger.Job;
import org.larkspur.coordinator.ledger.Ledger;
import org.larkspur.coordinator.ledger.LedgerConfig;
import org.larkspur.coordinator.ledger.ReplicaStatus;
import org.larkspur.coordinator.ledger.Retention;

class NoThreadTest {
    private static final AnalystId ADA = new AnalystId("ada");
    private static final JobRequest DRAW =
            new JobRequest(new Submission(ADA, "draw", new TreeMap<>()), new RunOptions(1e-9, Map.of()));

    @ParameterizedTest(name = "after {0} faults in the periodic review")
    @ValueSource(ints = {0, 1})
    void aJobForWhichThereIsNoThreadWaitsForOneAndCanBeCancelled(int faults, @TempDir Path folder) throws Exception {
        ScriptedEngine engine = new ScriptedEngine();
        engine.faultyLooks.set(faults);
        AtomicBoolean refused = new AtomicBoolean(true);
        ThreadFactory threads = work -> {
            if (refused.get()) {
                throw new OutOfMemoryError("unable to create native thread");
            }
            return Attempt.DEEP_THREADS.newThread(work);
        };
        LedgerConfig config = new LedgerConfig(
                Coordinators.AUTHORITY.issueToCoordinator("coordinator-1", List.of("127.0.0.1")),
                folder.resolve("state"),
                folder.resolve("mark"),
                Coordinators.freeAddress(),
                Map.of(),
                Retention.STANDARD);
        try (Ledger ledger = new Ledger(config);
                Jobs jobs = new Jobs(ledger, folder, engine, JobLimits.STANDARD, _ -> Optional.empty(), threads)) {
            ledger.start(jobs);
            await().atMost(Coordinators.PATIENCE).until(() -> ledger.status().role() == ReplicaStatus.Role.LEADER);
            JobId cancelled = jobs.submit(DRAW, null);
            JobId patient = jobs.submit(DRAW, null);

            assertThat(jobs.status(ADA, patient, Duration.ZERO).orElseThrow().waitingFor())
                    .hasValueSatisfying(reason -> assertThat(reason).contains("a thread"));
            assertThat(jobs.cancel(ADA, cancelled).orElseThrow().job().outcome())
                    .isEqualTo(Job.Outcome.FAILED);
            await().atMost(Coordinators.PATIENCE).until(() -> engine.faultyLooks.get() == 0);
            refused.set(false);

            assertThat(jobs.status(ADA, patient, Coordinators.PATIENCE)
                            .orElseThrow()
                            .job()
                            .outcome())
                    .isEqualTo(Job.Outcome.COMPLETED);
        }
    }
}
