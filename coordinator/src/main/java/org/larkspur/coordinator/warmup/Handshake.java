package org.larkspur.coordinator.warmup;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.larkspur.coordinator.api.ApiConfig;

/** One request to the coordinator's own API, on a fresh connection. */
final class Handshake {
    /** The client chooses the curve, and each has arithmetic of its own. */
    private static final List<String> CURVES = List.of("secp384r1", "x25519", "secp384r1", "secp256r1");

    private static final int PATIENCE_MILLIS = 30_000;
    private static final byte[] REQUEST =
            "GET /health HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n".getBytes(StandardCharsets.US_ASCII);

    private Handshake() {}

    static void with(ApiConfig api, int round) throws IOException {
        InetSocketAddress address = api.address();
        try (SSLSocket socket =
                (SSLSocket) api.tls().getSocketFactory().createSocket(address.getAddress(), address.getPort())) {
            SSLParameters parameters = socket.getSSLParameters();
            parameters.setNamedGroups(new String[] {CURVES.get(round % CURVES.size())});
            socket.setSSLParameters(parameters);
            socket.setSoTimeout(PATIENCE_MILLIS);
            socket.setTcpNoDelay(true);
            socket.getOutputStream().write(REQUEST);
            socket.getInputStream().readAllBytes();
            // A resumed session would skip the signatures.
            socket.getSession().invalidate();
        }
    }
}
