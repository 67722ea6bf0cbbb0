package org.larkspur.coordinator.warmup;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.api.ApiConfig;
import org.larkspur.coordinator.driver.Driver;
import org.larkspur.coordinator.driver.JobResult;
import org.larkspur.coordinator.driver.RunOptions;
import org.larkspur.coordinator.recovery.RecoveryLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Admits and runs made-up jobs on made-up sites, and shakes hands with its own API ({@code journal/0091}). It stands
 * still while there are real jobs, which warm the same code and have a better use for the cores.
 */
public final class CoordinatorWarmUp implements AutoCloseable {
    private static final int ROUNDS = 120;
    private static final Duration PAUSE = Duration.ofSeconds(2);
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorWarmUp.class);

    private final Thread thread;

    public CoordinatorWarmUp(ApiConfig api, BooleanSupplier busy) {
        thread = Thread.ofPlatform().name("warm-up").daemon().start(() -> {
            try {
                Driver driver = new Driver(new SyntheticConsortium());
                for (int round = 0; round < ROUNDS; round++) {
                    while (busy.getAsBoolean()) {
                        Thread.sleep(PAUSE);
                    }
                    Handshake.with(api, round);
                    job(driver, round);
                }
                LOG.info("warmed up");
            } catch (IOException | InterruptedException | RuntimeException e) {
                LOG.info("warming up stopped early, which costs only time: {}", e.toString());
            }
        });
    }

    static JobResult job(Driver driver, int round) throws IOException, InterruptedException {
        try (InputStream script = CoordinatorWarmUp.class.getResourceAsStream("warm-up.dml");
                RecoveryLog log = new RecoveryLog()) {
            Submission submission = new Submission(
                    new AnalystId("nobody"),
                    new String(script.readAllBytes(), StandardCharsets.UTF_8),
                    new TreeMap<>(Map.of("round", (long) round)));
            driver.explain(submission, RunOptions.DEFAULT);
            return driver.run(new AttemptId(new JobId("warm-up"), 1), submission, RunOptions.DEFAULT, log);
        }
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
