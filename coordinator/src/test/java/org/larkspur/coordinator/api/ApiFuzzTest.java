package org.larkspur.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.coordinator.Coordinators;

/**
 * A target of {@code bin/fuzz}: any request is answered in time, never with a 500 or a stack trace, and never with
 * another analyst's job. An input is a request line, any further headers, an empty line and a body. In it, MINE and
 * THEIRS stand for the ids of two jobs.
 */
public class ApiFuzzTest {
    private static final int PATIENCE_MILLIS = 30_000;
    private static final String THEIR_SECRET = "7654321";
    private static final List<String> SEEDS = List.of(
            "GET /v1/jobs/MINE?wait=0",
            "GET /v1/jobs/THEIRS",
            "GET /v1/jobs?limit=5",
            "GET /v1/jobs/MINE/plan",
            "GET /v1/jobs/MINE/outputs/out/last",
            "GET /v1/jobs/MINE/../THEIRS/outputs/%64rawn",
            "DELETE /v1/jobs/THEIRS",
            "GET /v1/datasets\r\nAccept-Encoding: gzip",
            "GET /v1/sites/lender-01/anchor",
            "GET /console/console.js\r\nRange: bytes=0-9",
            "HEAD /health",
            "POST /v1/explain\r\n\r\n{\"script\": \"draw\", \"args\": {\"a\": " + "[".repeat(300) + "]".repeat(300)
                    + "}}",
            "POST /v1/explain\r\nContent-Type: application/json; charset=utf-8\r\n\r\n{\"script\": \"draw\", \"force\": {\"gram\": \"scan\"}}",
            "POST /v1/jobs\r\n\r\n{\"script\": \"stop\", \"args\": {\"a\": 1.5e3, \"b\": true, \"c\": \"\\u00e9\"}, \"request_id\": \"r\", \"tolerance\": 1e-9}");

    private static Client fuzzed;

    public static void fuzzerInitialize(String[] folders) throws IOException {
        fuzzed = Client.of(new Coordinators(Path.of(folders[1]), 1));
        for (int seed = 0; seed < SEEDS.size(); seed++) {
            Files.writeString(Path.of(folders[0], "seed-" + seed), SEEDS.get(seed));
        }
    }

    public static void fuzzerTestOneInput(byte[] bytes) throws IOException {
        fuzzed.check(new String(bytes, StandardCharsets.ISO_8859_1));
    }

    @Test
    void seedsAndPastFindingsAreAnswered(@TempDir Path folder) throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 1);
                Stream<Path> findings = Files.list(Path.of("src/test/resources/fuzz/api"))) {
            Client client = Client.of(cluster);
            for (String seed : SEEDS) {
                client.check(seed);
            }
            for (Path finding : findings.toList()) {
                client.check(Files.readString(finding, StandardCharsets.ISO_8859_1));
            }
            assertThat(client.check(SEEDS.getFirst()))
                    .startsWith("HTTP/1.1 200")
                    .contains("COMPLETED");
        }
    }

    private record Client(SSLSocketFactory tls, int port, String mine, String theirs) {
        static Client of(Coordinators cluster) {
            Coordinators.Node node = cluster.leader();
            return new Client(
                    Coordinators.AUTHORITY.issueToSite("client").sslContext().getSocketFactory(),
                    node.apiAddress.getPort(),
                    node.ada().complete(1, 1),
                    node.as("bob").complete(Integer.parseInt(THEIR_SECRET), 1));
        }

        String check(String input) throws IOException {
            // These two words ask the scripted engine to break down or to wait.
            String request = input.replace("trip", "draw").replace("hold", "draw");
            String reply = send(request.replace("MINE", mine).replace("THEIRS", theirs));
            assertThat(reply).doesNotStartWith("HTTP/1.1 500").doesNotContain("Exception", "\tat ");
            if (reply.startsWith("HTTP/1.1 2")) {
                assertThat(reply).doesNotContain("\"id\":\"" + theirs, "\"seed\":" + THEIR_SECRET);
            }
            return reply;
        }

        private String send(String request) throws IOException {
            String[] headAndBody = request.split("\r\n\r\n", 2);
            String[] lineAndHeaders = headAndBody[0].split("\r\n", 2);
            String body = headAndBody.length == 2 ? headAndBody[1] : "";
            String whole = lineAndHeaders[0] + " HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer ada-token\r\n"
                    + "Connection: close\r\nContent-Length: " + body.length() + "\r\n"
                    + (lineAndHeaders.length == 2 ? lineAndHeaders[1] + "\r\n" : "") + "\r\n" + body;
            try (Socket socket = tls.createSocket("127.0.0.1", port)) {
                socket.setSoTimeout(PATIENCE_MILLIS);
                socket.setTcpNoDelay(true);
                socket.getOutputStream().write(whole.getBytes(StandardCharsets.ISO_8859_1));
                return new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
            }
        }
    }
}
