package org.larkspur.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.coordinator.Analyst;
import org.larkspur.coordinator.Analyst.Reply;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.coordinator.Coordinators.Node;

class RelayTest {
    private static final Executor THREADS = Thread::startVirtualThread;

    @Test
    void anAnalystWhoReachesOnlyAFollowerIsServed(@TempDir Path folder) throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Node leader = cluster.leader();
            Node follower = followerOf(leader, cluster);
            Analyst ada = follower.ada().withRelay();

            ada.assertDrawn(ada.complete(1, 5000), 1, 5000);
            Reply accepted = ada.post("/v1/jobs", "{'script': 'hold', 'request_id': 'r'}");
            String held = accepted.json().get("id").asText();
            assertThat(accepted.headers().firstValue("Location")).contains("/v1/jobs/" + held);
            assertThat(leader.ada().submit("{'script': 'hold', 'request_id': 'r'}"))
                    .isEqualTo(held);
            assertThat(follower.as("bob").withRelay().get("/v1/jobs/" + held).errorCode())
                    .isEqualTo("NOT_FOUND");
            assertThat(follower.as("mallory").withRelay().get("/v1/jobs").status())
                    .isEqualTo(401);
            assertThat(ada.put("/v1/operator/analysts/bob/priority", "{'priority': 3}")
                            .body())
                    .isEqualTo(leader.ada()
                            .put("/v1/operator/analysts/bob/priority", "{'priority': 3}")
                            .body());

            // More than the ledger's port has places for coordinators.
            List<CompletableFuture<String>> waits = IntStream.range(0, 100)
                    .mapToObj(_ -> CompletableFuture.supplyAsync(
                            () -> ada.awaitEnd(held).get("state").asText(), THREADS))
                    .toList();
            assertThat(ada.get("/v1/jobs/" + held + "?wait=2").status()).isEqualTo(200);
            assertThat(ada.delete("/v1/jobs/" + held).status()).isEqualTo(200);
            assertThat(waits)
                    .extracting(CompletableFuture::join)
                    .containsOnly(leader.ada().job(held).get("state").asText());
            assertThat(leader.leads()).isTrue();
        }
    }

    @Test
    void aWaitOnALeaderThatFallsSilentEndsWithTheElection(@TempDir Path folder) throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Node leader = cluster.leader();
            Analyst ada = followerOf(leader, cluster).ada().withRelay();
            String held = ada.submit("{'script': 'hold'}");

            leader.cut(true);

            assertThat(ada.get("/v1/jobs/" + held + "?wait=600").errorCode()).isEqualTo("UNAVAILABLE");
            await().until(() -> ada.get("/v1/jobs/" + held).status() == 200);
        }
    }

    private static Node followerOf(Node leader, Coordinators cluster) {
        Node follower = cluster.others(leader).getLast();
        await().until(() -> follower.ada().withRelay().get("/v1/jobs").status(), status -> status != 503);
        return follower;
    }
}
