package org.larkspur.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;

/**
 * A client of one coordinator, which retries nothing.
 *
 * @param relayed whether a follower may ask the leader. Otherwise an answer shows what that coordinator itself holds
 */
public record Analyst(HttpClient http, URI api, String token, boolean relayed) {
    public Analyst(HttpClient http, URI api, String token) {
        this(http, api, token, false);
    }

    public Analyst withRelay() {
        return new Analyst(http, api, token, true);
    }

    public static final ObjectMapper JSON = new ObjectMapper();

    public record Reply(int status, String body, java.net.http.HttpHeaders headers) {
        public JsonNode json() {
            try {
                return JSON.readTree(body);
            } catch (IOException e) {
                throw new AssertionError("not JSON: " + body, e);
            }
        }

        public String errorCode() {
            return json().at("/error/code").asText();
        }
    }

    public Reply send(String method, String path, byte[] body) {
        return send(method, path, body, Coordinators.PATIENCE);
    }

    private Reply send(String method, String path, byte[] body, Duration patience) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(api + path))
                .timeout(patience.plusSeconds(30))
                .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
        if (!relayed) {
            request.header("Larkspur-Relayed", "1");
        }
        if (token != null) {
            request.header("Authorization", "Bearer " + token);
        }
        try {
            HttpResponse<String> response = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
            return new Reply(response.statusCode(), response.body(), response.headers());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    public Reply get(String path) {
        return send("GET", path, new byte[0]);
    }

    public Reply delete(String path) {
        return send("DELETE", path, new byte[0]);
    }

    /** The body may use single quotes. */
    public Reply post(String path, String body) {
        return sendJson("POST", path, body);
    }

    public Reply put(String path, String body) {
        return sendJson("PUT", path, body);
    }

    private Reply sendJson(String method, String path, String body) {
        return send(method, path, body.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }

    public String submit(String body) {
        Reply reply = post("/v1/jobs", body);
        assertThat(reply.status()).as(reply.body()).isEqualTo(202);
        return reply.json().get("id").asText();
    }

    /** Runs a job whose output {@link #assertDrawn} can check. */
    public String complete(int seed, int rows) {
        String id = submit("{'script': 'draw', 'args': {'seed': %d, 'rows': %d, 'cols': 100}}".formatted(seed, rows));
        assertThat(awaitEnd(id).get("state").asText()).isEqualTo("COMPLETED");
        return id;
    }

    public void assertDrawn(String id, int seed, int rows) {
        Reply reply = get("/v1/jobs/" + id + "/outputs/drawn");
        assertThat(reply.status()).as("the output of " + id).isEqualTo(200);
        double[] values = JSON.convertValue(reply.json().get("values"), double[].class);
        assertThat(Arrays.mismatch(values, ScriptedEngine.draw(seed, rows * 100)))
                .isEqualTo(-1);
    }

    public JsonNode job(String id) {
        return get("/v1/jobs/" + id).json();
    }

    public JsonNode awaitEnd(String id) {
        return awaitEnd(id, Coordinators.PATIENCE);
    }

    /** In one long poll. */
    public JsonNode awaitEnd(String id, Duration patience) {
        return send("GET", "/v1/jobs/" + id + "?wait=" + patience.toSeconds(), new byte[0], patience)
                .json();
    }
}
