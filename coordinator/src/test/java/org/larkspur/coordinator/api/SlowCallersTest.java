package org.larkspur.coordinator.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.javalin.Javalin;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.ServerConnector;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.Sha256;
import org.larkspur.coordinator.Coordinators;

/** The API's port and guard, with small limits, before routes that stand for a short reply and a long one. */
class SlowCallersTest {
    private static final int CONNECTIONS = 32;
    /** More than the kernel's buffers take. */
    private static final byte[] LONG_REPLY = new byte[32 << 20];

    private static final int LONG_REPLIES_THAT_FIT = 4;

    private final SSLContext tls = Coordinators.AUTHORITY
            .issueToCoordinator("coordinator-1", List.of("127.0.0.1"))
            .sslContext();
    private final InetSocketAddress address = Coordinators.freeAddress();
    private final List<Socket> sockets = new ArrayList<>();
    private Javalin server;

    @TempDir
    Path folder;

    @AfterEach
    void stop() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        server.stop();
    }

    @Test
    void silentStrangersKeepNoAnalystOut() throws IOException {
        start(Duration.ofSeconds(1));
        for (int stranger = 0; stranger < 8 * CONNECTIONS; stranger++) {
            connect("127.0.0.2");
        }

        assertThat(statusOf(ask("ada", "/short"))).isEqualTo(200);
    }

    @Test
    void norDoStrangersWhoArrivedAllAtOnceJustBeforeHer() throws IOException {
        start(Duration.ofSeconds(1));
        ServerConnector port = (ServerConnector) server.jettyServer().server().getConnectors()[0];
        for (int crowd = 0; crowd < 5; crowd++) {
            port.setAccepting(false);
            for (int stranger = 0; stranger < 16 * CONNECTIONS; stranger++) {
                connect("127.0.0.2");
            }
            Socket analyst = connect("127.0.0.1");
            port.setAccepting(true);

            assertThat(statusOf(ask(analyst, "ada", "GET /short"))).isEqualTo(200);
        }
    }

    @Test
    void norDoOneAnalystsIdleConnections() throws IOException {
        start(Duration.ofSeconds(1));
        for (int idle = 0; idle < 4 * CONNECTIONS; idle++) {
            assertThat(statusOf(ask("ada", "/short"))).isEqualTo(200);
        }

        assertThat(statusOf(ask("bob", "/short"))).isEqualTo(200);
    }

    @Test
    void unreadRepliesFillOnlyTheirAnalystsShare() throws IOException {
        start(Duration.ofMillis(200));
        leaveUnread("ada", "ada");

        assertThat(statusOf(ask("ada", "/long"))).isEqualTo(429);
        assertThat(statusOf(ask("ada", "/short"))).isEqualTo(200);
        assertThat(statusOf(ask("bob", "/long"))).isEqualTo(200);
    }

    @Test
    void aReplyWaitsForTheRoomThatAnotherGivesBack() throws IOException {
        start(Duration.ofMinutes(10));
        leaveUnread("ada", "ada");
        Socket waiting = ask("ada", "/long");
        sockets.getFirst().close();

        assertThat(statusOf(waiting)).isEqualTo(200);
        assertThat(waiting.getInputStream().readNBytes(LONG_REPLY.length)).hasSameSizeAs(LONG_REPLY);
    }

    @Test
    void analystsWhoFillItAllMakeRoomForOneWhoHoldsNothing() throws IOException {
        start(Duration.ofSeconds(10));
        leaveUnread("ada", "ada", "bob", "cy");

        assertThat(statusOf(ask("di", "/long"))).isEqualTo(200);
    }

    @Test
    void aCrowdFromOneAddressMayUseAllThePlacesThatAreFree() throws IOException {
        start(Duration.ofSeconds(1));
        for (int caller = 0; caller < CONNECTIONS; caller++) {
            connect("127.0.0.1");
        }

        for (Socket caller : sockets.reversed()) {
            assertThat(statusOf(ask(caller, "ada", "GET /short"))).isEqualTo(200);
        }
    }

    @Test
    void othersDownloadsKeepNobodyFromAnOrdinaryReplyOrAnExplanation() throws IOException {
        start(Duration.ofMillis(200));
        leaveUnread("ada", "bob", "cy", "di");

        assertThat(statusOf(ask("eve", "/ordinary"))).isEqualTo(200);
        assertThat(statusOf(ask(connect("127.0.0.1"), "fay", "POST /long"))).isEqualTo(200);
        assertThat(statusOf(ask(connect("127.0.0.1"), "fay", "POST /long"))).isEqualTo(429);
    }

    /** Jetty's takes 100 KB, which a port full of strangers would turn into two fifths of the heap. */
    @Test
    void noConnectionKeepsACacheOfHeaders() throws IOException {
        start(Duration.ofSeconds(1));
        HttpConnectionFactory http =
                server.jettyServer().server().getConnectors()[0].getConnectionFactory(HttpConnectionFactory.class);

        assertThat(http.getHttpConfiguration().getHeaderCacheSize()).isZero();
    }

    private void leaveUnread(String... analysts) throws IOException {
        for (String analyst : analysts) {
            assertThat(statusOf(ask(analyst, "/long"))).isEqualTo(200);
        }
    }

    private void start(Duration patience) throws IOException {
        Path tokens = Files.write(
                folder.resolve("tokens"),
                Stream.of("ada", "bob", "cy", "di", "eve", "fay")
                        .map(name -> Sha256.hex(name) + " " + name)
                        .toList());
        ApiConfig config = new ApiConfig(address, tls, Instant.MAX, tokens, List.of(), Set.of(), Map.of());
        ApiLimits limits = new ApiLimits(CONNECTIONS, (long) LONG_REPLIES_THAT_FIT * LONG_REPLY.length, patience);
        Connections connections = new Connections(limits);
        Authenticator guard = new Authenticator(
                config,
                new IdTokens(List.of(), null),
                connections,
                new RequestMemory(limits),
                new Relay(config, Map.of(), Optional::empty));
        server = Javalin.start(settings -> {
            settings.startup.showJavalinBanner = false;
            settings.concurrency.useVirtualThreads = true;
            settings.jetty.addConnector((jetty, http) -> HttpsListener.open(jetty, http, config, limits, connections));
            settings.routes.get("/short", guard.guard((_, http) -> http.result("ok")));
            settings.routes.get("/long", guard.guard((_, http) -> http.result(LONG_REPLY)));
            settings.routes.post("/long", guard.guard((_, http) -> http.result(LONG_REPLY)));
            settings.routes.get("/ordinary", guard.guard((_, http) -> http.result(new byte[100_000])));
            settings.routes.exception(Rejection.class, (rejection, http) -> http.status(rejection.status()));
            settings.routes.exception(IOException.class, (_, _) -> {});
        });
    }

    private Socket connect(String from) throws IOException {
        Socket socket = new Socket();
        sockets.add(socket);
        socket.setReceiveBufferSize(64 << 10);
        socket.setTcpNoDelay(true);
        socket.setSoTimeout((int) Coordinators.PATIENCE.toMillis());
        socket.bind(new InetSocketAddress(from, 0));
        socket.connect(address);
        return socket;
    }

    private Socket ask(String analyst, String path) throws IOException {
        return ask(connect("127.0.0.1"), analyst, "GET " + path);
    }

    private Socket ask(Socket plain, String analyst, String request) throws IOException {
        Socket secured = tls.getSocketFactory().createSocket(plain, "127.0.0.1", address.getPort(), true);
        secured.getOutputStream()
                .write("%s HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 0\r\nAuthorization: Bearer %s\r\n\r\n"
                        .formatted(request, analyst)
                        .getBytes(UTF_8));
        return secured;
    }

    private static int statusOf(Socket asked) throws IOException {
        String start = new String(asked.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8);
        return Integer.parseInt(start.substring("HTTP/1.1 ".length()));
    }
}
