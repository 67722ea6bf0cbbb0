package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.Analyst;
import org.larkspur.coordinator.Analyst.Reply;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.coordinator.Coordinators.Node;
import org.larkspur.protocol.ProtocolVersion;
import org.larkspur.protocol.identity.Authority;
import org.larkspur.protocol.identity.Credentials;

/** Three coordinators whose disks are sound. Most of the time goes on waiting for elections, so tests share it. */
@Execution(ExecutionMode.CONCURRENT)
class FailoverTest {
    @TempDir
    Path folder;

    private Coordinators cluster;
    private Node first;

    @BeforeEach
    void start() throws IOException {
        cluster = new Coordinators(folder, 3);
        first = cluster.leader();
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void aFollowerServesEndedJobsAndRelaysAllElse() {
        Node follower = cluster.others(first).getFirst();
        String held = first.ada().submit("{'script': 'hold'}");
        String done = first.ada().complete(1, 10);
        await().until(() -> follower.ada().get("/v1/jobs/" + done).status() == 200);

        follower.ada().assertDrawn(done, 1, 10);
        for (String path : List.of("/v1/jobs/unknown", "/v1/jobs", "/v1/datasets", "/v1/jobs?limit=x")) {
            Reply direct = first.ada().get(path);
            assertThat(follower.ada().get(path).status()).isIn(503, 400);
            assertThat(follower.ada().withRelay().get(path))
                    .extracting(Reply::status)
                    .isEqualTo(direct.status());
        }
        assertThat(follower.ada().withRelay().job(held).get("id").asText()).isEqualTo(held);
    }

    @Test
    void theNextLeaderCarriesOnWhereAKilledOneStopped() throws IOException {
        String done = first.ada().complete(1, 5000);
        String held = first.ada().submit("{'script': 'hold', 'request_id': 'r'}");
        await().until(() -> cluster.engine.started.size() == 2);

        first.stop();
        Analyst ada = cluster.leader().ada();
        cluster.engine.release.countDown();

        ada.assertDrawn(done, 1, 5000);
        assertThat(ada.submit("{'script': 'hold', 'request_id': 'r'}")).isEqualTo(held);
        assertThat(ada.awaitEnd(held).get("attempt").asInt()).isEqualTo(2);
        assertThat(cluster.terms).isSorted().doesNotHaveDuplicates();
    }

    @Test
    void anAttemptThatHasStoredItsPinsIsResumedUnlessAVersionIsGone() throws IOException {
        String resumed = first.ada().submit("{'script': 'persist', 'request_id': 'r'}");
        String lost = first.ada().submit("{'script': 'hold'}");
        await().until(() ->
                Stream.of(resumed, lost).allMatch(id -> first.ledger.pieces(new JobId(id), Document.RECOVERY) > 0));

        first.stop();
        Node next = cluster.leader();
        cluster.engine.release.countDown();

        assertThat(next.ada().awaitEnd(resumed).get("attempt").asInt()).isEqualTo(1);
        assertThat(next.ada().job(resumed).at("/versions/lender-01").asText()).isEqualTo("v1");
        assertThat(next.ada().awaitEnd(lost).get("attempt").asInt()).isEqualTo(2);
        assertThat(next.ada().job(lost).at("/versions/lender-01").asText()).isEqualTo("v2");
        assertThat(List.of(resumed, lost)).allMatch(id -> next.ledger.pieces(new JobId(id), Document.RECOVERY) == 0);
        assertThat(next.ada()
                        .post("/v1/jobs", "{'script': 'draw', 'request_id': 'r'}")
                        .status())
                .isEqualTo(409);
    }

    @Test
    void anAttemptIsClosedAtTheSitesOnlyByTheLeaderThatStoresItsResult() {
        String id = first.ada().submit("{'script': 'persist'}");
        await().until(() -> first.ledger.pieces(new JobId(id), Document.RECOVERY) > 0);

        first.cut(true);
        cluster.engine.release.countDown();
        Node next = cluster.leaderAmong(cluster.others(first));

        assertThat(next.ada().awaitEnd(id).get("state").asText()).isEqualTo("COMPLETED");
        await().until(() -> !first.leads() && !cluster.engine.closed.isEmpty());
        assertThat(cluster.engine.started).hasSize(2);
        assertThat(cluster.engine.closed).hasSize(1);
    }

    @Test
    void anAttemptThatFailsOrIsCancelledIsClosedAtTheSites() {
        String failed = first.ada().submit("{'script': 'stop'}");
        String cancelled = first.ada().submit("{'script': 'hold'}");
        await().until(() -> cluster.engine.started.size() == 2);

        first.ada().delete("/v1/jobs/" + cancelled);

        await().untilAsserted(() -> assertThat(cluster.engine.closed)
                .map(attempt -> attempt.job().name())
                .containsExactlyInAnyOrder(failed, cancelled));
    }

    @Test
    void aCoordinatorOfAnotherVersionIsTurnedAwayAndNamedInTheHealth() throws IOException {
        String peer = cluster.others(first).getFirst().name;
        cluster.others(first).getFirst().stop();
        ProtocolVersion newer = new ProtocolVersion(ProtocolVersion.CURRENT + 1);

        try (PeerClient client = new PeerClient(
                first.name,
                first.ledgerAddress,
                Coordinators.AUTHORITY.issueToCoordinator(peer, List.of()).sslContext(),
                newer,
                List::of)) {
            assertThatThrownBy(() -> client.call(PeerCall.REPORT, new byte[0])).hasMessageContaining("another version");
        }

        assertThat(newer.mismatches()).containsOnlyKeys(first.name);
        await().until(() ->
                first.ada().get("/health").json().path("protocol_mismatches").has(peer));
    }

    @Test
    void aLeaderThatIsCutOffAcknowledgesNothingAndDeniesNothing() throws Exception {
        String held = first.ada().submit("{'script': 'hold'}");
        await().until(() -> cluster.engine.started.size() == 1);

        first.cut(true);
        cluster.engine.release.countDown();
        List<Callable<Reply>> requests = List.of(
                () -> first.ada().post("/v1/jobs", "{'script': 'draw'}"),
                () -> first.ada().get("/v1/jobs/" + held),
                () -> first.ada().get("/v1/jobs/" + held + "?wait=60"),
                () -> first.ada().get("/v1/jobs/" + held + "/outputs/drawn"),
                () -> first.ada().delete("/v1/jobs/" + held),
                () -> first.ada().get("/v1/jobs/unknown"));
        try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Reply> reply : clients.invokeAll(requests)) {
                assertThat(reply.get().status()).isEqualTo(503);
            }
        }
        JsonNode ended = cluster.leaderAmong(cluster.others(first)).ada().awaitEnd(held);
        assertThat(ended.get("state").asText()).isEqualTo("COMPLETED");
        assertThat(ended.get("attempt").asInt()).isEqualTo(2);

        first.cut(false);
        await().atMost(Coordinators.PATIENCE)
                .until(() -> first.ada().get("/v1/jobs/" + held).status() == 200);
        assertThat(first.ada().job(held)).isEqualTo(ended);
        assertThat(first.ada().get("/v1/jobs/" + held + "/outputs/attempt").body())
                .contains("[2.0]");
    }

    @Test
    void aLeaderThatIsCutOffStepsDownThoughJobsKeepComing() {
        first.cut(true);
        try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                await().atMost(Coordinators.PATIENCE)
                        .pollInterval(Duration.ofMillis(200))
                        .until(() -> {
                            clients.execute(() -> first.ada().post("/v1/jobs", "{'script': 'draw'}"));
                            return !first.ledger.replica().info().isLeader();
                        });
            } finally {
                first.cut(false);
            }
        }
    }

    @Test
    void afterAllAreKilledAnyTwoComeBackByThemselves() throws IOException {
        String done = first.ada().complete(1, 10);
        String held = first.ada().submit("{'script': 'hold'}");
        for (Node node : cluster.nodes) {
            node.stop();
        }

        for (Node node : cluster.others(first)) {
            node.start();
        }
        cluster.engine.release.countDown();

        Analyst ada = cluster.leader().ada();
        ada.assertDrawn(done, 1, 10);
        assertThat(ada.awaitEnd(held).get("state").asText()).isEqualTo("COMPLETED");
    }

    /** Holding a mark's lock stalls its coordinator just where a slow sync would. */
    @Test
    void stalledDisksCauseNoElection() throws InterruptedException {
        String held = first.ada().submit("{'script': 'hold'}");
        await().until(() -> cluster.engine.started.size() == 1);

        synchronized (cluster.nodes.get(0).ledger.mark()) {
            synchronized (cluster.nodes.get(1).ledger.mark()) {
                synchronized (cluster.nodes.get(2).ledger.mark()) {
                    cluster.engine.release.countDown();
                    Thread.sleep(Duration.ofSeconds(9));
                }
            }
        }

        assertThat(first.ada().awaitEnd(held).path("state").asText()).isEqualTo("COMPLETED");
        assertThat(cluster.terms).hasSize(1);
    }

    @Test
    void onlyAFellowCoordinatorIsAnsweredOnTheLedgerPort() throws IOException {
        String fellow = cluster.others(first).getFirst().name;
        Authority authority = Coordinators.AUTHORITY;
        Credentials genuine = authority.issueToCoordinator(fellow, List.of("127.0.0.1"));
        Credentials foreign = Authority.create().issueToCoordinator(fellow, List.of("127.0.0.1"));

        assertThat(PeerReport.decode(call(genuine)).ids()).containsExactly(LedgerId.FIRST);
        for (Credentials impostor : List.of(
                authority.issueToSite(fellow),
                authority.issueToCoordinator("coordinator-9", List.of("127.0.0.1")),
                new Credentials(genuine.trust(), foreign.certificate(), foreign.key()))) {
            assertThatThrownBy(() -> call(impostor)).isInstanceOf(IOException.class);
        }
    }

    private byte[] call(Credentials caller) throws IOException {
        try (PeerClient client =
                new PeerClient(first.name, first.ledgerAddress, caller.sslContext(), new ProtocolVersion(), List::of)) {
            return client.call(PeerCall.REPORT, new byte[0]);
        }
    }
}
