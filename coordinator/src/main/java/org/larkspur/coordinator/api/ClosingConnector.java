package org.larkspur.coordinator.api;

import java.io.IOException;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.jetty.server.AbstractConnectionFactory;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.IO;
import org.eclipse.jetty.util.ssl.SslContextFactory;

/** Closes every accepted socket when it stops. Jetty misses those on their way to a selector, whose callers would wait for ever. */
final class ClosingConnector extends ServerConnector {
    /** One thread waits at the limit on connections. Several, or a selector, would accept beyond it and hang up on those callers. */
    private static final int ACCEPTOR_THREADS = 1;

    private static final int USUAL_SELECTORS = -1;
    private static final int FEWEST_WORTH_A_SWEEP = 256;

    private final List<Socket> accepted = new ArrayList<>();
    private int openAtLastSweep;
    private boolean hasStopped;

    ClosingConnector(Server jetty, SslContextFactory.Server tls, ConnectionFactory http) {
        super(jetty, ACCEPTOR_THREADS, USUAL_SELECTORS, AbstractConnectionFactory.getFactories(tls, http));
    }

    /** Serves a connection that came to another port as if it had come to this one. */
    void adopt(SocketChannel channel) throws IOException {
        channel.configureBlocking(false);
        configure(channel.socket());
        getSelectorManager().accept(channel);
    }

    @Override
    protected void configure(Socket socket) {
        super.configure(socket);
        synchronized (accepted) {
            if (accepted.size() > FEWEST_WORTH_A_SWEEP + 2 * openAtLastSweep) {
                accepted.removeIf(Socket::isClosed);
                openAtLastSweep = accepted.size();
            }
            accepted.add(socket);
            if (hasStopped) {
                IO.close(socket);
            }
        }
    }

    /**
     * An interrupt would make the JDK lose a socket that it has just accepted. Jetty has closed the port by now, which ends
     * the thread once it no longer waits at the limit.
     */
    @Override
    protected void interruptAcceptors() {
        setAccepting(true);
    }

    @Override
    protected void doStop() throws Exception {
        try {
            super.doStop();
        } finally {
            synchronized (accepted) {
                hasStopped = true;
                accepted.forEach(IO::close);
            }
        }
    }
}
