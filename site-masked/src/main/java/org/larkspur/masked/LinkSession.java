package org.larkspur.masked;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.LinkWire;
import org.larkspur.protocol.link.AwakeClock;
import org.larkspur.site.boundary.BoundaryLog;
import org.larkspur.site.boundary.Logged;
import org.larkspur.site.boundary.Release;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One call between a lender and a partner that link their borrowers. Each message is in the boundary log before it is sent, and the
 * policy is read again before both. The call ends by itself if the policy no longer allows it, or the peer falls silent.
 */
final class LinkSession implements AutoCloseable {
    /** Within a frame's limit. */
    static final int CHUNK_BYTES = 3 << 18;

    static final Duration ROUNDS = Duration.ofMillis(100);

    private static final Logger LOG = LoggerFactory.getLogger(LinkSession.class);

    /** A call stays open for as long as nothing changes, and each keep-alive is a line in the log. */
    private static final Duration KEEP_ALIVE = Duration.ofSeconds(20);

    private final PeerConnection line;
    private final BoundaryLog log;
    private final BooleanSupplier allowed;

    /** @param allowed whether anything more may leave */
    LinkSession(PeerConnection line, BoundaryLog log, AwakeClock clock, BooleanSupplier allowed) {
        this.line = line;
        this.log = log;
        this.allowed = allowed;
        line.listen();
        Thread.ofVirtual().name("link-watch").start(this::watch);
        Thread.ofVirtual().name("link-keep-alive").start(() -> keepAlive(clock));
    }

    SiteId peer() {
        return line.peer();
    }

    boolean isOpen() {
        return line.isOpen();
    }

    void requireOpen() throws IOException {
        if (!isOpen() || !allowed.getAsBoolean()) {
            throw new IOException("the call has ended");
        }
    }

    /** For a message that holds nothing of any person. */
    void tell(String what, Message message) throws IOException {
        send(Release.control(peer().name(), what, PeerConnection.frame(message)));
    }

    <M extends Message> M hear(M prototype) throws IOException {
        return line.readFrame(prototype);
    }

    /** Sends the items between the buffer's start and its position, if there are any, and clears it. */
    void sendItems(String what, ByteBuffer items, int itemBytes) throws IOException {
        if (items.flip().hasRemaining()) {
            long count = items.remaining() / itemBytes;
            LinkWire.Chunk chunk = LinkWire.Chunk.newBuilder()
                    .setItems(ByteString.copyFrom(items))
                    .build();
            send(Release.borrowers(peer().name(), what, count, PeerConnection.frame(chunk)));
        }
        items.clear();
    }

    void endItems() throws IOException {
        tell("end of list", LinkWire.Chunk.getDefaultInstance());
    }

    /** Empty at the end of a list. */
    ByteBuffer hearItems(int itemBytes) throws IOException {
        ByteString items = hear(LinkWire.Chunk.getDefaultInstance()).getItems();
        if (items.size() % itemBytes != 0) {
            throw new IOException(peer() + " sent a chunk of an impossible length");
        }
        return items.asReadOnlyByteBuffer();
    }

    private void send(Release release) throws IOException {
        try {
            requireOpen();
            Logged logged = log.append(List.of(release)).get();
            requireOpen();
            line.write(logged);
        } catch (ExecutionException e) {
            throw new IOException("the boundary log cannot be written", e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    private void watch() {
        try {
            while (isOpen() && !line.isDead() && allowed.getAsBoolean()) {
                Thread.sleep(ROUNDS);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            close();
        }
    }

    private void keepAlive(AwakeClock clock) {
        try {
            for (long last = clock.nanos(); isOpen(); Thread.sleep(AwakeClock.TICK)) {
                if (clock.hasPassed(KEEP_ALIVE, last)) {
                    last = clock.nanos();
                    send(Release.control(peer().name(), "keep-alive", new byte[0]));
                }
            }
        } catch (IOException | InterruptedException e) {
            LOG.debug("No more keep-alives: the link will find the same fault", e);
        }
    }

    @Override
    public void close() {
        line.close();
    }
}
