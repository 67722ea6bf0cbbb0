package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.protocol.ProtocolVersion;

class PeerPortTest {
    private static final int PATIENCE_MILLIS = 20_000;

    private final InetSocketAddress address = Coordinators.freeAddress();
    private final List<Socket> sockets = new ArrayList<>();

    @Test
    void aClosedPortCanBeBoundAgainAtOnce() {
        SSLContext tls = Coordinators.AUTHORITY.issueToSite("anyone").sslContext();

        assertThatCode(() -> {
                    for (int i = 0; i < 300; i++) {
                        try (PeerPort port = new PeerPort(address, tls, Set.of(), new ProtocolVersion())) {
                            port.serve((_, _, request) -> request);
                            // Gives its thread the time to block in accept.
                            Thread.sleep(1);
                        }
                    }
                })
                .doesNotThrowAnyException();
    }

    @Test
    void silentStrangersKeepNoCoordinatorOut() throws IOException {
        SSLContext caller = tlsOf("caller");
        try (PeerPort port = new PeerPort(address, tlsOf("host"), Set.of("caller"), new ProtocolVersion())) {
            port.serve((_, _, request) -> request);

            assertThatCode(() -> {
                        for (int stranger = 0; stranger < 300; stranger++) {
                            connect();
                        }
                        PeerSocket.dial(connect(), caller, Set.of("host"), new ProtocolVersion());
                    })
                    .doesNotThrowAnyException();
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    private Socket connect() throws IOException {
        Socket socket = new Socket();
        sockets.add(socket);
        socket.setSoTimeout(PATIENCE_MILLIS);
        socket.connect(address, PATIENCE_MILLIS);
        return socket;
    }

    private static SSLContext tlsOf(String coordinator) {
        return Coordinators.AUTHORITY
                .issueToCoordinator(coordinator, List.of("127.0.0.1"))
                .sslContext();
    }
}
