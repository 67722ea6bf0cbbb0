package org.larkspur.protocol.link;

import io.grpc.Attributes;
import io.grpc.Grpc;
import io.grpc.ServerTransportFilter;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.ServerChannel;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.Closeable;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Bounds a gRPC server's connections that have shown no certificate, which would otherwise take all the process's files. */
final class HandshakeLimit extends ServerTransportFilter {
    static final int MOST_HANDSHAKES = 512;

    private final EvictableCallers pending = new EvictableCallers(MOST_HANDSHAKES);
    /** By their two addresses, which are all that gRPC tells of a connection. */
    private final Map<List<SocketAddress>, Closeable> callers = new ConcurrentHashMap<>();

    ServerChannel newPort() {
        ServerChannel port = new NioServerSocketChannel();
        port.pipeline().addLast(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object accepted) {
                ((Channel) accepted).pipeline().addLast(new Arrival());
                context.fireChannelRead(accepted);
            }
        });
        return port;
    }

    @Override
    public Attributes transportReady(Attributes connection) {
        Closeable caller = callers.remove(List.of(
                connection.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR), connection.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR)));
        if (caller != null) {
            pending.leave(caller);
        }
        return connection;
    }

    /** A connection cannot be closed until it is active. */
    private final class Arrival extends ChannelInboundHandlerAdapter {
        @Override
        public void channelActive(ChannelHandlerContext context) {
            Channel channel = context.channel();
            List<SocketAddress> ends = List.of(channel.localAddress(), channel.remoteAddress());
            // From here, the head of the pipeline, so that TLS does not wait to say goodbye.
            Closeable caller = () -> {
                var _ = context.close();
            };
            callers.put(ends, caller);
            pending.enter(caller, ((InetSocketAddress) channel.remoteAddress()).getAddress());
            var _ = channel.closeFuture().addListener(_ -> {
                callers.remove(ends, caller);
                pending.leave(caller);
            });
            context.fireChannelActive();
        }
    }
}
