package org.larkspur.site.gateway;

import com.google.protobuf.UnsafeByteOperations;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.gate.Verdict;
import org.larkspur.protocol.link.Dialer;
import org.larkspur.protocol.link.Endpoint;
import org.larkspur.protocol.link.Lane;
import org.larkspur.protocol.link.Link;
import org.larkspur.site.boundary.BoundaryLog;
import org.larkspur.site.boundary.Logged;
import org.larkspur.site.memory.Quota;

/** Holds a session's links, so that nothing else in the site can write to them. */
final class Outbox {

    private final BoundaryLog log;
    private final Unsent unsent;
    private final Map<Lane, Link> links = new ConcurrentHashMap<>();
    private volatile boolean closed;

    /** @param memory has a limit well short of the backlog at which a link closes itself */
    Outbox(BoundaryLog log, Quota memory) {
        this.unsent = new Unsent(memory);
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
            long bytes = dispatch.releases().stream()
                    .mapToLong(release -> release.payload().length)
                    .sum();
            unsent.update(bytes, backlog());
            var _ = log.append(dispatch.releases()).whenComplete((logged, failure) -> {
                if (failure == null) {
                    send(dispatch.lane(), logged);
                    unsent.update(-bytes, backlog());
                } else {
                    close();
                }
            });
        }
    }

    /** A small site can build tables faster than its share of the coordinator's link carries them. */
    boolean hasRoomFor(List<Verdict> verdicts) {
        unsent.update(0, backlog());
        boolean paidFor = verdicts.stream().noneMatch(verdict -> verdict.answer() instanceof MomentTable);
        return unsent.hasRoomFor(Dispatch.sizeOf(verdicts), paidFor);
    }

    boolean isClosed() {
        return closed;
    }

    /** The links end together, so that the coordinator has a single event to recover from. */
    void close() {
        closed = true;
        unsent.close();
        links.values().forEach(Link::close);
    }

    private long backlog() {
        long bytes = 0;
        for (Link link : links.values()) {
            bytes += link.backlog();
        }
        return bytes;
    }

    private void send(Lane lane, Logged logged) {
        links.get(lane).send(UnsafeByteOperations.unsafeWrap(logged.message()));
    }
}
