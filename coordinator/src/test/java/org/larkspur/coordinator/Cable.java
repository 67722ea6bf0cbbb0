package org.larkspur.coordinator;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicLong;

/** Forwards a TCP port, and can fall silent without closing anything. */
final class Cable implements Closeable {
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private volatile boolean cut;

    private final AtomicLong bytesUntilCut = new AtomicLong();

    /** Its threads are not virtual: on few cores, those that load classes all at once can pin every carrier for good. */
    Cable(InetSocketAddress target) throws IOException {
        Thread.ofPlatform().daemon().start(() -> {
            while (!listener.isClosed()) {
                try {
                    connect(listener.accept(), target);
                } catch (IOException _) {
                    // The target is down, and the caller has been hung up on.
                }
            }
        });
    }

    InetSocketAddress address() {
        return (InetSocketAddress) listener.getLocalSocketAddress();
    }

    void cut(boolean silent) {
        cut = silent;
    }

    /** Goes silent once it has carried that many more bytes. */
    void cutAfter(long bytes) {
        bytesUntilCut.set(bytes);
    }

    boolean isCut() {
        return cut;
    }

    @Override
    public void close() throws IOException {
        cut = false;
        listener.close();
    }

    private void connect(Socket caller, InetSocketAddress target) throws IOException {
        try {
            Socket callee = new Socket(target.getAddress(), target.getPort());
            Thread.ofPlatform().daemon().start(() -> pump(caller, callee));
            Thread.ofPlatform().daemon().start(() -> pump(callee, caller));
        } catch (IOException e) {
            caller.close();
            throw e;
        }
    }

    private void pump(Socket from, Socket to) {
        byte[] buffer = new byte[1 << 16];
        try (from;
                to) {
            to.setTcpNoDelay(true);
            for (int read; (read = from.getInputStream().read(buffer)) >= 0; ) {
                long left = bytesUntilCut.getAndAdd(-read);
                if (left > 0 && left <= read) {
                    cut = true;
                }
                while (cut) {
                    Thread.sleep(20);
                }
                to.getOutputStream().write(buffer, 0, read);
            }
        } catch (IOException | InterruptedException _) {
            // Either end has gone, and both are now closed.
        }
    }
}
