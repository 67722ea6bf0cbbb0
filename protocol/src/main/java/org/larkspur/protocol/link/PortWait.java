package org.larkspur.protocol.link;

import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.function.Consumer;

/** A node that comes back may find its port held by its own last process, or by a connection that drew that number. */
public final class PortWait {
    /** Any longer, and the port is most likely another program's for good. */
    public static final Duration PATIENCE = Duration.ofMinutes(2);

    private static final Duration BETWEEN_TRIES = Duration.ofMillis(250);

    private PortWait() {}

    /**
     * Returns once the address could be bound.
     *
     * @param onWaiting is told why, once, if that is not at once
     */
    public static void untilFree(InetSocketAddress address, Duration patience, Consumer<String> onWaiting)
            throws IOException, InterruptedException {
        long start = System.nanoTime();
        for (boolean first = true; ; first = false) {
            try (ServerSocket probe = new ServerSocket()) {
                probe.setReuseAddress(true);
                probe.bind(address);
                return;
            } catch (BindException e) {
                String trouble = "cannot listen on %s:%d: %s"
                        .formatted(address.getHostString(), address.getPort(), e.getMessage());
                if (System.nanoTime() - start >= patience.toNanos()) {
                    throw new IOException(trouble, e);
                } else if (first) {
                    onWaiting.accept(trouble + "; trying again for " + patience.toSeconds() + " s");
                }
            }
            Thread.sleep(BETWEEN_TRIES);
        }
    }
}
