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
import org.junit.jupiter.api.Test;

class OperatorPagesTest {
    private static final int PATIENCE_MILLIS = 30_000;

    private final List<Socket> sockets = new ArrayList<>();

    @Test
    void callersWhoNeverFinishTheirRequestsKeepNobodyFromAPage() throws IOException {
        int port;
        try (ServerSocket free = new ServerSocket(0)) {
            port = free.getLocalPort();
        }
        try (OperatorPages _ = new OperatorPages(
                new SiteConfig.Http("127.0.0.1", port),
                Map.of(OperatorPages.HEALTH, _ -> OperatorPages.Reply.health(true, "{}")))) {
            for (int stranger = 0; stranger < 20; stranger++) {
                send(port, "GET /hea");
                send(port, "POST /health HTTP/1.1\r\nContent-Length: 100\r\n\r\n");
            }
            Socket operator = send(port, "GET /health HTTP/1.1\r\nConnection: close\r\n\r\n");

            assertThat(new String(operator.getInputStream().readAllBytes(), UTF_8))
                    .startsWith("HTTP/1.1 200");
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    private Socket send(int port, String text) throws IOException {
        Socket socket = new Socket(InetAddress.ofLiteral("127.0.0.1"), port);
        sockets.add(socket);
        socket.setSoTimeout(PATIENCE_MILLIS);
        socket.getOutputStream().write(text.getBytes(UTF_8));
        return socket;
    }
}
