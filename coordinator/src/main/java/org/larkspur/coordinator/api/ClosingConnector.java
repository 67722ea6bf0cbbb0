package org.larkspur.coordinator.api;

import java.net.Socket;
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
    /** A selector accepts instead. A stop interrupts such a thread, and the JDK then loses a socket that it has just accepted. */
    private static final int ACCEPTOR_THREADS = 0;

    private static final int USUAL_SELECTORS = -1;
    private static final int FEWEST_WORTH_A_SWEEP = 256;

    private final List<Socket> accepted = new ArrayList<>();
    private int openAtLastSweep;
    private boolean hasStopped;

    ClosingConnector(Server jetty, SslContextFactory.Server tls, ConnectionFactory http) {
        super(jetty, ACCEPTOR_THREADS, USUAL_SELECTORS, AbstractConnectionFactory.getFactories(tls, http));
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
