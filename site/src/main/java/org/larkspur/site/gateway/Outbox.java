package org.larkspur.site.gateway;

import com.google.protobuf.UnsafeByteOperations;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.larkspur.protocol.link.Dialer;
import org.larkspur.protocol.link.Endpoint;
import org.larkspur.protocol.link.Lane;
import org.larkspur.protocol.link.Link;
import org.larkspur.site.boundary.BoundaryLog;
import org.larkspur.site.boundary.Logged;

/** Holds a session's links, so that nothing else in the site can write to them. */
final class Outbox {
    /** Well short of the backlog at which a link closes itself, and every job on it has to try again. */
    private static final long CONGESTED_BYTES = 96L << 20;

    private final BoundaryLog log;
    private final Map<Lane, Link> links = new ConcurrentHashMap<>();
    private volatile boolean closed;

    Outbox(BoundaryLog log) {
        this.log = log;
    }

    /** Nothing is posted until both links exist, however soon the coordinator speaks. */
    synchronized void dial(Dialer dialer, Endpoint coordinator, Function<Lane, Link.Listener> listener) {
        for (Lane lane : Lane.values()) {
            links.put(lane, dialer.dial(coordinator, lane, listener.apply(lane)));
        }
        if (closed) {
            close();
        }
    }

    /**
     * Dispatches leave in the order of these calls. One that cannot be logged ends the session, since the coordinator
     * would otherwise wait for ever: it asks again when the site is back, and gives up if the site stays away.
     */
    synchronized void post(Dispatch dispatch) {
        if (!closed) {
            log.append(dispatch.releases()).whenComplete((logged, failure) -> {
                if (failure == null) {
                    send(dispatch.lane(), logged);
                } else {
                    close();
                }
            });
        }
    }

    /** A small site can build tables faster than its share of the coordinator's link carries them. */
    boolean isCongested() {
        return links.get(Lane.BULK).backlog() > CONGESTED_BYTES;
    }

    boolean isClosed() {
        return closed;
    }

    /** The links end together, so that the coordinator has a single event to recover from. */
    void close() {
        closed = true;
        links.values().forEach(Link::close);
    }

    private void send(Lane lane, Logged logged) {
        links.get(lane).send(UnsafeByteOperations.unsafeWrap(logged.message()));
    }
}
