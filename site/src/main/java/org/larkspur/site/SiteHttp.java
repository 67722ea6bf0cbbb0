package org.larkspur.site;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.larkspur.site.source.ImportException;

/** What the site's own operator can reach: health, metrics and publication. No data passes here. */
final class SiteHttp implements AutoCloseable {
    private static final int THREADS = 4;
    private static final int MAX_WAITING = 64;
    private static final int MAX_PATH_BYTES = 4096;
    private static final String TEXT = "text/plain; charset=utf-8";

    private final SiteConfig config;
    private final HttpServer server;
    private final ExecutorService threads =
            new ThreadPoolExecutor(THREADS, THREADS, 0, TimeUnit.SECONDS, new ArrayBlockingQueue<>(MAX_WAITING));
    private volatile Optional<SiteNode> node = Optional.empty();
    private SiteMetrics metrics;

    private record Reply(int status, String type, String body) {}

    SiteHttp(SiteConfig config) throws IOException {
        this.config = config;
        this.server = HttpServer.create(
                new InetSocketAddress(config.http().host(), config.http().port()), MAX_WAITING);
        server.createContext("/", this::handle);
        server.setExecutor(threads);
        server.start();
    }

    /** Empty while the site starts or rebuilds. */
    void show(Optional<SiteNode> running) {
        node = running;
    }

    Optional<SiteNode> node() {
        return node;
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdownNow();
    }

    private void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            Reply reply = switch (exchange.getRequestMethod() + " "
                    + exchange.getRequestURI().getPath()) {
                case "GET /health" -> health();
                case "GET /metrics" ->
                    new Reply(HttpURLConnection.HTTP_OK, "text/plain; version=0.0.4; charset=utf-8", scrape());
                case "POST " + SiteAdmin.PATH -> publish(exchange);
                default -> new Reply(HttpURLConnection.HTTP_NOT_FOUND, TEXT, "try /health or /metrics\n");
            };
            byte[] body = reply.body().getBytes(UTF_8);
            exchange.getResponseHeaders().set("Content-Type", reply.type());
            exchange.sendResponseHeaders(reply.status(), body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private Reply health() {
        Optional<SiteNode> running = node;
        String state = running.map(site -> site.log().failing() ? "boundary log unwritable" : "serving")
                .orElse("starting");
        boolean ready = state.equals("serving");
        String version = running.map(site -> "\"" + site.store().current().version() + "\"")
                .orElse("null");
        return new Reply(
                ready ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_UNAVAILABLE,
                "application/json",
                "{\"site\": \"%s\", \"ready\": %s, \"state\": \"%s\", \"version\": %s}\n"
                        .formatted(config.site(), ready, state, version));
    }

    /** The registry is built at the first scrape, to keep it out of the site's start. */
    private synchronized String scrape() {
        if (metrics == null) {
            metrics = new SiteMetrics(this::node);
        }
        return metrics.scrape();
    }

    private Reply publish(HttpExchange exchange) throws IOException {
        String folder = new String(exchange.getRequestBody().readNBytes(MAX_PATH_BYTES), UTF_8);
        String proof = String.valueOf(exchange.getRequestHeaders().getFirst("Authorization"));
        if (!exchange.getRemoteAddress()
                                .getAddress()
                                .equals(exchange.getLocalAddress().getAddress())
                        && !exchange.getRemoteAddress().getAddress().isLoopbackAddress()
                || !MessageDigest.isEqual(
                        proof.getBytes(UTF_8), SiteAdmin.proof(config, folder).getBytes(UTF_8))) {
            return new Reply(
                    HttpURLConnection.HTTP_FORBIDDEN,
                    TEXT,
                    "only the site's operator may publish, from its own machine");
        }
        Optional<SiteNode> running = node;
        if (running.isEmpty()) {
            return new Reply(HttpURLConnection.HTTP_UNAVAILABLE, TEXT, "the site is still starting");
        }
        try {
            return new Reply(
                    HttpURLConnection.HTTP_OK,
                    TEXT,
                    running.get().store().publish(Path.of(folder)).name());
        } catch (ImportException | InvalidPathException e) {
            return new Reply(HttpURLConnection.HTTP_BAD_REQUEST, TEXT, e.getMessage());
        } catch (IOException e) {
            return new Reply(HttpURLConnection.HTTP_INTERNAL_ERROR, TEXT, e.toString());
        }
    }
}
