package org.larkspur.cli.doctor;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLHandshakeException;
import org.larkspur.cli.Json;
import org.larkspur.cli.client.Https;
import org.larkspur.protocol.ProtocolVersion;

/** Whether a running node has turned any other away for its protocol version. */
final class ProtocolChecks {
    private static final String SUBJECT = "protocol";
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private ProtocolChecks() {}

    /** @param status a node's health, or the list of sites */
    static Finding in(JsonNode status) {
        JsonNode mismatches = status.path("protocol_mismatches");
        if (mismatches.isMissingNode()) {
            return Finding.failed(
                    SUBJECT,
                    "the node speaks protocol version %d (it states none), and this command version %d"
                            .formatted(ProtocolVersion.UNSTATED, ProtocolVersion.CURRENT));
        }
        List<String> problems = new ArrayList<>();
        mismatches.forEach(problem -> problems.add(problem.asText()));
        return problems.isEmpty()
                ? Finding.ok(SUBJECT, "no node was turned away for its version")
                : Finding.failed(SUBJECT, String.join(". ", problems));
    }

    /** Empty if the node is not running, as it need not be for its other checks. */
    static Optional<Finding> at(URI node, Path authority) throws InterruptedException {
        try {
            return Optional.of(in(fetchHealth(node, authority)));
        } catch (SSLHandshakeException e) {
            return Optional.of(Finding.failed("api", "no client can connect to " + node + ": " + e.getMessage()));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    static Optional<JsonNode> healthOf(URI node, Path authority) throws InterruptedException {
        try {
            return Optional.of(fetchHealth(node, authority));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private static JsonNode fetchHealth(URI node, Path authority) throws IOException, InterruptedException {
        HttpRequest request =
                HttpRequest.newBuilder(node.resolve("/health")).timeout(TIMEOUT).build();
        try (HttpClient http = Https.trusting(authority)) {
            return Json.MAPPER.readTree(
                    http.send(request, HttpResponse.BodyHandlers.ofString()).body());
        }
    }
}
