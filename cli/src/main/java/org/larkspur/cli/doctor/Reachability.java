package org.larkspur.cli.doctor;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.Socket;
import java.net.URI;
import java.security.cert.X509Certificate;
import java.time.Duration;
import javax.net.ssl.SSLSocket;
import org.larkspur.protocol.identity.Identity;
import org.larkspur.protocol.identity.Role;
import org.larkspur.protocol.link.AdmissionCheck;
import org.larkspur.protocol.link.Endpoint;

/** Whether a coordinator answers at an address, and is the one that it should be. No message is sent. */
final class Reachability {
    private static final int TIMEOUT_MS = 5000;
    private static final Duration ADMISSION_TIMEOUT = Duration.ofSeconds(20);

    private Reachability() {}

    /** For a site, which may dial through a proxy, and which the coordinator must also admit. */
    static Finding forSite(Endpoint coordinator, KeyChecks keys) {
        Finding reached =
                of(coordinator.name(), coordinator.host(), coordinator.port(), keys, ProxySelector.getDefault());
        if (reached.verdict() != Finding.Verdict.OK) {
            return reached;
        }
        return Finding.of(
                reached.subject(),
                () -> AdmissionCheck.objectionOf(coordinator, keys.credentials(), ADMISSION_TIMEOUT)
                        .map(objection -> Finding.failed(reached.subject(), objection))
                        .orElse(reached));
    }

    static Finding of(String coordinator, String host, int port, KeyChecks keys) {
        return of(coordinator, host, port, keys, ProxySelector.of(null));
    }

    private static Finding of(String coordinator, String host, int port, KeyChecks keys, ProxySelector proxies) {
        String subject = "link to " + coordinator;
        String address = host + ":" + port;
        return Finding.of(subject, () -> {
            Proxy proxy = proxies.select(new URI("https", null, host, port, null, null, null))
                    .getFirst();
            try (Socket socket = new Socket(proxy)) {
                socket.connect(new InetSocketAddress(host, port), TIMEOUT_MS);
                socket.setSoTimeout(TIMEOUT_MS);
                SSLSocket tls = (SSLSocket)
                        keys.credentials().sslContext().getSocketFactory().createSocket(socket, host, port, true);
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
