package org.larkspur.masked;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import javax.net.ssl.SSLContext;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.FatalErrors;
import org.larkspur.protocol.PeerWire;
import org.larkspur.protocol.Wire;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects this site to its peers. Addresses come from the site's own configuration, never from a coordinator. A call is
 * put through only to the exchange that a coordinator has assigned for that very site and stamp.
 */
final class PeerConnector implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PeerConnector.class);
    private static final int RINGING_MILLIS = 15_000;
    private static final int MOST_RINGING = 128;

    /** A line, and what the caller said first. */
    record Call(PeerConnection line, PeerWire.OptIn optIn) {}

    private record Extension(SiteId caller, Wire.Stamp stamp) {}

    private final SSLContext tls;
    private final Map<SiteId, InetSocketAddress> partners;
    private final Predicate<SiteId> welcome;
    private final Optional<ServerSocket> port;
    private final PendingHandshakes lobby = new PendingHandshakes(MOST_RINGING);
    private final Semaphore ringing = new Semaphore(MOST_RINGING);
    private final Map<Extension, Call> onHold = new HashMap<>();

    /** @param partners it listens if {@code self} is one of them */
    PeerConnector(SiteId self, SSLContext tls, Map<SiteId, InetSocketAddress> partners, Predicate<SiteId> welcome)
            throws IOException {
        this.tls = tls;
        this.partners = partners;
        this.welcome = welcome;
        this.port = partners.containsKey(self) ? Optional.of(new ServerSocket()) : Optional.empty();
        if (port.isPresent()) {
            port.get().bind(resolved(partners.get(self)), MOST_RINGING);
            FatalErrors.essential("masked-port").start(() -> answerUntilClosed(port.get()));
        }
    }

    boolean listens() {
        return port.isPresent();
    }

    PeerConnection dial(SiteId partner) throws IOException {
        if (!partners.containsKey(partner)) {
            throw new IOException("the configuration has no address for " + partner);
        }
        Socket socket = new Socket();
        try {
            socket.connect(resolved(partners.get(partner)), RINGING_MILLIS);
            socket.setSoTimeout(RINGING_MILLIS);
            PeerConnection line = new PeerConnection(socket, tls, true);
            if (!line.peer().equals(partner)) {
                throw new IOException(line.peer() + " answers for " + partner);
            }
            socket.setSoTimeout(0);
            return line;
        } catch (IOException | RuntimeException e) {
            hangUp(socket);
            throw e;
        }
    }

    synchronized Call await(SiteId caller, Wire.Stamp stamp) throws IOException, InterruptedException {
        Extension extension = new Extension(caller, stamp);
        if (!ringUntil(() -> onHold.containsKey(extension))) {
            throw new IOException(caller + " did not call");
        }
        notifyAll();
        return onHold.remove(extension);
    }

    @Override
    public void close() {
        port.ifPresent(PeerConnector::hangUp);
    }

    static void hangUp(Closeable socket) {
        try {
            socket.close();
        } catch (IOException e) {
            LOG.debug("A socket did not close cleanly", e);
        }
    }

    private void answerUntilClosed(ServerSocket server) {
        while (!server.isClosed()) {
            try {
                Socket socket = server.accept();
                lobby.enter(socket);
                Thread.ofVirtual().name("masked-call").start(() -> answer(socket));
            } catch (IOException e) {
                LOG.debug("A call was not accepted", e);
            }
        }
    }

    private void answer(Socket socket) {
        boolean putThrough = false;
        try {
            Optional<PeerConnection> line = identify(socket);
            putThrough = line.isPresent() && putThrough(line.get(), socket);
        } catch (IOException | IllegalArgumentException e) {
            LOG.info("Turned a caller away: {}", e.getMessage());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            if (!putThrough) {
                hangUp(socket);
            }
        }
    }

    /** A stranger gets no line in the site's log, or anyone could fill the disk on which the boundary log depends. */
    private Optional<PeerConnection> identify(Socket socket) {
        try {
            socket.setSoTimeout(RINGING_MILLIS);
            return Optional.of(new PeerConnection(socket, tls, false));
        } catch (IOException | IllegalArgumentException e) {
            LOG.debug("A caller did not prove to be a site", e);
            return Optional.empty();
        } finally {
            lobby.leave(socket);
        }
    }

    private boolean putThrough(PeerConnection line, Socket socket) throws IOException, InterruptedException {
        if (!welcome.test(line.peer())) {
            throw new IOException("the policy does not allow masked exchange with " + line.peer());
        }
        if (!ringing.tryAcquire()) {
            return false;
        }
        try {
            Call call = new Call(line, line.readFrame(PeerWire.OptIn.getDefaultInstance()));
            socket.setSoTimeout(0);
            return hold(new Extension(line.peer(), call.optIn().getStamp()), call);
        } finally {
            ringing.release();
        }
    }

    /** The call may come before the coordinator's step does. Returns whether an exchange took it. */
    private synchronized boolean hold(Extension extension, Call call) throws InterruptedException {
        if (onHold.putIfAbsent(extension, call) != null) {
            return false;
        }
        notifyAll();
        try {
            return ringUntil(() -> !call.equals(onHold.get(extension)));
        } finally {
            onHold.remove(extension, call);
        }
    }

    private synchronized boolean ringUntil(BooleanSupplier done) throws InterruptedException {
        long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(RINGING_MILLIS);
        while (!done.getAsBoolean() && deadline - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
        }
        return done.getAsBoolean();
    }

    private static InetSocketAddress resolved(InetSocketAddress address) {
        return new InetSocketAddress(address.getHostString(), address.getPort());
    }
}
