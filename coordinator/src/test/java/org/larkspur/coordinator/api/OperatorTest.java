package org.larkspur.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.larkspur.coordinator.Analyst;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.coordinator.jobs.JobLimits;
import org.larkspur.coordinator.ledger.Retention;

/** One job runs at a time. Only ada is an operator. */
@Execution(ExecutionMode.CONCURRENT)
class OperatorTest {
    private static final String JOBS = "/v1/operator/jobs";
    private static final String HOLD = "{'script': 'hold'}";

    private Coordinators cluster;
    private Analyst ada;
    private Analyst bob;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        cluster = new Coordinators(folder, 1, new JobLimits(1, 1, 9, 9, 9, Duration.ofDays(1)), Retention.STANDARD);
        ada = cluster.leader().ada();
        bob = cluster.leader().as("bob");
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void anOperatorListsAndCancelsAnyonesJobsAndSeesNothingOfTheirContent() {
        String done = bob.complete(1, 1);
        String held = bob.submit("{'script': 'hold', 'request_id': 'secret', 'args': {'a': 'secret'}}");

        assertThat(ada.get(JOBS).json().findValuesAsText("id")).containsExactly(held);
        assertThat(ada.get(JOBS + "?analyst=bob").body()).contains(done, held).doesNotContain("secret", "draw");
        assertThat(ada.get("/v1/jobs/" + done + "/outputs/drawn").status()).isEqualTo(404);
        assertThat(ada.delete(JOBS + "/" + held).json().get("state").asText()).isEqualTo("FAILED");
        assertThat(bob.job(held).get("error").toString()).contains("CANCELLED", "an operator");
        assertThat(ada.delete(JOBS + "/" + done).json().get("state").asText()).isEqualTo("COMPLETED");
    }

    @Test
    void nobodyElseMay() {
        String own = bob.submit(HOLD);

        assertThat(List.of(
                        bob.get(JOBS),
                        bob.delete(JOBS + "/" + own),
                        bob.put(JOBS + "/" + own + "/priority", "{'priority': 1}"),
                        bob.put("/v1/operator/analysts/bob/priority", "{'priority': 1}")))
                .allMatch(reply -> reply.status() == 403);
    }

    @Test
    void prioritiesOrderTheQueueAndOutliveTheLeader() throws IOException {
        String running = bob.submit(HOLD);
        String urgent = bob.submit(HOLD);
        String favoured = cluster.leader().as("cy").submit(HOLD);
        await().until(() -> cluster.engine.started.size() == 1);
        ada.put(JOBS + "/" + urgent + "/priority", "{'priority': 9}");
        ada.put("/v1/operator/analysts/cy/priority", "{'priority': 2}");
        for (String wrong : List.of("", "5", "{'priority': 10}", "{'priority': 1.5}", "{'priority': 1, 'a': 1}")) {
            assertThat(ada.put(JOBS + "/" + running + "/priority", wrong).status())
                    .isEqualTo(400);
        }

        cluster.nodes.getFirst().stop();
        cluster.engine.release.countDown();
        cluster.nodes.getFirst().start();
        cluster.leader().as("bob").awaitEnd(running);

        assertThat(cluster.engine.started)
                .map(attempt -> attempt.job().name())
                .containsExactly(running, urgent, favoured, running);
    }
}
