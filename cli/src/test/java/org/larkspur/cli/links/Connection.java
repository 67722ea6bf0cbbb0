package org.larkspur.cli.links;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.Messages;
import org.larkspur.protocol.link.Acceptor;
import org.larkspur.protocol.link.Link;
import org.larkspur.protocol.link.LinkKind;

/** A link without sockets. Nothing moves on it unless the test moves it. */
final class Connection {
    final SiteId site;
    final String coordinator;
    final LinkKind kind;
    final Queue<ByteString> toSite = new ConcurrentLinkedQueue<>();
    final Queue<ByteString> fromSite = new ConcurrentLinkedQueue<>();
    volatile long backlog;

    /** What the site sends waits, as on a slow link. */
    volatile boolean congested;

    /** The same for what the coordinator sends. */
    volatile boolean congestedToSite;

    /** No byte moves in that direction, and neither end is told. */
    volatile boolean stuckFromSite;

    volatile boolean stuckToSite;
    /** The next message to the site meets a full heap. */
    volatile boolean heapIsFull;

    private final Link.Listener atSite;
    private Optional<Link.Listener> atCoordinator = Optional.empty();
    private volatile boolean closed;
    private boolean over;
    private boolean dead;

    Connection(SiteId site, String coordinator, LinkKind kind, Link.Listener atSite) {
        this.site = site;
        this.coordinator = coordinator;
        this.kind = kind;
        this.atSite = atSite;
    }

    Link sitesEnd() {
        return end(fromSite);
    }

    /** Silent for good, and neither end is told. */
    void cut() {
        dead = true;
    }

    void reset() {
        closed = true;
    }

    boolean isOver() {
        return over || dead;
    }

    /**
     * @param tamper what arrives in place of each message from the site
     * @return whether anything happened
     */
    boolean move(Optional<Acceptor> acceptor, Function<ByteString, List<ByteString>> tamper) {
        if (isOver()) {
            return false;
        }
        if (atCoordinator.isEmpty() && !closed) {
            atCoordinator = acceptor.flatMap(listening -> listening.accept(site, kind, end(toSite)));
            closed = atCoordinator.isEmpty();
        }
        if (closed) {
            over = true;
            atCoordinator.ifPresent(Link.Listener::closed);
            atSite.closed();
            return true;
        }
        if (congested && !fromSite.isEmpty()) {
            atCoordinator.orElseThrow().bytesArrived();
        }
        if (congestedToSite && !toSite.isEmpty()) {
            atSite.bytesArrived();
        }
        boolean down = !congestedToSite && !stuckToSite;
        boolean up = !congested && !stuckFromSite;
        boolean moved = (down && !toSite.isEmpty()) || (up && !fromSite.isEmpty());
        List<Runnable> deferred = new ArrayList<>();
        for (ByteString message; down && (message = toSite.poll()) != null; ) {
            atSite.read(message).ifPresent(deferred::add);
        }
        deferred.forEach(Runnable::run);
        for (ByteString message; up && (message = fromSite.poll()) != null; ) {
            tamper.apply(message).forEach(atCoordinator.orElseThrow()::received);
        }
        return moved;
    }

    private Link end(Queue<ByteString> outgoing) {
        return new Link() {
            @Override
            public void send(ByteString message) {
                if (heapIsFull
                        && Messages.parse(Wire.ToSite.getDefaultInstance(), message)
                                .hasStep()) {
                    heapIsFull = false;
                    throw new OutOfMemoryError();
                }
                outgoing.add(message);
            }

            @Override
            public long backlog() {
                return congested ? outgoing.stream().mapToLong(ByteString::size).sum() : backlog;
            }

            @Override
            public void close() {
                closed = true;
            }
        };
    }
}
