package org.larkspur.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.cli.CommandFailure;
import org.larkspur.cli.Exit;
import org.larkspur.protocol.identity.Authority;

class ApiClientTest {
    private static final SubmitRequest REQUEST = new SubmitRequest("print(1)", Map.of(), null, Map.of());

    private final List<HttpServer> servers = new ArrayList<>();
    private final List<String> requests = new CopyOnWriteArrayList<>();

    private record Reply(int status, String text) {}

    @AfterEach
    void stopServers() {
        servers.forEach(server -> server.stop(0));
    }

    @Test
    void submitsTheSameRequestUntilALeaderTakesIt() throws Exception {
        URI dead = coordinator();
        servers.getFirst().stop(0);
        URI leader = coordinator(new Reply(503, "{}"), new Reply(202, "{\"id\": \"j1\"}"));
        Reply redirect = new Reply(307, leader + "/v1/jobs");
        URI follower = coordinator(redirect, redirect);

        assertThat(client(Duration.ofMinutes(1), dead, follower).submit(REQUEST))
                .isEqualTo("j1");
        assertThat(requests).hasSize(4).containsOnly(requests.getFirst());
        assertThat(requests.getFirst()).startsWith("Bearer t0k3n ").contains(REQUEST.requestId());
    }

    @Test
    void aRefusalKeepsItsCodeLineAndHint() throws Exception {
        URI api = coordinator(new Reply(400, """
            {"error": {"code": "TOO_FEW_ROWS", "message": "few", "line": 7, "hint": "widen"}}"""));
        assertThatThrownBy(() -> client(Duration.ZERO, api).submit(REQUEST))
                .isInstanceOfSatisfying(
                        LarkspurException.class,
                        failure -> assertThat(List.of(failure.code(), failure.line(), failure.hint()))
                                .isEqualTo(List.of(ErrorCode.TOO_FEW_ROWS, 7, "widen")));
    }

    @Test
    void givesUpWhenNobodyLeads() throws Exception {
        URI api = coordinator(new Reply(503, "{}"));
        assertThatThrownBy(() -> client(Duration.ZERO, api).submit(REQUEST))
                .isInstanceOfSatisfying(
                        CommandFailure.class,
                        failure -> assertThat(failure.exit()).isEqualTo(Exit.UNAVAILABLE));
    }

    @Test
    @Timeout(120)
    void asksAgainWhenAReplyStopsHalfway() throws Exception {
        AtomicBoolean stalled = new AtomicBoolean();
        URI api = coordinator();
        servers.getFirst().createContext("/stalls-once", exchange -> {
            exchange.sendResponseHeaders(200, 2);
            exchange.getResponseBody().write('4');
            exchange.getResponseBody().flush();
            if (stalled.getAndSet(true)) {
                exchange.getResponseBody().write('2');
                exchange.close();
            }
        });
        ApiClient client = new ApiClient(
                HttpClient.newHttpClient(), List.of(api), () -> "t0k3n", Duration.ofMinutes(1), Duration.ofMillis(500));
        assertThat(client.get("/stalls-once").asInt()).isEqualTo(42);
    }

    @Test
    @Timeout(120)
    void waitsForPlanningWhileTheLeaderAnswers() throws Exception {
        AtomicBoolean planned = new AtomicBoolean();
        URI api = coordinator();
        servers.getFirst().createContext("/v1/jobs", exchange -> {
            String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
            if (exchange.getRequestMethod().equals("GET")) {
                planned.set(true);
            } else {
                requests.add(body);
            }
            if (planned.get()) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write("{\"id\": \"j1\"}".getBytes(StandardCharsets.UTF_8));
                exchange.close();
            }
        });
        ApiClient client = new ApiClient(
                HttpClient.newHttpClient(),
                List.of(api),
                () -> "t0k3n",
                Duration.ZERO,
                Duration.ofMinutes(1),
                Duration.ofSeconds(1));
        assertThat(client.submit(REQUEST)).isEqualTo("j1");
        assertThat(requests).allMatch(body -> body.contains(REQUEST.requestId()));
    }

    @Test
    void saysWhyItGaveUpAndThatTheJobMayRun() throws Exception {
        URI api = coordinator(new Reply(503, "{\"error\": {\"message\": \"north has yet to connect\"}}"));
        assertThatThrownBy(() -> client(Duration.ZERO, api).submit(REQUEST))
                .hasMessageContainingAll("north has yet to connect", "may have been accepted");
    }

    @Test
    void aCoordinatorWhoseCertificateIsNotTrustedIsPassedOver() throws Exception {
        HttpsServer stranger = HttpsServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        stranger.setHttpsConfigurator(new HttpsConfigurator(Authority.create()
                .issueToCoordinator("hub", List.of("127.0.0.1"))
                .sslContext()));
        stranger.start();
        servers.add(stranger);
        URI untrusted = URI.create("https://127.0.0.1:" + stranger.getAddress().getPort());

        assertThat(client(Duration.ofMinutes(1), untrusted, coordinator(new Reply(200, "42")))
                        .get("/")
                        .asInt())
                .isEqualTo(42);
        assertThatThrownBy(() -> client(Duration.ofMinutes(1), untrusted).get("/"))
                .hasMessage(untrusted + " has a certificate that --ca does not vouch for");
    }

    @Test
    void aSignInOutlastsItsProvidersOutage(@TempDir Path folder) throws Exception {
        Reply expired = new Reply(401, "{\"error\": {\"code\": \"UNAUTHORIZED\", \"message\": \"expired\"}}");
        URI api = coordinator(expired, expired, new Reply(200, "42"));
        String renewed = "eyJhbGciOiJub25lIn0.e30.";
        URI provider = coordinator(new Reply(503, "{}"), new Reply(200, """
            {"access_token": "a", "token_type": "Bearer", "id_token": "%s"}""".formatted(renewed)));
        Path saved = Files.writeString(folder.resolve("sign-in.json"), """
            {"api": ["%s"], "token_endpoint": "%s", "client_id": "c", "id_token": "old", "refresh_token": "r"}""".formatted(api, provider));
        SignIn signIn = SignIn.savedFor(List.of(api), saved).orElseThrow();

        assertThat(new ApiClient(HttpClient.newHttpClient(), List.of(api), signIn, Duration.ofMinutes(1))
                        .get("/")
                        .asInt())
                .isEqualTo(42);
        assertThat(signIn.token()).isEqualTo(renewed);
    }

    private static ApiClient client(Duration patience, URI... coordinators) {
        return new ApiClient(HttpClient.newHttpClient(), List.of(coordinators), () -> "t0k3n", patience);
    }

    private URI coordinator(Reply... replies) throws IOException {
        Iterator<Reply> next = List.of(replies).iterator();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.createContext("/", exchange -> {
            String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
            requests.add(exchange.getRequestHeaders().getFirst("Authorization") + " " + body);
            Reply reply = next.next();
            if (reply.status() == 307) {
                exchange.getResponseHeaders().add("Location", reply.text());
            }
            exchange.getResponseHeaders().add("Content-Type", "application/json");
            exchange.sendResponseHeaders(reply.status(), 0);
            exchange.getResponseBody().write(reply.text().getBytes(StandardCharsets.UTF_8));
            exchange.close();
        });
        server.start();
        servers.add(server);
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }
}
