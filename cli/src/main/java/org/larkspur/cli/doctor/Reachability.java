package org.larkspur.cli.doctor;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLSocket;
import org.larkspur.protocol.identity.Identity;
import org.larkspur.protocol.identity.Role;

/** Whether a coordinator answers at an address, and is the one that it should be. Nothing is sent but a handshake. */
final class Reachability {
    private static final int TIMEOUT_MS = 5000;

    private Reachability() {}

    static Finding of(String coordinator, String host, int port, KeyChecks keys) {
        String subject = "link to " + coordinator;
        String address = host + ":" + port;
        return Finding.of(subject, () -> {
            try (Socket socket =
                    keys.credentials().sslContext().getSocketFactory().createSocket()) {
                socket.connect(new InetSocketAddress(host, port), TIMEOUT_MS);
                socket.setSoTimeout(TIMEOUT_MS);
                SSLSocket tls = (SSLSocket) socket;
                tls.startHandshake();
                Identity answering =
                        Identity.of((X509Certificate) tls.getSession().getPeerCertificates()[0]);
                return answering.equals(new Identity(coordinator, Role.COORDINATOR))
                        ? Finding.ok(subject, "it answers at " + address)
                        : Finding.failed(subject, answering.name() + " answers at " + address + " instead");
            } catch (IOException e) {
                return Finding.failed(subject, address + ": " + e.getMessage());
            }
        });
    }
}
