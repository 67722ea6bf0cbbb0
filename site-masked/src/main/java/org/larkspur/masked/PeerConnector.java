package org.larkspur.masked;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.FatalErrors;
import org.larkspur.protocol.LinkWire;
import org.larkspur.protocol.PeerWire;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.link.AwakeClock;
import org.larkspur.protocol.link.EvictableCallers;
import org.larkspur.site.gateway.MaskedExchange;
import org.larkspur.site.policy.PolicyFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects this site to its peers. Addresses come from the site's own configuration, never from a coordinator. A call is
 * handed only to the exchange that a coordinator has assigned for that very site and stamp.
 */
final class PeerConnector implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PeerConnector.class);
    private static final int CONNECT_TIMEOUT_MILLIS = 15_000;
    private static final int MOST_HANDSHAKES = 128;
    /** A lender's offer names each script that it has approved. */
    private static final int MOST_OPT_IN_BYTES = 1 << 18;

    /** A connection, and what the caller said first. */
    record Call(PeerConnection connection, PeerWire.OptIn optIn) {}

    private record CallKey(SiteId caller, Wire.Stamp stamp) {}

    private final AwakeClock clock;
    private final SSLContext tls;
    private final Map<SiteId, InetSocketAddress> partners;
    private final PolicyFile policy;
    private final Optional<DealerService> dealing;
    private final Optional<ServerSocket> port;
    private final EvictableCallers pending = new EvictableCallers(MOST_HANDSHAKES);

    /** For each site by itself, so that one that calls and says nothing keeps no other out. */
    private final Map<SiteId, Semaphore> handshakes = new ConcurrentHashMap<>();

    private final Map<CallKey, Call> unclaimed = new HashMap<>();

    private volatile BiConsumer<PeerConnection, LinkWire.Offer> lenders = (connection, _) -> connection.close();

    /** @param dealing present if this site is a dealer */
    PeerConnector(MaskedExchange.Site site, AwakeClock clock, Optional<DealerService> dealing) throws IOException {
        this.dealing = dealing;
        this.clock = clock;
        SiteId self = site.id();
        this.tls = site.credentials().sslContext();
        this.partners = site.partners();
        this.policy = site.policy();
        this.port = partners.containsKey(self) ? Optional.of(new ServerSocket()) : Optional.empty();
        if (port.isPresent()) {
            port.get().bind(resolved(partners.get(self)), MOST_HANDSHAKES);
            FatalErrors.essential("masked-port").start(() -> answerUntilClosed(port.get()));
        }
    }

    /** Such calls belong to no job. The host must not block, and closes the connection. */
    void giveLinksTo(BiConsumer<PeerConnection, LinkWire.Offer> host) {
        lenders = host;
    }

    boolean listens() {
        return port.isPresent();
    }

    /** @param patienceMillis as in a deal */
    PeerConnection dial(SiteId partner, int patienceMillis) throws IOException {
        if (!partners.containsKey(partner)) {
            throw new IOException("the configuration has no address for " + partner);
        }
        Socket socket = new Socket();
        try {
            socket.connect(resolved(partners.get(partner)), bounded(patienceMillis));
            socket.setSoTimeout(bounded(patienceMillis));
            PeerConnection connection = new PeerConnection(socket, tls, true, clock);
            if (!connection.peer().equals(partner)) {
                throw new IOException(connection.peer() + " answers for " + partner);
            }
            socket.setSoTimeout(0);
            return connection;
        } catch (IOException | RuntimeException e) {
            closeQuietly(socket);
            throw e;
        }
    }

    synchronized Call await(SiteId caller, Wire.Stamp stamp, int patienceMillis)
            throws IOException, InterruptedException {
        CallKey key = new CallKey(caller, stamp);
        if (!awaitPeer(() -> unclaimed.containsKey(key), bounded(patienceMillis))) {
            throw new IOException(caller + " did not call");
        }
        notifyAll();
        return unclaimed.remove(key);
    }

    @Override
    public void close() {
        port.ifPresent(PeerConnector::closeQuietly);
        dealing.ifPresent(DealerService::close);
    }

    static void closeQuietly(Closeable socket) {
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
                pending.enter(socket);
                Thread.ofVirtual().name("masked-call").start(() -> answer(socket));
            } catch (IOException e) {
                LOG.debug("A call was not accepted", e);
            }
        }
    }

    private void answer(Socket socket) {
        boolean handedOver = false;
        try {
            Optional<PeerConnection> connection = identify(socket);
            handedOver = connection.isPresent() && handOver(connection.get(), socket);
        } catch (EOFException e) {
            LOG.debug("A site hung up before it named its product", e);
        } catch (IOException | IllegalArgumentException e) {
            LOG.info("Turned a caller away: {}", e.getMessage());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            if (!handedOver) {
                closeQuietly(socket);
            }
        }
    }

    /** A stranger gets no line in the site's log, or anyone could fill the disk on which the boundary log depends. */
    private Optional<PeerConnection> identify(Socket socket) {
        try {
            socket.setSoTimeout(CONNECT_TIMEOUT_MILLIS);
            return Optional.of(new PeerConnection(socket, tls, false, clock));
        } catch (IOException | IllegalArgumentException e) {
            LOG.debug("A caller did not prove to be a site", e);
            return Optional.empty();
        } finally {
            pending.leave(socket);
        }
    }

    private boolean handOver(PeerConnection connection, Socket socket) throws IOException, InterruptedException {
        if (policy.current().links().isEmpty()) {
            requireExchangeWith(connection.peer());
        }
        Semaphore calls = handshakes.computeIfAbsent(connection.peer(), _ -> new Semaphore(MOST_HANDSHAKES));
        if (!calls.tryAcquire()) {
            return false;
        }
        try {
            Call call =
                    new Call(connection, connection.readFrame(PeerWire.OptIn.getDefaultInstance(), MOST_OPT_IN_BYTES));
            socket.setSoTimeout(0);
            if (call.optIn().hasLink()) {
                lenders.accept(connection, call.optIn().getLink());
                return true;
            }
            requireExchangeWith(connection.peer());
            if (call.optIn().hasDealerCall()) {
                return dealing.isPresent() && dealing.get().answer(connection, call.optIn());
            }
            return hold(new CallKey(connection.peer(), call.optIn().getStamp()), call);
        } finally {
            calls.release();
        }
    }

    private void requireExchangeWith(SiteId peer) throws IOException {
        if (!policy.current().exchangesWith(peer)) {
            throw new IOException("the policy does not allow masked exchange with " + peer);
        }
    }

    /** The call may come before the coordinator's step does. Returns whether an exchange took it. */
    private synchronized boolean hold(CallKey key, Call call) throws InterruptedException {
        if (unclaimed.putIfAbsent(key, call) != null) {
            return false;
        }
        notifyAll();
        try {
            return awaitPeer(() -> !call.equals(unclaimed.get(key)), CONNECT_TIMEOUT_MILLIS);
        } finally {
            unclaimed.remove(key, call);
        }
    }

    private synchronized boolean awaitPeer(BooleanSupplier done, int millis) throws InterruptedException {
        long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
        while (!done.getAsBoolean() && deadline - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
        }
        return done.getAsBoolean();
    }

    private static int bounded(int patienceMillis) {
        return patienceMillis > 0 ? Math.min(patienceMillis, CONNECT_TIMEOUT_MILLIS) : CONNECT_TIMEOUT_MILLIS;
    }

    private static InetSocketAddress resolved(InetSocketAddress address) {
        return new InetSocketAddress(address.getHostString(), address.getPort());
    }
}
