package org.larkspur.coordinator.ledger;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;
import org.larkspur.protocol.FatalErrors;
import org.larkspur.protocol.ProtocolVersion;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the other coordinators' calls, with a thread for each connection. A call that fails hangs up. */
final class PeerPort implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(PeerPort.class);
    private static final int MAX_CONNECTIONS = 64;
    private static final int SILENCE_MILLIS = 10_000;

    interface Responder {
        byte[] respond(PeerCall call, byte[] request) throws IOException, InterruptedException;
    }

    private final ServerSocket listener = new ServerSocket();
    private final Set<Socket> connections = ConcurrentHashMap.newKeySet();
    private final SSLContext tls;
    private final Set<String> peers;
    private final ProtocolVersion protocol;
    private volatile Thread acceptor;

    PeerPort(InetSocketAddress address, SSLContext tls, Set<String> peers, ProtocolVersion protocol)
            throws IOException {
        this.protocol = protocol;
        this.tls = tls;
        this.peers = peers;
        listener.setReuseAddress(true);
        listener.bind(address);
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
        if (connections.size() >= MAX_CONNECTIONS) {
            plain.close();
            return;
        }
        connections.add(plain);
        Thread.ofPlatform().name("ledger-peer").daemon().start(() -> converse(plain, responder));
    }

    private void converse(Socket plain, Responder responder) {
        try (plain) {
            plain.setSoTimeout(SILENCE_MILLIS);
            PeerSocket socket = PeerSocket.secure(plain, tls, false, peers, protocol);
            while (!listener.isClosed()) {
                PeerCall call = PeerCall.values()[socket.in().readUnsignedByte()];
                PeerCall.writeFrame(socket.out(), responder.respond(call, PeerCall.readFrame(socket.in())));
            }
        } catch (IOException | InterruptedException | RuntimeException e) {
            LOG.debug("the connection from {} ended", plain.getRemoteSocketAddress(), e);
        } finally {
            connections.remove(plain);
        }
    }
}
