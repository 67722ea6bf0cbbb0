package org.larkspur.coordinator.api;

import io.javalin.http.Context;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ssl.SslConnection;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.protocol.link.EvictableCallers;

/** Shares out the port. Only a connection with an analyst's request open is sure of its place, and those are counted. */
final class Connections implements Connection.Listener {
    private static final int MAX_OPEN_REQUESTS = 1024;

    private final EvictableCallers strangers;
    private final EvictableCallers idle;
    private final Map<AnalystId, Integer> open = new HashMap<>();
    private int free;

    Connections(ApiLimits limits) {
        idle = new EvictableCallers(limits.connections() / 4);
        free = limits.connections() / 2;
        // Analysts are strangers too until they have shown a token, and a crowd of them may share one address.
        strangers = new EvictableCallers(() -> limits.connections() / 2 - idle.size() + free());
    }

    private synchronized int free() {
        return free;
    }

    /** Beneath TLS, so that closing it waits for nothing. */
    static EndPoint of(Context http) {
        EndPoint secured = ServletContextRequest.getServletContextRequest(http.req())
                .getConnectionMetaData()
                .getConnection()
                .getEndPoint();
        return ((EndPoint.Wrapper) secured).unwrap();
    }

    @Override
    public void onOpened(Connection connection) {
        if (connection instanceof SslConnection
                && connection.getEndPoint().getRemoteSocketAddress() instanceof InetSocketAddress from) {
            strangers.enter(connection.getEndPoint(), from.getAddress());
        }
    }

    @Override
    public void onClosed(Connection connection) {
        strangers.leave(connection.getEndPoint());
        idle.leave(connection.getEndPoint());
    }

    /** An analyst may open no more requests than are left for the others. */
    void begin(AnalystId analyst, EndPoint connection) {
        strangers.leave(connection);
        idle.leave(connection);
        int own;
        synchronized (this) {
            own = open.getOrDefault(analyst, 0);
            if (own < Math.min(MAX_OPEN_REQUESTS, free)) {
                open.put(analyst, own + 1);
                free--;
                return;
            }
        }
        rest(analyst, connection);
        throw Rejection.overloaded("you have " + own + " requests open, the most allowed");
    }

    void end(AnalystId analyst, EndPoint connection) {
        synchronized (this) {
            open.compute(analyst, (_, own) -> own == 1 ? null : own - 1);
            free++;
        }
        rest(analyst, connection);
    }

    private void rest(AnalystId analyst, EndPoint connection) {
        idle.enter(connection, analyst.name());
        if (!connection.isOpen()) {
            idle.leave(connection);
        }
    }
}
