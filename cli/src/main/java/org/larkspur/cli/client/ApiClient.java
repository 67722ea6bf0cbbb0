package org.larkspur.cli.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.larkspur.algebra.AxisNames;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.id.JobId;
import org.larkspur.cli.CommandFailure;
import org.larkspur.cli.Exit;
import org.larkspur.cli.Json;
import org.larkspur.language.Progress;

/**
 * One analyst's calls to the coordinators. It follows redirects and tries each coordinator in turn, so a failover shows
 * only as a pause. That is safe because every call may be repeated: a submission carries a request id.
 */
public final class ApiClient {
    private static final Duration PAUSE = Duration.ofMillis(200);
    private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(30);

    /** While a leader is busy planning, a script is sent again so many times, and awaited longer: an hour in all. */
    private static final int PLANNING_WAITS = 16;

    private final HttpClient http;
    private final List<URI> coordinators;
    private final Bearer bearer;
    private final Duration patience;
    private final Duration silence;
    private final Duration scriptTimeout;
    private int current;

    /** @param patience how long to keep trying while no coordinator answers */
    public ApiClient(HttpClient http, List<URI> coordinators, Bearer bearer, Duration patience) {
        this(http, coordinators, bearer, patience, ANSWER_TIMEOUT);
    }

    /** @param silence how long a reply that has begun may stand still */
    ApiClient(HttpClient http, List<URI> coordinators, Bearer bearer, Duration patience, Duration silence) {
        this(http, coordinators, bearer, patience, silence, ANSWER_TIMEOUT);
    }

    /** @param scriptTimeout how long the reply to a script is awaited at first */
    ApiClient(
            HttpClient http,
            List<URI> coordinators,
            Bearer bearer,
            Duration patience,
            Duration silence,
            Duration scriptTimeout) {
        this.scriptTimeout = scriptTimeout;
        this.silence = silence;
        this.http = http;
        this.coordinators = new ArrayList<>(coordinators);
        this.bearer = bearer;
        this.patience = patience;
    }

    /** Returns the job's id, once the job is durable. */
    public String submit(SubmitRequest request) throws IOException, InterruptedException {
        try {
            return call("POST", "/v1/jobs", Json.MAPPER.writeValueAsString(request))
                    .path("id")
                    .asText();
        } catch (CommandFailure failure) {
            if (failure.exit() != Exit.UNAVAILABLE) {
                throw failure;
            }
            throw new CommandFailure(
                    Exit.UNAVAILABLE,
                    failure.getMessage()
                            + "\n  hint: The job may have been accepted. Look at 'larkspur jobs' before you run it again.");
        }
    }

    public JsonNode explain(SubmitRequest request) throws IOException, InterruptedException {
        return call("POST", "/v1/explain", Json.MAPPER.writeValueAsString(request));
    }

    public RemoteJob job(String id, Duration wait) throws IOException, InterruptedException {
        return new RemoteJob(get(jobPath(id) + "?wait=" + wait.toSeconds()));
    }

    public Progress.Output output(String id, String name) throws IOException, InterruptedException {
        JsonNode output = get(jobPath(id) + "/outputs/" + escape(name));
        JsonNode cells = output.path("values");
        double[] values = new double[cells.size()];
        Arrays.setAll(values, cell -> cells.get(cell).asDouble());
        Function<String, List<String>> names =
                axis -> output.path(axis).valueStream().map(JsonNode::asText).toList();
        return new Progress.Output(
                name,
                new Matrix(output.path("rows").asInt(), output.path("cols").asInt(), values),
                new AxisNames(names.apply("row_names"), names.apply("col_names")),
                LarkspurException.NO_LINE);
    }

    /** Returns the new job's id. */
    public String repeat(String id) throws IOException, InterruptedException {
        return call("POST", jobPath(id) + "/repeat?request_id=" + UUID.randomUUID(), "")
                .path("id")
                .asText();
    }

    /**
     * Returns the id of the job that goes on.
     *
     * @param waitForSites null to wait as the failed job did
     */
    public String resume(String id, Long waitForSites) throws IOException, InterruptedException {
        String query = waitForSites == null ? "" : "?wait_for_sites=" + waitForSites;
        return call("POST", jobPath(id) + "/resume" + query, "").path("id").asText();
    }

    public void cancel(String id) throws IOException, InterruptedException {
        call("DELETE", jobPath(id), "");
    }

    public JsonNode get(String path) throws IOException, InterruptedException {
        return call("GET", path, "");
    }

    /** The coordinator that answers just now. */
    public URI leader() throws IOException, InterruptedException {
        get("/v1/jobs?limit=0");
        return coordinators.get(current);
    }

    public String token() {
        return bearer.token();
    }

    public List<URI> coordinators() {
        return List.copyOf(coordinators);
    }

    public JsonNode call(String method, String path, String body) throws IOException, InterruptedException {
        long giveUpAt = System.nanoTime() + patience.toNanos();
        boolean isPlanned = method.equals("POST");
        int waits = 0;
        boolean renewed = false;
        Set<URI> untrusted = new HashSet<>();
        while (true) {
            URI coordinator = coordinators.get(current);
            Duration timeout = isPlanned ? scriptTimeout.multipliedBy(1L << Math.min(waits, 3)) : ANSWER_TIMEOUT;
            String obstacle;
            try {
                HttpResponse<byte[]> response = send(method, coordinator.resolve(path), body, timeout);
                if (response.statusCode() == 401 && !renewed && bearer.renew()) {
                    renewed = true;
                    continue;
                }
                if (response.statusCode() != 307 && response.statusCode() != 503) {
                    return answer(response);
                }
                obstacle = obstacle(response);
                moveOn(response.headers().firstValue("Location").map(coordinator::resolve));
            } catch (IOException e) {
                if (Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause)
                        .anyMatch(CertificateException.class::isInstance)) {
                    untrusted.add(coordinator);
                    if (untrusted.containsAll(coordinators)) {
                        throw new CommandFailure(coordinator + " has a certificate that --ca does not vouch for");
                    }
                }
                if (isPlanned && e instanceof HttpTimeoutException && waits < PLANNING_WAITS && leads(coordinator)) {
                    waits++;
                    renewed = false;
                    giveUpAt = System.nanoTime()
                            + scriptTimeout.multipliedBy(8).plus(patience).toNanos();
                    continue;
                }
                obstacle = Objects.requireNonNullElse(e.getMessage(), "no connection");
                moveOn(Optional.empty());
            }
            if (System.nanoTime() - giveUpAt > 0) {
                throw new CommandFailure(
                        Exit.UNAVAILABLE, "no coordinator answers (" + coordinator + ": " + obstacle + ")");
            }
            Thread.sleep(PAUSE);
        }
    }

    private boolean leads(URI coordinator) throws InterruptedException {
        try {
            return send("GET", coordinator.resolve("/v1/jobs?limit=0"), "", ANSWER_TIMEOUT)
                            .statusCode()
                    == 200;
        } catch (IOException _) {
            return false;
        }
    }

    private static String obstacle(HttpResponse<byte[]> response) {
        try {
            return Json.MAPPER
                    .readTree(response.body())
                    .path("error")
                    .path("message")
                    .asText("it is not ready");
        } catch (IOException _) {
            return "it is not ready";
        }
    }

    private HttpResponse<byte[]> send(String method, URI uri, String body, Duration timeout)
            throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(uri)
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .header("Authorization", "Bearer " + bearer.token())
                .header("Content-Type", "application/json")
                .timeout(timeout)
                .build();
        return http.send(request, _ -> new WatchedBody(silence));
    }

    /** A redirect may name a leader that the analyst did not list, but never takes the token to another scheme. */
    private void moveOn(Optional<URI> redirect) {
        String scheme = coordinators.getFirst().getScheme();
        Optional<URI> leader = redirect.filter(uri -> scheme.equals(uri.getScheme()))
                .map(uri -> URI.create(scheme + "://" + uri.getRawAuthority()));
        leader.filter(uri -> !coordinators.contains(uri)).ifPresent(coordinators::add);
        current = leader.map(coordinators::indexOf).orElse((current + 1) % coordinators.size());
    }

    private static JsonNode answer(HttpResponse<byte[]> response) throws IOException {
        if (response.statusCode() == 401) {
            throw new CommandFailure(
                    Exit.REFUSED,
                    "the coordinator does not know this token, or it has expired\n  hint: Use 'larkspur login', or ask the operator for a new token.");
        }
        JsonNode body;
        try {
            body = Json.MAPPER.readTree(response.body());
        } catch (JsonProcessingException e) {
            throw new CommandFailure(response.uri() + " answered " + response.statusCode() + ", and not in JSON");
        }
        if (response.statusCode() < 300) {
            return body;
        }
        if (response.statusCode() == 404) {
            throw new CommandFailure(body.path("error").path("message").asText("nothing is at " + response.uri()));
        }
        throw RemoteJob.failure(body.path("error"));
    }

    private static String jobPath(String id) {
        return "/v1/jobs/" + new JobId(id).name();
    }

    private static String escape(String segment) {
        return URLEncoder.encode(segment, StandardCharsets.UTF_8).replace("+", "%20");
    }
}
