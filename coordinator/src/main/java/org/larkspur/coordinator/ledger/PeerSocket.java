package org.larkspur.coordinator.ledger;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.security.cert.X509Certificate;
import java.util.Set;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.larkspur.protocol.identity.Identity;
import org.larkspur.protocol.identity.Role;

/** A connection between two coordinators, over mutual TLS. */
record PeerSocket(Socket plain, String peer, DataInputStream in, DataOutputStream out) implements Closeable {
    /** The authority signs the sites' certificates too, so a valid one is not enough: it must name a coordinator. */
    static PeerSocket secure(Socket plain, SSLContext tls, boolean dialled, Set<String> admitted) throws IOException {
        plain.setTcpNoDelay(true);
        SSLSocket secure = (SSLSocket) tls.getSocketFactory()
                .createSocket(plain, plain.getInetAddress().getHostAddress(), plain.getPort(), true);
        secure.setEnabledProtocols(new String[] {"TLSv1.3"});
        secure.setUseClientMode(dialled);
        secure.setNeedClientAuth(true);
        secure.startHandshake();
        Identity peer = Identity.of((X509Certificate) secure.getSession().getPeerCertificates()[0]);
        if (peer.role() != Role.COORDINATOR || !admitted.contains(peer.name())) {
            throw new IOException(peer.name() + " is not one of " + admitted);
        }
        return new PeerSocket(
                plain,
                peer.name(),
                new DataInputStream(secure.getInputStream()),
                new DataOutputStream(new BufferedOutputStream(secure.getOutputStream())));
    }

    /** Skips TLS's farewell, which would block on a silent link. */
    @Override
    public void close() throws IOException {
        plain.close();
    }
}
