package org.larkspur.masked;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.codec.Messages;
import org.larkspur.protocol.identity.Identity;
import org.larkspur.protocol.identity.Role;
import org.larkspur.protocol.link.AwakeClock;
import org.larkspur.protocol.masked.KeepAlives;
import org.larkspur.site.boundary.Logged;

/**
 * A connection to another site over mutual TLS. It writes only what the boundary log has, each message after its length.
 * One of no length is a keep-alive. Any threads may write while one reads.
 */
final class PeerConnection implements AutoCloseable {
    private static final Duration AFTER_HANGING_UP = Duration.ofSeconds(5);

    /** A site that is at work sends keep-alives, so this is a broken link, or a peer that has stopped. */
    private static final Duration DEAD = Duration.ofSeconds(60);

    private static final int MOST_FRAME_BYTES = 1 << 20;

    /** The "lower effort" code point of RFC 8622, for routers that let other traffic go first. */
    private static final int LOWER_EFFORT = 1 << 2;

    private final Socket socket;
    private final AwakeClock clock;
    private final DataOutputStream out;
    private final PeerInput input;
    private final DataInputStream in;
    private final SiteId peer;
    private final AtomicLong transfersBegun = new AtomicLong();
    private final AtomicLong transfersEnded = new AtomicLong();
    private volatile long keptAliveAt;

    /** @throws IOException unless the other end proves to be a site of the consortium */
    PeerConnection(Socket socket, SSLContext tls, boolean dialled, AwakeClock clock) throws IOException {
        this.clock = clock;
        this.keptAliveAt = clock.nanos();
        this.socket = socket;
        socket.setTcpNoDelay(true);
        socket.setTrafficClass(LOWER_EFFORT);
        SSLSocket secure = (SSLSocket) tls.getSocketFactory().createSocket(socket, null, socket.getPort(), true);
        secure.setUseClientMode(dialled);
        secure.setNeedClientAuth(true);
        secure.setEnabledProtocols(new String[] {"TLSv1.3"});
        secure.startHandshake();
        out = new DataOutputStream(new BufferedOutputStream(secure.getOutputStream()));
        input = new PeerInput(secure.getInputStream(), clock);
        in = new DataInputStream(input);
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

    /** Begins to count the peer's silence. The socket must have no timeout by now. */
    void listen() {
        input.readAhead();
    }

    void write(Logged logged) throws IOException {
        int transfers = logged.message().length == 0 ? 0 : 1;
        transfersBegun.addAndGet(transfers);
        writeWhole(logged);
        transfersEnded.addAndGet(transfers);
    }

    private synchronized void writeWhole(Logged logged) throws IOException {
        out.writeInt(logged.message().length);
        out.write(logged.message());
        out.flush();
    }

    void read(byte[] into, int length) throws IOException {
        transfersBegun.incrementAndGet();
        in.readFully(into, 0, length);
        transfersEnded.incrementAndGet();
    }

    <M extends Message> M readFrame(M prototype) throws IOException {
        return readFrame(prototype, MOST_FRAME_BYTES);
    }

    <M extends Message> M readFrame(M prototype, int mostBytes) throws IOException {
        byte[] header = new byte[Integer.BYTES];
        read(header, header.length);
        int length = ByteBuffer.wrap(header).getInt();
        if (length < 0 || length > mostBytes) {
            throw new IOException("a frame of an impossible length");
        }
        byte[] body = new byte[length];
        read(body, length);
        return Messages.parse(prototype, ByteString.copyFrom(body));
    }

    /** True once in each period, for the one thread that sends them. */
    boolean takeKeepAliveTurn() {
        if (!clock.hasPassed(KeepAlives.PERIOD, keptAliveAt)) {
            return false;
        }
        keptAliveAt = clock.nanos();
        return true;
    }

    /** The reads and writes that are done, apart from keep-alives. */
    long transfers() {
        return transfersEnded.get();
    }

    boolean waitsForPeer() {
        return transfersEnded.get() < transfersBegun.get();
    }

    boolean hasSpoken() {
        return input.hasSpoken();
    }

    /** Up to the moment at which the connection broke, if it has. A new one might have worked from then on. */
    Duration silence() {
        return input.silenceBeforeTheEnd();
    }

    /** After the peer has hung up, this site gets a moment in which to finish, or to come to a refusal of its own. */
    boolean isDead() {
        return input.hasBeenSilentFor(input.hasEnded() ? AFTER_HANGING_UP : DEAD);
    }

    boolean isOpen() {
        return !socket.isClosed();
    }

    /** Closes beneath TLS, which would wait for a writer that is stuck. Any thread may call it. */
    @Override
    public void close() {
        PeerConnector.closeQuietly(socket);
        input.close();
    }
}
