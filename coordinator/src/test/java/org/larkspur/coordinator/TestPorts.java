package org.larkspur.coordinator;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Ports that stay free while their node is stopped. They come in blocks, and a JVM owns a block for as long as it listens on
 * the block's first port. So no other JVM takes one, whether it belongs to this build or to another.
 */
final class TestPorts implements AutoCloseable {
    static final int BLOCK = 100;

    /** Well below the ports of local clusters and of outgoing connections. */
    private static final int FIRST = 2_000;

    private static final InetAddress HOST = InetAddress.ofLiteral("127.0.0.1");

    private final List<ServerSocket> claims = new ArrayList<>();
    private int next = FIRST;

    synchronized InetSocketAddress next() {
        while (true) {
            int port = next++;
            boolean beginsBlock = port % BLOCK == 0;
            try {
                ServerSocket probe = new ServerSocket(port, 1, HOST);
                if (!beginsBlock) {
                    probe.close();
                    return new InetSocketAddress(HOST, port);
                }
                claims.add(probe);
            } catch (IOException _) {
                if (beginsBlock) {
                    next = port + BLOCK;
                }
            }
        }
    }

    /** A listening socket is closed only when the thread that accepts on it next runs, and Jetty does not wait for that. */
    static void awaitFree(InetSocketAddress address, Duration patience) throws IOException {
        long start = System.nanoTime();
        while (true) {
            try {
                new ServerSocket(address.getPort(), 1, HOST).close();
                return;
            } catch (BindException stillHeld) {
                if (System.nanoTime() - start > patience.toNanos()) {
                    throw stillHeld;
                }
                LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
            }
        }
    }

    @Override
    public synchronized void close() throws IOException {
        for (ServerSocket claim : claims) {
            claim.close();
        }
    }
}
