package org.larkspur.masked;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.codec.Messages;
import org.larkspur.protocol.identity.Identity;
import org.larkspur.protocol.identity.Role;
import org.larkspur.site.boundary.Logged;

/** A connection to another site over mutual TLS. It writes only what the boundary log has. One thread may write while another reads. */
final class PeerConnection implements AutoCloseable {
    private static final int MOST_FRAME_BYTES = 1 << 20;

    /** The "lower effort" code point of RFC 8622, for routers that let other traffic go first. */
    private static final int LOWER_EFFORT = 1 << 2;

    private final Socket socket;
    private final SSLSocket secure;
    private final DataInputStream in;
    private final SiteId peer;
    private volatile long stirredAt = System.nanoTime();

    /** @throws IOException unless the other end proves to be a site of the consortium */
    PeerConnection(Socket socket, SSLContext tls, boolean dialled) throws IOException {
        this.socket = socket;
        socket.setTcpNoDelay(true);
        socket.setTrafficClass(LOWER_EFFORT);
        secure = (SSLSocket) tls.getSocketFactory().createSocket(socket, null, socket.getPort(), true);
        secure.setUseClientMode(dialled);
        secure.setNeedClientAuth(true);
        secure.setEnabledProtocols(new String[] {"TLSv1.3"});
        secure.startHandshake();
        in = new DataInputStream(secure.getInputStream());
        Identity other = Identity.of((X509Certificate) secure.getSession().getPeerCertificates()[0]);
        if (other.role() != Role.SITE) {
            throw new IOException(other.name() + " is not a site");
        }
        peer = new SiteId(other.name());
    }

    /** The bytes that {@link #readFrame} reads as this message. */
    static byte[] frame(Message message) {
        byte[] body = message.toByteArray();
        return ByteBuffer.allocate(Integer.BYTES + body.length)
                .putInt(body.length)
                .put(body)
                .array();
    }

    /** As proved by its certificate. */
    SiteId peer() {
        return peer;
    }

    void write(Logged logged) throws IOException {
        secure.getOutputStream().write(logged.message());
        stirredAt = System.nanoTime();
    }

    void read(byte[] into, int length) throws IOException {
        in.readFully(into, 0, length);
        stirredAt = System.nanoTime();
    }

    <M extends Message> M readFrame(M prototype) throws IOException {
        int length = in.readInt();
        if (length < 0 || length > MOST_FRAME_BYTES) {
            throw new IOException("a frame of an impossible length");
        }
        byte[] body = new byte[length];
        read(body, length);
        return Messages.parse(prototype, ByteString.copyFrom(body));
    }

    Duration silence() {
        return Duration.ofNanos(System.nanoTime() - stirredAt);
    }

    /** Closes beneath TLS, which would wait for a writer that is stuck. Any thread may call it. */
    @Override
    public void close() {
        PeerConnector.closeQuietly(socket);
    }
}
