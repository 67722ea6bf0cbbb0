package org.larkspur.site;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.larkspur.protocol.link.EvictableCallers;

/** The small web server by which each of a site's processes answers its operator. */
public final class OperatorPages implements AutoCloseable {
    public static final String HEALTH = "GET /health";
    public static final String METRICS = "GET /metrics";

    static final String TEXT = "text/plain; charset=utf-8";

    private static final int THREADS = 4;
    private static final int MAX_WAITING = 64;
    private static final int MAX_BODY_BYTES = 4096;
    private static final Page UNKNOWN =
            _ -> new Reply(HttpURLConnection.HTTP_NOT_FOUND, TEXT, "try /health or /metrics\n");

    private final Map<String, Page> pages;
    private final HttpServer server;
    private final ExecutorService threads =
            new ThreadPoolExecutor(THREADS, THREADS, 0, TimeUnit.SECONDS, new ArrayBlockingQueue<>(MAX_WAITING));

    /** A caller has a thread of its own while it sends or reads, so a slow one keeps no page from being answered. */
    private final EvictableCallers callers = new EvictableCallers(MAX_WAITING);

    /** Interrupting the thread closes its connection. */
    private record Caller(Thread thread) implements Closeable {
        @Override
        public void close() {
            thread.interrupt();
        }
    }

    public interface Page {
        Reply answer(HttpExchange exchange) throws IOException;
    }

    public record Reply(int status, String type, String body) {
        public static Reply health(boolean ready, String json) {
            return new Reply(
                    ready ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_UNAVAILABLE, "application/json", json);
        }

        public static Reply metrics(String scrape) {
            return new Reply(HttpURLConnection.HTTP_OK, "text/plain; version=0.0.4; charset=utf-8", scrape);
        }
    }

    /** @param pages by method and path, as in {@link #HEALTH} */
    public OperatorPages(SiteConfig.Http address, Map<String, Page> pages) throws IOException {
        this.pages = pages;
        this.server = HttpServer.create(new InetSocketAddress(address.host(), address.port()), MAX_WAITING);
        server.createContext("/", this::handle);
        server.setExecutor(
                exchange -> Thread.ofPlatform().name("operator-call").daemon().start(() -> attend(exchange)));
        server.start();
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdownNow().forEach(waiting -> ((Future<?>) waiting).cancel(false));
    }

    private void attend(Runnable exchange) {
        Caller caller = new Caller(Thread.currentThread());
        callers.enter(caller, "");
        try {
            exchange.run();
        } finally {
            callers.leave(caller);
        }
    }

    private Reply answer(Page page, HttpExchange exchange) throws IOException {
        exchange.setStreams(new ByteArrayInputStream(exchange.getRequestBody().readNBytes(MAX_BODY_BYTES)), null);
        Caller caller = new Caller(Thread.currentThread());
        callers.leave(caller);
        try {
            return threads.submit(() -> page.answer(exchange)).get();
        } catch (ExecutionException | InterruptedException e) {
            if (e.getCause() instanceof Error error) {
                throw error;
            }
            throw new IOException(e);
        } finally {
            callers.enter(caller, "");
        }
    }

    private void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            String asked =
                    exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath();
            Reply reply = answer(pages.getOrDefault(asked, UNKNOWN), exchange);
            byte[] body = reply.body().getBytes(UTF_8);
            exchange.getResponseHeaders().set("Content-Type", reply.type());
            exchange.sendResponseHeaders(reply.status(), body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
