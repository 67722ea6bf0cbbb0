package org.larkspur.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.coordinator.Analyst;
import org.larkspur.coordinator.Analyst.Reply;
import org.larkspur.coordinator.Coordinators;

/** Holds the server to its description: with every route in turn, and then with seeded nonsense. */
class OpenApiTest {
    private static final String VALID = """
            {"script": "draw", "args": {"rows": 2, "X": "loans"}, "request_id": "r", "tolerance": 1e-9, "force": {"a": "b"}}""";
    private static final List<String> VALUES = List.of(
            "null",
            "true",
            "0",
            "-1",
            "0.5",
            "1e300",
            "99999999999999999999999",
            "[]",
            "{}",
            "[[1]]",
            "\"\"",
            "\"draw\"",
            "\"stop\"",
            "\"\\u0000\\ud800<b>\"",
            "{\"a\": \"b\"}",
            "{\"a\": 1, \"b\": false}",
            "{\"a\": null}",
            "{\"a\": {}}",
            "{\"" + "n".repeat(300) + "\": \"b\"}",
            "\"" + "x".repeat(300) + "\"",
            "{\"a\": \"" + "x".repeat(9000) + "\"}");
    private static final List<String> SEGMENTS = List.of(
            "v1",
            "jobs",
            "outputs",
            "plan",
            "sites",
            "anchor",
            "drawn",
            "",
            ".",
            "..",
            "%2e%2e",
            "%00",
            "%2F",
            "%C3%28",
            "%0d%0aX:y",
            "*",
            ";a=b",
            "x".repeat(200),
            "x".repeat(9000));
    private static final List<String> QUERIES = List.of(
            "",
            "?wait=",
            "?wait=-1",
            "?wait=NaN",
            "?wait=1e400",
            "?wait=0.001&wait=x",
            "?limit=0",
            "?limit=x",
            "?%ff=%ff",
            "?limit=999999999999999999",
            "?&&==");

    @TempDir
    static Path folder;

    private static Coordinators cluster;
    private static Analyst ada;
    private static Description description;

    @BeforeAll
    static void start() throws IOException {
        cluster = new Coordinators(folder, 1);
        ada = cluster.leader().ada();
        description = new Description(ada.get("/openapi.yaml").body());
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void theRoutesAreThoseDescribed() {
        assertThat(cluster.leader().api.routes().stream()
                        .map(route -> route.replace('<', '{').replace('>', '}')))
                .containsExactlyInAnyOrderElementsOf(description.operations());
    }

    @Test
    void everyOperationRepliesAsDescribedForAJobInAnyState() {
        Set<String> succeeded = new HashSet<>();
        String failed = ada.submit("{'script': 'stop'}");
        ada.awaitEnd(failed);
        String fit = ada.submit("{'script': '# fit'}");
        ada.awaitEnd(fit);
        for (String operation : description.operations()) {
            String lackedASite = operation.endsWith("/resume") ? failedForWantOfASite() : failed;
            for (String id : List.of(
                    ada.complete(1, 1), fit, failed, lackedASite, ada.submit("{'script': 'hold'}"), "unknown")) {
                Reply reply = call(ada, operation, id);
                description.check(operation, reply);
                if (reply.status() < 300) {
                    succeeded.add(operation);
                }
            }
        }
        assertThat(succeeded).containsExactlyInAnyOrderElementsOf(description.operations());
    }

    @Test
    void everyOperationWantsATokenUnlessDescribedAsOpen() {
        for (String operation : description.operations()) {
            Reply reply = call(cluster.leader().as(null), operation, "unknown");
            assertThat(reply.status()).as(operation).isEqualTo(description.isOpenToAll(operation) ? 200 : 401);
            description.check(operation, reply);
        }
    }

    @Test
    void aBodyIsWellFormedExactlyIfTheDescriptionAllowsIt() throws IOException {
        Random random = new Random(1);
        List<String> fields = List.of("script", "args", "request_id", "tolerance", "force", "other");
        Set<Integer> statuses = new HashSet<>();
        for (int i = 0; i < 600; i++) {
            ObjectNode body = (ObjectNode) Analyst.JSON.readTree(VALID);
            body.set(pick(fields, random), Analyst.JSON.readTree(pick(VALUES, random)));
            body.remove(pick(fields, random));
            Reply reply = ada.send("POST", "/v1/explain", Analyst.JSON.writeValueAsBytes(body));

            description.check("POST /v1/explain", reply);
            assertThat(reply.status())
                    .as("%s", body)
                    .isIn(description.allowsSubmission(body) ? List.of(200, 422) : List.of(400, 413));
            statuses.add(reply.status());
        }
        assertThat(statuses).hasSize(4);
    }

    @Test
    void mangledBodiesAreAcceptedOrRefusedByName() {
        Random random = new Random(2);
        List<byte[]> bodies = new ArrayList<>();
        for (String text : List.of(
                "",
                "[".repeat(100_000),
                " ".repeat(JobBody.MAX_BYTES) + "{}",
                VALID + VALID,
                VALID.replace("1e-9", "1e999"),
                VALID.replace("2", "9".repeat(5000)),
                VALID.replace("\"X\"", "\"rows\""))) {
            assertThat(ada.post("/v1/jobs", text).status()).isIn(400, 413);
        }
        for (int i = 0; i < 1000; i++) {
            byte[] body = VALID.getBytes(random.nextInt(10) == 0 ? StandardCharsets.UTF_16 : StandardCharsets.UTF_8);
            random.ints(1 + random.nextInt(3), 0, body.length).forEach(at -> body[at] = (byte) random.nextInt(256));
            bodies.add(random.nextInt(5) == 0 ? Arrays.copyOf(body, random.nextInt(2 * body.length)) : body);
        }
        for (byte[] body : bodies) {
            Reply reply = ada.send("POST", "/v1/jobs", body);
            assertThat(reply.status()).as(reply.body()).isIn(202, 400, 409, 422);
            description.check("POST /v1/jobs", reply);
        }
    }

    @Test
    void strangePathsAndMethodsGetAnErrorObject() {
        Random random = new Random(3);
        List<String> starts = List.of("", "/v1", "/v1/jobs", "/v1/sites", "/v1/jobs/" + ada.complete(1, 1));
        for (int i = 0; i < 1000; i++) {
            StringBuilder path = new StringBuilder(pick(starts, random));
            for (int depth = random.nextInt(3); depth > 0; depth--) {
                path.append('/').append(pick(SEGMENTS, random));
            }
            path.append(pick(QUERIES, random));
            String method = pick(List.of("GET", "GET", "GET", "POST", "DELETE", "PUT", "PATCH", "BREW"), random);
            Reply reply = ada.send(method, path.toString(), new byte[0]);

            assertThat(reply.status()).as("%s %s", method, path).isLessThan(500);
            if (reply.status() >= 300) {
                description.checkError(reply);
            }
        }
    }

    private static String failedForWantOfASite() {
        cluster.engine.remoteIsLost = true;
        String id = ada.submit("{'script': 'persist', 'args': {'needs': 1}}");
        ada.awaitEnd(id);
        cluster.engine.remoteIsLost = false;
        return id;
    }

    private static Reply call(Analyst analyst, String operation, String id) {
        String[] parts = operation.split(" ", 2);
        String path = parts[1].replace("{id}", id)
                .replace("{name}", "drawn")
                .replace("{site}", "lender-01")
                .replace("{file}", "main.js")
                .replace("/share", "/share?analyst=bob");
        if (parts[0].equals("PUT")) {
            return analyst.put(path, "{'priority': 1}");
        }
        return analyst.send(
                parts[0],
                path,
                (parts[0].equals("POST") ? VALID.replace("\"r\"", "\"unmangled\"") : "")
                        .getBytes(StandardCharsets.UTF_8));
    }

    private static String pick(List<String> choices, Random random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
