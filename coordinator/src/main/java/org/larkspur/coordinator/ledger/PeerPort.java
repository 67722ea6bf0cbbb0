package org.larkspur.coordinator.ledger;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import javax.net.ssl.SSLContext;
import org.apache.ratis.util.IOUtils;
import org.larkspur.protocol.FatalErrors;
import org.larkspur.protocol.ProtocolVersion;
import org.larkspur.protocol.link.EvictableCallers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the other coordinators' calls, with a thread for each connection. A call that fails hangs up. */
final class PeerPort implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(PeerPort.class);
    private static final int MAX_CONNECTIONS = 64;
    private static final int MOST_HANDSHAKES = 128;
    private static final int BACKLOG = 1024;
    private static final int SILENCE_MILLIS = 10_000;

    interface Responder {
        byte[] respond(PeerCall call, List<LedgerId> callers, byte[] request) throws IOException, InterruptedException;
    }

    private final ServerSocket listener = ServerSocketChannel.open().socket();
    private final Set<Socket> connections = ConcurrentHashMap.newKeySet();
    private final EvictableCallers strangers = new EvictableCallers(MOST_HANDSHAKES);
    /** Only for those who have proved to be coordinators. */
    private final Semaphore places = new Semaphore(MAX_CONNECTIONS);

    private final SSLContext tls;
    private final Set<String> peers;
    private final ProtocolVersion protocol;
    private volatile Thread acceptor;
    private volatile RelayedCallers relayed = RelayedCallers.NONE;

    PeerPort(InetSocketAddress address, SSLContext tls, Set<String> peers, ProtocolVersion protocol)
            throws IOException {
        this.protocol = protocol;
        this.tls = tls;
        this.peers = peers;
        listener.setReuseAddress(true);
        listener.bind(address, BACKLOG);
    }

    void passRelaysTo(RelayedCallers api) {
        relayed = api;
    }

    void serve(Responder responder) {
        acceptor = FatalErrors.essential("ledger-port").start(() -> {
            while (!listener.isClosed()) {
                try {
                    admit(listener.accept(), responder);
                } catch (IOException e) {
                    LOG.debug("accepting a connection failed", e);
                }
            }
        });
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (Socket connection : connections) {
            connection.close();
        }
        awaitAcceptor();
    }

    /** The kernel keeps the port until the thread has left {@code accept}, and a successor could not bind it. */
    private void awaitAcceptor() {
        try {
            if (acceptor != null) {
                acceptor.join(SILENCE_MILLIS);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void admit(Socket plain, Responder responder) throws IOException {
        connections.add(plain);
        strangers.enter(plain);
        try {
            Thread.ofPlatform().name("ledger-peer").daemon().start(() -> converse(plain, responder));
        } catch (OutOfMemoryError _) {
            // No thread is to be had just now, which a stranger must not turn into the end of this node.
            forget(plain);
            plain.close();
        }
    }

    private void converse(Socket plain, Responder responder) {
        try {
            plain.setSoTimeout(SILENCE_MILLIS);
            int first = plain.getInputStream().read();
            if (first == RelayedCallers.FIRST_BYTE) {
                RelayedCallers.greet(plain);
                forget(plain);
                relayed.adopt(plain.getChannel());
                return;
            }
            PeerSocket socket = PeerSocket.accept(plain, (byte) first, tls, peers, protocol);
            strangers.leave(plain);
            if (places.tryAcquire()) {
                answer(socket, responder);
            }
        } catch (IOException | InterruptedException | RuntimeException e) {
            LOG.debug("the connection from {} ended", plain.getRemoteSocketAddress(), e);
        }
        forget(plain);
        IOUtils.cleanup(LOG, plain);
    }

    private void answer(PeerSocket socket, Responder responder) throws IOException, InterruptedException {
        try {
            while (!listener.isClosed()) {
                PeerCall call = PeerCall.values()[socket.in().readUnsignedByte()];
                List<LedgerId> callers = LedgerId.decode(ByteBuffer.wrap(PeerCall.readFrame(socket.in())));
                PeerCall.writeFrame(socket.out(), responder.respond(call, callers, PeerCall.readFrame(socket.in())));
                socket.out().flush();
            }
        } finally {
            places.release();
        }
    }

    private void forget(Socket plain) {
        strangers.leave(plain);
        connections.remove(plain);
    }
}
