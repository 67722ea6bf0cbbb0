package org.larkspur.coordinator.ledger;

import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.security.cert.X509Certificate;
import java.util.Set;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.larkspur.protocol.ProtocolVersion;
import org.larkspur.protocol.identity.Identity;
import org.larkspur.protocol.identity.Role;

/** A connection between two coordinators, over mutual TLS. */
record PeerSocket(Socket plain, String peer, DataInputStream in, DataOutputStream out) implements Closeable {
    /** No call has this number, so the first byte tells a peer that states no version. */
    private static final int GREETING = 0xff;

    static PeerSocket dial(Socket plain, SSLContext tls, Set<String> admitted, ProtocolVersion protocol)
            throws IOException {
        String host = plain.getInetAddress().getHostAddress();
        Socket secure = tls.getSocketFactory().createSocket(plain, host, plain.getPort(), true);
        return shakeHands(plain, (SSLSocket) secure, admitted, protocol);
    }

    /** @param first what has been read from it already */
    static PeerSocket accept(Socket plain, byte first, SSLContext tls, Set<String> admitted, ProtocolVersion protocol)
            throws IOException {
        Socket secure = tls.getSocketFactory().createSocket(plain, new ByteArrayInputStream(new byte[] {first}), true);
        return shakeHands(plain, (SSLSocket) secure, admitted, protocol);
    }

    /** The authority signs the sites' certificates too, so a valid one is not enough: it must name a coordinator. */
    private static PeerSocket shakeHands(Socket plain, SSLSocket secure, Set<String> admitted, ProtocolVersion protocol)
            throws IOException {
        plain.setTcpNoDelay(true);
        secure.setEnabledProtocols(new String[] {"TLSv1.3"});
        secure.setNeedClientAuth(true);
        secure.startHandshake();
        Identity peer = Identity.of((X509Certificate) secure.getSession().getPeerCertificates()[0]);
        if (peer.role() != Role.COORDINATOR || !admitted.contains(peer.name())) {
            throw new IOException(peer.name() + " is not one of " + admitted);
        }
        PeerSocket socket = new PeerSocket(
                plain,
                peer.name(),
                new DataInputStream(secure.getInputStream()),
                new DataOutputStream(new BufferedOutputStream(secure.getOutputStream())));
        if (!protocol.admits(peer.name(), socket.exchangeVersions(protocol.spoken()))) {
            throw new IOException(peer.name() + " speaks another version of the protocol");
        }
        return socket;
    }

    /** A peer that states no version hangs up when it is dialled, and is found out when it dials. */
    private int exchangeVersions(int own) throws IOException {
        out.writeByte(GREETING);
        out.writeInt(own);
        out.flush();
        return in.readUnsignedByte() == GREETING ? in.readInt() : ProtocolVersion.UNSTATED;
    }

    /** Sends no TLS close_notify, which would block on a silent link. */
    @Override
    public void close() throws IOException {
        plain.close();
    }
}
