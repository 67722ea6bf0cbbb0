package org.larkspur.site;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.larkspur.protocol.link.EvictableCallers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The small web server by which each of a site's processes answers its operator, one request to a connection. The JDK's
 * own cannot be made to drop silent callers, who could then take all the process's files.
 */
public final class OperatorPages implements AutoCloseable {
    public static final String HEALTH = "GET /health";
    public static final String METRICS = "GET /metrics";

    static final String TEXT = "text/plain; charset=utf-8";
    static final int MAX_CALLERS = 256;

    private static final Logger LOG = LoggerFactory.getLogger(OperatorPages.class);
    private static final int THREADS = 4;
    private static final int SILENCE_MILLIS = 30_000;
    private static final Duration PAUSE_AFTER_A_FAILURE = Duration.ofMillis(100);
    private static final Page UNKNOWN =
            _ -> new Reply(HttpURLConnection.HTTP_NOT_FOUND, TEXT, "try /health or /metrics\n");

    private final Map<String, Page> pages;
    private final ServerSocket port = new ServerSocket();
    private final Thread acceptor;
    /** Each page has its own, so that publications which wait for each other hold up no health check. */
    private final Map<Page, ExecutorService> threads = new IdentityHashMap<>();

    /** Those who are sending or reading. Each has a thread of its own, so a slow one holds up no page. */
    private final EvictableCallers callers = new EvictableCallers(MAX_CALLERS);

    public interface Page {
        Reply answer(PageRequest request) throws IOException;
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
        Stream.concat(pages.values().stream(), Stream.of(UNKNOWN))
                .forEach(page -> threads.put(
                        page,
                        new ThreadPoolExecutor(
                                THREADS, THREADS, 0, TimeUnit.SECONDS, new ArrayBlockingQueue<>(MAX_CALLERS))));
        try {
            port.setReuseAddress(true);
            port.bind(new InetSocketAddress(address.host(), address.port()), MAX_CALLERS);
        } catch (IOException e) {
            port.close();
            throw e;
        }
        this.acceptor = Thread.ofPlatform().name("operator-port").unstarted(this::acceptUntilClosed);
        acceptor.start();
    }

    @Override
    public void close() {
        threads.values().stream()
                .flatMap(ofAPage -> ofAPage.shutdownNow().stream())
                .forEach(waiting -> ((Future<?>) waiting).cancel(false));
        try {
            port.close();
            // The port is free only once nothing waits on it.
            acceptor.join();
        } catch (IOException e) {
            LOG.debug("The operator's port did not close cleanly", e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void acceptUntilClosed() {
        while (!port.isClosed()) {
            try {
                Socket caller = port.accept();
                callers.enter(caller);
                Thread.ofPlatform().name("operator-call").daemon().start(() -> attend(caller));
            } catch (IOException | OutOfMemoryError e) {
                // There is no file or thread to be had just now. A caller without a thread is displaced in time.
                if (!port.isClosed()) {
                    LOG.debug("A call was not accepted", e);
                    LockSupport.parkNanos(PAUSE_AFTER_A_FAILURE.toNanos());
                }
            }
        }
    }

    private void attend(Socket caller) {
        try (caller) {
            caller.setSoTimeout(SILENCE_MILLIS);
            PageRequest request = PageRequest.read(caller);
            callers.leave(caller);
            Page page = pages.getOrDefault(request.page(), UNKNOWN);
            Reply reply = threads.get(page).submit(() -> page.answer(request)).get();
            callers.enter(caller);
            send(reply, !request.page().startsWith("HEAD "), caller);
        } catch (IOException | ExecutionException | InterruptedException | RuntimeException e) {
            if (e.getCause() instanceof Error error) {
                throw error;
            }
            LOG.debug("The call from {} got no answer", caller.getRemoteSocketAddress(), e);
        } finally {
            callers.leave(caller);
        }
    }

    private static void send(Reply reply, boolean withBody, Socket caller) throws IOException {
        String head = "HTTP/1.1 " + reply.status() + " \r\nContent-Type: " + reply.type() + "\r\nContent-Length: "
                + reply.body().getBytes(UTF_8).length + "\r\nConnection: close\r\n\r\n";
        caller.getOutputStream().write((withBody ? head + reply.body() : head).getBytes(UTF_8));
        caller.shutdownOutput();
        // To close with bytes unread would reset the connection, and the reply might be lost.
        caller.getInputStream().transferTo(OutputStream.nullOutputStream());
    }
}
