package org.larkspur.coordinator.api;

import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.larkspur.coordinator.ledger.NotLeading;

/**
 * Has the leader answer what a follower cannot. The request goes through the leader's ledger port, which a follower is
 * known to reach, as through an HTTP proxy. The leader checks the analyst's token again.
 */
final class Relay implements AutoCloseable {
    /** A header and an attribute. A request is relayed once at most, so coordinators cannot pass it round. */
    private static final String RELAYED = "Larkspur-Relayed";

    private static final List<String> REPLY_HEADERS =
            List.of("Content-Type", "Location", "Retry-After", "WWW-Authenticate");
    private static final Pattern UNFIT_FOR_A_URI = Pattern.compile("[^\\w/?&=+.,;:@!$'()*~%-]|%(?!\\p{XDigit}{2})");
    private static final Duration TO_CONNECT = Duration.ofSeconds(5);
    private static final Duration TO_ANSWER = Duration.ofHours(1);
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(250);

    private final Map<String, URI> apis;
    private final Map<String, HttpClient> clients = new HashMap<>();
    private final Supplier<Optional<String>> leader;

    /** @param leader the other coordinator that this one follows, if any */
    Relay(ApiConfig config, Map<String, InetSocketAddress> ledgerPorts, Supplier<Optional<String>> leader) {
        this.apis = config.coordinators();
        this.leader = leader;
        ledgerPorts.forEach((name, port) -> clients.put(
                name,
                HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .proxy(ProxySelector.of(port))
                        .sslContext(config.tls())
                        .connectTimeout(TO_CONNECT)
                        .build()));
    }

    /**
     * Relays only to the leader that was known when the request came. A coordinator that led then may have accepted a
     * submission before it lost the lead, and the next leader would make a second job of it.
     */
    void ifUnableHere(Context http, Handler here) throws Exception {
        Optional<String> followed = leader.get().filter(_ -> http.header(RELAYED) == null);
        try {
            here.handle(http);
        } catch (NotLeading | IOException | UncheckedIOException failure) {
            if (followed.isEmpty() || http.res().isCommitted() || http.attribute(RELAYED) != null) {
                throw failure;
            }
            http.attribute(RELAYED, true);
            relayWhileItLeads(followed.get(), http);
        }
    }

    @Override
    public void close() {
        clients.values().forEach(HttpClient::shutdownNow);
    }

    /** A leader that is paused or cut off closes no connection. */
    private void relayWhileItLeads(String name, Context http) throws IOException, InterruptedException {
        HttpRequest request = copyOf(http, apis.get(name));
        FutureTask<Long> exchange = new FutureTask<>(() -> exchange(clients.get(name), request, http));
        Thread thread = Thread.startVirtualThread(exchange);
        try {
            while (!thread.join(BETWEEN_LOOKS)) {
                OpenRequest.of(http).requireToken();
                if (!leader.get().equals(Optional.of(name))) {
                    throw new NotLeading();
                }
            }
            exchange.get();
        } catch (ExecutionException e) {
            throw Rejection.unavailable("the leader, " + name + ", does not answer: " + e.getCause());
        } finally {
            thread.interrupt();
            thread.join();
            if (!http.res().isCommitted() && exchange.state() != FutureTask.State.SUCCESS) {
                http.res().resetBuffer();
            }
        }
    }

    private static HttpRequest copyOf(Context http, URI api) throws IOException {
        int limit = http.method().equals(HandlerType.POST) ? JobBody.MAX_BYTES : OperatorRoutes.MOST_BYTES_OF_A_BODY;
        String target = http.path() + (http.queryString() == null ? "" : "?" + http.queryString());
        return HttpRequest.newBuilder(api.resolve(escaped(target)))
                .method(http.method().name(), HttpRequest.BodyPublishers.ofByteArray(RequestBody.of(http, limit)))
                .header("Authorization", http.header("Authorization"))
                .header(RELAYED, "1")
                .timeout(TO_ANSWER)
                .build();
    }

    /** Jetty accepts characters, such as {@code |} and a lone {@code %}, that {@link URI} does not. */
    private static String escaped(String target) {
        return UNFIT_FOR_A_URI
                .matcher(target)
                .replaceAll(unfit -> URLEncoder.encode(unfit.group(), StandardCharsets.UTF_8));
    }

    private static long exchange(HttpClient client, HttpRequest request, Context http)
            throws IOException, InterruptedException {
        HttpResponse<InputStream> reply = client.send(request, HttpResponse.BodyHandlers.ofInputStream());
        try (InputStream body = reply.body()) {
            http.status(reply.statusCode());
            for (String name : REPLY_HEADERS) {
                reply.headers().firstValue(name).ifPresent(value -> http.header(name, value));
            }
            return body.transferTo(http.res().getOutputStream());
        }
    }
}
