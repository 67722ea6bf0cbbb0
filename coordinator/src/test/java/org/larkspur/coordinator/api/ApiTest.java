package org.larkspur.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.library.Procedures;
import org.larkspur.coordinator.Analyst;
import org.larkspur.coordinator.Analyst.Reply;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.coordinator.driver.RunOptions;
import org.larkspur.coordinator.jobs.JobRequest;

@Execution(ExecutionMode.CONCURRENT)
class ApiTest {
    @TempDir
    Path folder;

    private Coordinators cluster;
    private Analyst ada;

    @BeforeEach
    void start() throws IOException {
        cluster = new Coordinators(folder, 1);
        ada = cluster.leader().ada();
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void aCompletedJobShowsWhereItsResultCameFrom() {
        JsonNode job = ada.awaitEnd(ada.submit("{'script': 'draw'}"));

        assertThat(job.get("state").asText()).isEqualTo("COMPLETED");
        assertThat(job.get("attempt").asInt()).isEqualTo(1);
        assertThat(job.get("versions")).hasToString("{\"lender-01\":\"v1\"}");
        assertThat(job.get("outputs")).hasToString("[\"attempt\",\"drawn\",\"out/last\"]");
        assertThat(job.get("printed")).hasToString("[\"done\"]");
        assertThat(job.at("/stats/round_trips").asInt()).isEqualTo(3);
        assertThat(job.at("/estimated_error/drawn").asDouble()).isEqualTo(1e-13);
        assertThat(job.has("error")).isFalse();
    }

    @Test
    void onlyACoordinatorsOwnPageMayCallFromABrowser() throws IOException, InterruptedException {
        String own = ada.get("/coordinators").json().at("/coordinators/0").asText();

        assertThat(originAllowedOnRequestOf(own)).contains(own);
        for (String other : List.of("https://evil.example", own + "0", own.replace("https", "http"), "null")) {
            assertThat(originAllowedOnRequestOf(other)).isEmpty();
        }
    }

    private Optional<String> originAllowedOnRequestOf(String origin) throws IOException, InterruptedException {
        HttpRequest preflight = HttpRequest.newBuilder(ada.api().resolve("/v1/jobs"))
                .method("OPTIONS", HttpRequest.BodyPublishers.noBody())
                .header("Origin", origin)
                .build();
        return ada.http()
                .send(preflight, HttpResponse.BodyHandlers.discarding())
                .headers()
                .firstValue("Access-Control-Allow-Origin");
    }

    @Test
    void outputsComeBackBitForBitWhateverTheirSize() {
        for (int rows : new int[] {0, 1, 1966, 1967, 6000}) {
            String id = ada.complete(rows, rows);
            ada.assertDrawn(id, rows, rows);
            assertThat(ada.get("/v1/jobs/" + id + "/outputs/out/last").body())
                    .isEqualTo("{\"rows\":1,\"cols\":2,\"values\":[-0.0,0.1]}");
            assertThat(ada.get("/v1/jobs/" + id + "/outputs/out%2Flast").status())
                    .isEqualTo(200);
        }
    }

    @Test
    void argumentsAndOptionsReachTheEngineWithTheirTypes() {
        String id = ada.submit("""
                {'script': 'draw', 'tolerance': 1e-6, 'force': {'gram': 'keep'},
                 'args': {'n': 3, 'big': 9007199254740993, 'whole': 2.0, 'on': true, 'X': 'loans', 'text': '3'}}""");
        ada.awaitEnd(id);

        JobRequest request = cluster.engine.requests.get(new JobId(id));
        assertThat(request.submission().analyst().name()).isEqualTo("ada");
        assertThat(request.options()).isEqualTo(new RunOptions(1e-6, Map.of("gram", "keep")));
        assertThat(request.submission().args())
                .isEqualTo(
                        Map.of("n", 3L, "big", 9007199254740993L, "whole", 2.0, "on", true, "X", "loans", "text", "3"));
    }

    @Test
    void aRefusedScriptIsNeverAccepted() {
        Reply reply = ada.post("/v1/jobs", "{'script': 'nonsense'}");

        assertThat(reply.status()).isEqualTo(422);
        assertThat(reply.json().get("error"))
                .hasToString(
                        "{\"code\":\"SCRIPT_ERROR\",\"message\":\"unknown word\",\"line\":7,\"hint\":\"Try draw.\"}");
        assertThat(ada.get("/v1/jobs").json().get("jobs")).isEmpty();
    }

    @Test
    void aFailureKeepsItsNameButAFaultKeepsItsText() {
        assertThat(ada.awaitEnd(ada.submit("{'script': 'stop'}")).get("error"))
                .hasToString("{\"code\":\"TOO_FEW_ROWS\",\"message\":\"too few\",\"line\":3,\"hint\":\"Widen it.\"}");

        JsonNode crashed = ada.awaitEnd(ada.submit("{'script': 'crash'}"));
        assertThat(crashed.at("/error/code").asText()).isEqualTo("INTERNAL");
        assertThat(crashed.toString()).doesNotContain("secret", "AssertionError");

        Reply tripped = ada.post("/v1/explain", "{'script': 'trip'}");
        assertThat(tripped.errorCode()).isEqualTo("INTERNAL");
        assertThat(tripped.body()).doesNotContain("secret", "StackOverflow");
    }

    @Test
    void aRequestIdIsRefusedForAnotherScriptOrOtherArguments() throws Exception {
        String id = ada.submit("{'script': 'draw', 'args': {'rows': 2, 'x': 0.5, 'y': 1e3}, 'request_id': 'once'}");

        for (String other : List.of(
                "'script': 'hold', 'args': {'rows': 2, 'x': 0.5, 'y': 1e3}",
                "'script': 'draw', 'args': {'rows': 3, 'x': 0.5, 'y': 1e3}",
                "'script': 'draw'")) {
            Analyst.Reply refused = ada.post("/v1/jobs", "{" + other + ", 'request_id': 'once'}");
            assertThat(refused.status()).isEqualTo(409);
            assertThat(refused.json().path("error").toString()).contains("REQUEST_ID_REUSED", id);
        }
        assertThat(ada.submit("{'args': {'y': 1000.0, 'x': 0.5, 'rows': 2}, 'script': 'draw', 'request_id': 'once'}"))
                .isEqualTo(id);
    }

    @Test
    void aRequestThatIsSentAgainNeedsItsModelsJobNoLonger() throws Exception {
        Submission stored = new Submission(
                new AnalystId("ada"),
                Procedures.expand("library:validate"),
                new TreeMap<>(Map.of("model", "job:gone round at lender-01; model_beta 1x1 0.5")));
        JobId first = cluster.leader().jobs.submit(new JobRequest(stored, RunOptions.DEFAULT), "r");
        String body = "{'script': 'library:validate', 'args': {'model': 'job:%s'}, 'request_id': '%s'}";

        assertThat(ada.submit(body.formatted("gone", "r"))).isEqualTo(first.name());
        assertThat(ada.post("/v1/jobs", body.formatted("gone", "new")).status()).isEqualTo(422);
        assertThat(ada.post("/v1/jobs", body.formatted("go", "r")).status()).isEqualTo(422);
    }

    @Test
    void aCallOfAProcedureGetsItsJobAgainThoughTheTextHasChanged() throws Exception {
        String earlier = Procedures.TEXTS.get("ridge_cg").lines().findFirst().orElseThrow();
        String rest = "', 'args': {'data': 'loans'}, 'request_id': 'once'}";
        String id = ada.submit("{'script': '" + earlier + rest);

        assertThat(ada.submit("{'script': 'library:ridge_cg" + rest)).isEqualTo(id);
        assertThat(ada.post("/v1/jobs", "{'script': 'library:count" + rest).status())
                .isEqualTo(409);
        assertThat(Procedures.TEXTS.values())
                .extracting(text -> text.lines().findFirst())
                .doesNotHaveDuplicates();
    }

    @Test
    void oneRequestIdMakesOneJobForEachAnalystEvenInARace() throws Exception {
        String body = "{'script': 'draw', 'request_id': 'r'}";
        Set<String> ids = new HashSet<>();
        try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<String> id :
                    clients.invokeAll(Collections.<Callable<String>>nCopies(40, () -> ada.submit(body)))) {
                ids.add(id.get());
            }
        }

        assertThat(ids).hasSize(1);
        assertThat(cluster.engine.planned).hasValue(1);
        ada.awaitEnd(ids.iterator().next());
        assertThat(cluster.engine.started).hasSize(1);
        assertThat(cluster.leader().as("bob").submit(body)).isNotIn(ids);
    }

    @Test
    void anotherAnalystsJobDoesNotExist() {
        String held = ada.submit("{'script': 'hold'}");
        String done = ada.complete(1, 1);
        Analyst bob = cluster.leader().as("bob");
        String nothing = bob.get("/v1/jobs/nothing").body();

        for (String id : List.of(held, done)) {
            for (String path : List.of("", "?wait=60", "/plan", "/outputs/drawn")) {
                assertThat(bob.get("/v1/jobs/" + id + path))
                        .extracting(Reply::status, Reply::body)
                        .containsExactly(404, nothing);
            }
            assertThat(bob.delete("/v1/jobs/" + id).status()).isEqualTo(404);
        }
        assertThat(bob.get("/v1/jobs").json().get("jobs")).isEmpty();
        assertThat(ada.job(held).has("error")).isFalse();
    }

    @Test
    void aTokenAsLongAsOneWithHundredsOfGroupsIsJudged() {
        Analyst stranger = new Analyst(ada.http(), ada.api(), "x".repeat(20_000));

        assertThat(stranger.get("/v1/jobs").status()).isEqualTo(401);
    }

    @Test
    void aTokenStopsWorkingWhenItsLineIsRemoved() throws IOException {
        assertThat(cluster.leader().as(null).get("/v1/jobs").status()).isEqualTo(401);
        assertThat(cluster.leader().as("eve").get("/v1/jobs").status()).isEqualTo(401);
        assertThat(ada.get("/v1/jobs").status()).isEqualTo(200);

        cluster.admit("eve");

        assertThat(ada.get("/v1/jobs").status()).isEqualTo(401);
        assertThat(cluster.leader().as("eve").get("/v1/jobs").status()).isEqualTo(200);
    }

    @Test
    void cancellingEndsARunningJobAndLeavesAnEndedOneAlone() {
        String held = ada.submit("{'script': 'hold'}");
        await().until(() -> cluster.engine.started.size() == 1);
        JsonNode running = ada.get("/v1/jobs/" + held + "?wait=0.05").json();
        assertThat(running.get("state").asText()).isEqualTo("RUNNING");
        assertThat(running.at("/stats/bytes_from_sites").asInt()).isEqualTo(100);
        assertThat(ada.get("/v1/jobs/" + held + "/outputs/drawn").status()).isEqualTo(409);

        assertThat(ada.delete("/v1/jobs/" + held).errorCode()).isEqualTo("CANCELLED");
        await().until(() -> cluster.engine.interrupted.size() == 1);
        assertThat(ada.job(held).get("state").asText()).isEqualTo("FAILED");

        String done = ada.complete(1, 1);
        assertThat(ada.delete("/v1/jobs/" + done).json().get("state").asText()).isEqualTo("COMPLETED");
    }

    @Test
    void aCancelledJobIsRepeatedOnlyOnTheCurrentVersions() {
        String held = ada.submit("{'script': 'hold'}");
        await().until(() -> ada.job(held).path("versions").has("lender-01"));
        ada.delete("/v1/jobs/" + held);
        String done = ada.complete(1, 1);
        String once = "/v1/jobs/" + held + "/repeat?request_id=once";
        String repeat = ada.post(once, "").json().get("id").asText();
        ada.delete("/v1/jobs/" + repeat);

        cluster.letTheLenderPublish();

        assertThat(ada.post(once, "").json().path("id").asText()).isEqualTo(repeat);
        assertThat(ada.post("/v1/jobs/" + repeat + "/repeat", "").errorCode()).isEqualTo("VERSION_UNAVAILABLE");
        assertThat(ada.post("/v1/jobs/" + held + "/repeat", "").errorCode()).isEqualTo("VERSION_UNAVAILABLE");
        assertThat(ada.post("/v1/jobs/" + done + "/repeat", "").status()).isEqualTo(202);
    }

    @Test
    void aBurstRunsAllAtOnceAndItsLongPollsBlockNobody() throws Exception {
        // The first poll must outlast the whole burst's arrival, and all that follows.
        Duration poll = Duration.ofMinutes(10);
        try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<JsonNode>> ends = IntStream.range(0, 300)
                    .mapToObj(i -> cluster.leader().as(i % 2 == 0 ? "ada" : "bob"))
                    .map(analyst -> clients.submit(() -> analyst.awaitEnd(analyst.submit("{'script': 'hold'}"), poll)))
                    .toList();
            try {
                await().atMost(poll.dividedBy(3)).until(() -> cluster.engine.started.size() == 300);
                cluster.leader().as("cy").complete(1, 1);
            } finally {
                cluster.engine.release.countDown();
            }

            for (Future<JsonNode> end : ends) {
                assertThat(end.get().get("state").asText()).isEqualTo("COMPLETED");
            }
        }
    }

    @Test
    void theCatalogShowsNeitherMeanKeysNorTheirDigests() {
        assertThat(ada.get("/v1/datasets").body().replace('"', '\'')).isEqualTo("""
                {'datasets':[{'name':'loans','rows':1000,'columns':['rate','term'],\
                'schema':[{'name':'rate','kind':'number','levels':[]},{'name':'term','kind':'number','levels':[]}],\
                'federation_map':[{'site':'lender-01','version':'v1','first_row':0,'rows':1000,'least_lenders':1}],'same_keys_as':[]}]}""");
    }

    @Test
    void aLeaderWhoseCertificateHasExpiredIsNotReady() throws IOException {
        Coordinators.Node node = cluster.leader();
        node.stop();
        node.certifiedUntil = Instant.EPOCH;
        node.start();

        Reply health = cluster.leader().ada().get("/health");

        assertThat(health.status()).isEqualTo(503);
        assertThat(health.json().path("ready")).hasToString("false");
        assertThat(health.json().path("certificate_expired")).hasToString("true");
    }

    @Test
    void nothingIsPlannedWhileASiteHasNeverAnnounced() {
        assertThat(ada.get("/health").status()).isEqualTo(200);
        cluster.forgetTheLender();

        assertThat(ada.get("/health").status()).isEqualTo(503);
        assertThat(ada.post("/v1/jobs", "{'script': 'draw'}").body()).contains("UNAVAILABLE", "lender-01");
    }
}
