package org.larkspur.protocol.link;

import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;

/** @param name must be the name in the certificate of whoever answers there */
public record Endpoint(String name, String host, int port) {
    /** Given a name and not an address, gRPC honours Java's proxy settings, and looks the name up on a thread of its own. */
    NettyChannelBuilder channel(SslContext tls) {
        return NettyChannelBuilder.forAddress(host, port)
                .overrideAuthority(name)
                .sslContext(tls)
                .disableRetry();
    }
}
