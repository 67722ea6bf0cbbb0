package org.larkspur.site.gateway;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.gate.Verdict;
import org.larkspur.protocol.link.Dialer;
import org.larkspur.protocol.link.Endpoint;
import org.larkspur.protocol.link.Link;
import org.larkspur.protocol.link.LinkKind;
import org.larkspur.site.boundary.BoundaryLog;
import org.larkspur.site.memory.Quota;

/** Holds a session's links, so that nothing else in the site can write to them. */
final class Outbox {

    private final BoundaryLog log;
    private final UnsentReplies unsent;
    private final Map<LinkKind, Link> links = new ConcurrentHashMap<>();
    private final Map<LinkKind, QueuedReplies> queued = new ConcurrentHashMap<>();
    private final Map<LinkKind, Long> sent = new ConcurrentHashMap<>();
    private final Queue<ByteString> spareHeartbeats = new ConcurrentLinkedQueue<>();
    private final AtomicLong activity = new AtomicLong();
    private volatile boolean closed;

    /** @param memory has a limit well short of the backlog at which a link closes itself */
    Outbox(BoundaryLog log, Quota memory) {
        this.unsent = new UnsentReplies(memory);
        this.log = log;
    }

    /** Nothing is posted until both links exist, however soon the coordinator speaks. */
    synchronized void dial(Dialer dialer, Endpoint coordinator, Function<LinkKind, Link.Listener> listener) {
        for (LinkKind kind : LinkKind.values()) {
            links.put(kind, dialer.dial(coordinator, kind, listener.apply(kind)));
        }
        if (closed) {
            close();
        }
    }

    /** Messages leave in the order of these calls. */
    void post(OutgoingMessage outgoing) {
        activity.incrementAndGet();
        logThen(outgoing, message -> {
            activity.incrementAndGet();
            transmit(outgoing.linkKind(), message);
        });
    }

    /**
     * For what rests on rows. If the policy turns against it while it waits for the log or the link, the session ends. That
     * drops it, and the coordinator asks again for all that it is owed.
     */
    void post(OutgoingMessage outgoing, BooleanSupplier isRevoked) {
        activity.incrementAndGet();
        logThen(outgoing, message -> {
            activity.incrementAndGet();
            if (isRevoked.getAsBoolean()) {
                close();
            } else {
                transmit(outgoing.linkKind(), message);
                queued.computeIfAbsent(outgoing.linkKind(), _ -> new QueuedReplies())
                        .add(message.size(), isRevoked);
            }
        });
    }

    /** The message also waits for another write, which is under way beside the log's. If that fails, the session ends. */
    void postOnce(BooleanSupplier awaitWrite, OutgoingMessage outgoing) {
        activity.incrementAndGet();
        logThen(outgoing, message -> {
            activity.incrementAndGet();
            if (awaitWrite.getAsBoolean()) {
                transmit(outgoing.linkKind(), message);
            } else {
                close();
            }
        });
    }

    boolean holdsARevokedReply() {
        return queued.entrySet().stream()
                .anyMatch(link -> link.getValue().anyIsRevoked(links.get(link.getKey())::backlog));
    }

    /** Sends the first of the message's copies, and keeps the others for {@link #repeatHeartbeat}. */
    void postHeartbeats(OutgoingMessage outgoing, int copies) {
        spareHeartbeats.clear();
        logThen(outgoing, series -> {
            int size = series.size() / copies;
            spareHeartbeats.clear();
            transmit(LinkKind.MAIN, series.substring(0, size));
            for (int start = size; start < series.size(); start += size) {
                spareHeartbeats.add(series.substring(start, start + size));
            }
        });
    }

    /** @return false if every heartbeat that was logged has been sent */
    boolean repeatHeartbeat() {
        ByteString heartbeat = spareHeartbeats.poll();
        if (heartbeat != null) {
            transmit(LinkKind.MAIN, heartbeat);
        }
        return heartbeat != null;
    }

    /** Changes whenever anything but a heartbeat is posted, and again when it has been logged. */
    long activity() {
        return activity.get();
    }

    /** A small site can build tables faster than its share of the coordinator's link carries them. */
    boolean hasRoomFor(List<Verdict> verdicts) {
        unsent.update(0, backlog());
        boolean paidFor = verdicts.stream().noneMatch(verdict -> verdict.answer() instanceof MomentTable);
        return unsent.hasRoomFor(OutgoingMessage.sizeOf(verdicts), paidFor);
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

    /** How many messages the link has been given. */
    long sentOn(LinkKind kind) {
        return sent.getOrDefault(kind, 0L);
    }

    private void transmit(LinkKind kind, ByteString message) {
        links.get(kind).send(message);
        sent.merge(kind, 1L, Long::sum);
    }

    private long backlog() {
        long bytes = 0;
        for (Link link : links.values()) {
            bytes += link.backlog();
        }
        return bytes;
    }

    /**
     * A message that cannot be logged ends the session, since the coordinator would otherwise wait for ever: it asks
     * again when the site is back, and gives up if the site stays away.
     */
    private synchronized void logThen(OutgoingMessage outgoing, Consumer<ByteString> send) {
        if (!closed) {
            long bytes = outgoing.releases().stream()
                    .mapToLong(release -> release.payload().length)
                    .sum();
            unsent.update(bytes, backlog());
            var _ = log.append(outgoing.releases()).whenComplete((logged, failure) -> {
                if (failure == null) {
                    send.accept(UnsafeByteOperations.unsafeWrap(logged.message()));
                    unsent.update(-bytes, backlog());
                } else {
                    close();
                }
            });
        }
    }
}
