package org.larkspur.masked;

import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLServerSocket;
import org.larkspur.protocol.identity.Credentials;

/** Sits between two sites with certificates in both their names, and so sees the messages that each receives. */
final class Tap implements AutoCloseable {
    final ByteArrayOutputStream toHost = new ByteArrayOutputStream();
    final ByteArrayOutputStream toCaller = new ByteArrayOutputStream();
    final AtomicInteger messagesToHost = new AtomicInteger();

    /** Lets nothing through, and closes nothing. */
    volatile boolean silent;

    private final SSLServerSocket port;

    /** Of each call, in both directions together. */
    private int passing = Integer.MAX_VALUE;

    private boolean hasCut;

    /** @param asHost what it shows the caller, as {@code asCaller} is what it shows the host */
    Tap(Credentials asHost, Credentials asCaller, InetSocketAddress host) throws IOException {
        port = (SSLServerSocket)
                asHost.sslContext().getServerSocketFactory().createServerSocket(0, 4, InetAddress.getLoopbackAddress());
        port.setNeedClientAuth(true);
        Thread.ofPlatform().daemon().start(() -> relayCalls(asCaller, host));
    }

    static InetSocketAddress freeAddress() throws IOException {
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return (InetSocketAddress) free.getLocalSocketAddress();
        }
    }

    /** Cuts the next call that has more messages, and then takes none until this is called again. */
    synchronized void cutAfter(int messages) {
        passing = messages;
        hasCut = false;
    }

    synchronized boolean hasCut() {
        return hasCut;
    }

    private synchronized boolean passes(AtomicInteger ofCall) {
        hasCut |= ofCall.getAndIncrement() >= passing;
        return !hasCut;
    }

    InetSocketAddress address() {
        return (InetSocketAddress) port.getLocalSocketAddress();
    }

    @Override
    public void close() throws IOException {
        port.close();
    }

    private void relayCalls(Credentials asCaller, InetSocketAddress host) {
        try {
            while (true) {
                Socket near = port.accept();
                try {
                    Socket far =
                            asCaller.sslContext().getSocketFactory().createSocket(host.getAddress(), host.getPort());
                    AtomicInteger messages = new AtomicInteger();
                    Thread.ofPlatform().daemon().start(() -> copy(near, far, toHost, messages));
                    Thread.ofPlatform().daemon().start(() -> copy(far, near, toCaller, messages));
                } catch (IOException hostIsDown) {
                    PeerConnector.closeQuietly(near);
                }
            }
        } catch (IOException closed) {
            PeerConnector.closeQuietly(port);
        }
    }

    private void copy(Socket from, Socket to, ByteArrayOutputStream seen, AtomicInteger messages) {
        try (DataOutputStream out = new DataOutputStream(new BufferedOutputStream(to.getOutputStream()))) {
            DataInputStream in = new DataInputStream(from.getInputStream());
            while (true) {
                byte[] message = new byte[in.readInt()];
                in.readFully(message);
                if (!passes(messages)) {
                    throw new IOException("cut");
                } else if (!silent) {
                    seen.writeBytes(message);
                    out.writeInt(message.length);
                    out.write(message);
                    out.flush();
                    if (seen.equals(toHost)) {
                        messagesToHost.incrementAndGet();
                    }
                }
            }
        } catch (IOException ended) {
            PeerConnector.closeQuietly(from);
        }
    }
}
