package org.larkspur.site;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OperatorPagesTest {
    /** Less than a silent caller is borne with. */
    private static final int PATIENCE_MILLIS = 20_000;

    private final List<Socket> sockets = new ArrayList<>();
    private OperatorPages pages;
    private int port;
    private final Semaphore publishing = new Semaphore(0);

    @BeforeEach
    void start() throws IOException {
        try (ServerSocket free = new ServerSocket(0)) {
            port = free.getLocalPort();
        }
        pages = new OperatorPages(
                new SiteConfig.Http("127.0.0.1", port),
                Map.of(OperatorPages.HEALTH, _ -> OperatorPages.Reply.health(true, "{}"), "POST /publish", _ -> {
                    publishing.acquireUninterruptibly();
                    return OperatorPages.Reply.metrics("");
                }));
    }

    @AfterEach
    void stop() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        pages.close();
    }

    @Test
    void callersWhoNeverFinishTheirRequestsKeepNobodyFromAPage() throws IOException {
        for (int stranger = 0; stranger < 20; stranger++) {
            send("GET /hea");
            send("POST /health HTTP/1.1\r\nContent-Length: 100\r\n\r\n");
        }

        assertThat(replyTo("GET /health HTTP/1.1\r\nConnection: close\r\n\r\n")).startsWith("HTTP/1.1 200");
    }

    @Test
    void publicationsThatWaitHoldUpNoHealthCheck() throws Exception {
        try {
            for (int caller = 0; caller < 4; caller++) {
                send("POST /publish HTTP/1.1\r\n\r\n");
            }
            while (publishing.getQueueLength() < 4) {
                Thread.sleep(10);
            }

            assertThat(replyTo("GET /health HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 200");
        } finally {
            publishing.release(4);
        }
    }

    @Test
    void silentCallersCannotTakeAllTheFiles() throws IOException {
        for (int stranger = 0; stranger <= OperatorPages.MAX_CALLERS; stranger++) {
            send("");
        }

        assertThat(sockets.getFirst().getInputStream().read()).isNegative();
        assertThat(replyTo("GET /health?full HTTP/1.0\n\n"))
                .startsWith("HTTP/1.1 200")
                .endsWith("{}");
    }

    @Test
    void whatIsNotHttpGetsNoAnswer() throws IOException {
        assertThat(replyTo("\r\n\r\n")).isEmpty();
        assertThat(replyTo("GET /% HTTP/1.1\r\n\r\n")).isEmpty();
        assertThat(replyTo("GET /health HTTP/1.1\r\nContent-Length: many\r\n\r\n"))
                .isEmpty();
    }

    @Test
    void aReplyToHeadHasNoBody() throws IOException {
        assertThat(replyTo("HEAD /health HTTP/1.1\r\n\r\n")).endsWith("\r\n\r\n");
    }

    @Test
    void anEmptyLineBeforeARequestIsSkipped() throws IOException {
        assertThat(replyTo("\r\nGET /health HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 200");
    }

    @Test
    void carriageReturnsCountTowardsTheLimitOnAHead() throws IOException {
        assertThat(replyTo("\r".repeat(PageRequest.MAX_HEAD_BYTES))).isEmpty();
    }

    private String replyTo(String request) throws IOException {
        return new String(send(request).getInputStream().readAllBytes(), UTF_8);
    }

    private Socket send(String text) throws IOException {
        Socket socket = new Socket(InetAddress.ofLiteral("127.0.0.1"), port);
        sockets.add(socket);
        socket.setSoTimeout(PATIENCE_MILLIS);
        socket.getOutputStream().write(text.getBytes(UTF_8));
        return socket;
    }
}
