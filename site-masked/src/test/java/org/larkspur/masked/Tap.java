package org.larkspur.masked;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import javax.net.ssl.SSLServerSocket;
import org.larkspur.protocol.identity.Credentials;

/** Sits between two sites with certificates in both their names, and so sees what each of them receives. */
final class Tap implements AutoCloseable {
    final ByteArrayOutputStream toHost = new ByteArrayOutputStream();
    final ByteArrayOutputStream toCaller = new ByteArrayOutputStream();
    private final SSLServerSocket port;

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
                Socket far = asCaller.sslContext().getSocketFactory().createSocket(host.getAddress(), host.getPort());
                Thread.ofPlatform().daemon().start(() -> copy(near, far, toHost));
                Thread.ofPlatform().daemon().start(() -> copy(far, near, toCaller));
            }
        } catch (IOException closed) {
            PeerConnector.closeQuietly(port);
        }
    }

    private static void copy(Socket from, Socket to, ByteArrayOutputStream seen) {
        byte[] buffer = new byte[1 << 14];
        try (OutputStream out = to.getOutputStream()) {
            InputStream in = from.getInputStream();
            for (int count = in.read(buffer); count >= 0; count = in.read(buffer)) {
                seen.write(buffer, 0, count);
                out.write(buffer, 0, count);
            }
        } catch (IOException ended) {
            PeerConnector.closeQuietly(from);
        }
    }
}
