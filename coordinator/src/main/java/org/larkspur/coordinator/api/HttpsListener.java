package org.larkspur.coordinator.api;

import java.nio.ByteBuffer;
import java.time.Duration;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.ssl.SslContextFactory;

/** Jetty's part: TLS, the limits on connections, and errors in requests too broken to reach a route. */
final class HttpsListener {
    /** Beyond those that {@link Connections} allows, for newcomers who have yet to displace another. */
    private static final int ARRIVING = 64;

    /** A whole burst connects at once, and a dropped SYN costs a second. */
    private static final int BACKLOG = 2048;

    private static final Duration IDLE = Duration.ofMinutes(2);

    /** An ID token that lists Microsoft Entra's most groups, 200, has 11,000 characters. */
    private static final int HEADER_BYTES = 32 << 10;

    private HttpsListener() {}

    static Connector open(
            Server jetty, HttpConfiguration http, ApiConfig config, ApiLimits limits, Connections connections) {
        SslContextFactory.Server tls = new SslContextFactory.Server();
        tls.setSslContext(config.tls());
        http.setSendServerVersion(false);
        http.setRequestHeaderSize(HEADER_BYTES);
        // It would take 100 KB for each connection, a stranger's too.
        http.setHeaderCacheSize(0);
        // Clients that dial an address send no server name.
        http.addCustomizer(new SecureRequestCustomizer(false));
        ServerConnector connector = new ClosingConnector(jetty, tls, new HttpConnectionFactory(http));
        connector.setHost(config.address().getHostString());
        connector.setPort(config.address().getPort());
        connector.setAcceptQueueSize(BACKLOG);
        connector.setIdleTimeout(IDLE.toMillis());
        connector.addBean(connections);
        jetty.addBean(new NetworkConnectionLimit(limits.connections() + ARRIVING, connector));
        jetty.setErrorHandler(HttpsListener::reject);
        return connector;
    }

    private static boolean reject(Request request, Response response, Callback callback) {
        // Jetty fails the requests that it has in hand when it stops, as it does whenever the coordinator restarts
        // itself.
        boolean stopping =
                !request.getConnectionMetaData().getConnector().getServer().isRunning();
        Rejection fault = stopping ? Rejection.unavailable("this coordinator is stopping") : Rejection.internal();
        Rejection rejection = response.getStatus() == 500
                ? fault
                : Rejection.malformed(response.getStatus(), "the request is not one that HTTP allows");
        response.setStatus(rejection.status());
        response.getHeaders().put(HttpHeader.CONTENT_TYPE, ApiJson.TYPE);
        // Jetty hangs up after such a request, and a client that is not told would send its next into the void.
        response.getHeaders().put(HttpHeader.CONNECTION, "close");
        response.write(true, ByteBuffer.wrap(rejection.body()), callback);
        return true;
    }
}
