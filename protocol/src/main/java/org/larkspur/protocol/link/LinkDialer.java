package org.larkspur.protocol.link;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.Optional;
import org.larkspur.protocol.ProtocolVersion;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.EncodedWork;
import org.larkspur.protocol.identity.Credentials;
import org.larkspur.protocol.identity.Identity;
import org.larkspur.protocol.identity.Role;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Dials over gRPC and mutual TLS. Each link is a connection of its own, and one thread serves them all. */
public final class LinkDialer implements Dialer {
    private static final Logger LOG = LoggerFactory.getLogger(LinkDialer.class);
    private static final int MAX_FRAME_BYTES = EncodedWork.MAX_BYTES + (8 << 20);
    private static final long MAX_QUEUED_BYTES = 256L << 20;

    private final SslContext tls;
    private final ProtocolVersion protocol;
    private final EventLoops loop = new EventLoops(1);

    public LinkDialer(Credentials credentials, ProtocolVersion protocol) {
        this.protocol = protocol;
        this.tls = MutualTls.forClient(credentials);
    }

    @Override
    public Link dial(Endpoint coordinator, LinkKind kind, Link.Listener listener) {
        ManagedChannel channel = NettyChannelBuilder.forAddress(
                        new InetSocketAddress(coordinator.host(), coordinator.port()))
                .overrideAuthority(coordinator.name())
                .sslContext(tls)
                .eventLoopGroup(loop.group)
                .channelType(NioSocketChannel.class)
                .directExecutor()
                .disableRetry()
                .flowControlWindow(GrpcLink.WINDOW_BYTES)
                .maxInboundMessageSize(MAX_FRAME_BYTES)
                .build();
        Outgoing link = new Outgoing(coordinator, channel, channel.newCall(kind.method(), reportingTo(listener)));
        link.onLoop(() -> link.start(listener));
        return link;
    }

    @Override
    public void close() {
        loop.close();
    }

    private static CallOptions reportingTo(Link.Listener listener) {
        return CallOptions.DEFAULT.withStreamTracerFactory(new ClientStreamTracer.Factory() {
            @Override
            public ClientStreamTracer newClientStreamTracer(ClientStreamTracer.StreamInfo info, Metadata headers) {
                return new ClientStreamTracer() {
                    @Override
                    public void inboundWireSize(long bytes) {
                        listener.bytesArrived();
                    }
                };
            }
        });
    }

    private final class Outgoing extends GrpcLink {
        private final Identity expected;
        private final ManagedChannel channel;
        private final ClientCall<Wire.Frame, Wire.Frame> call;
        private volatile boolean verified;

        Outgoing(Endpoint coordinator, ManagedChannel channel, ClientCall<Wire.Frame, Wire.Frame> call) {
            super(coordinator.name(), loop.group, MAX_QUEUED_BYTES);
            this.expected = new Identity(coordinator.name(), Role.COORDINATOR);
            this.channel = channel;
            this.call = call;
        }

        void start(Link.Listener listener) {
            call.start(
                    new ClientCall.Listener<>() {
                        @Override
                        public void onHeaders(Metadata headers) {
                            boolean named =
                                    MutualTls.peerOf(call.getAttributes()).equals(Optional.of(expected));
                            if (!named) {
                                LOG.warn("Whoever answers for {} is not that coordinator", expected.name());
                            }
                            verified = named && protocol.admits(expected.name(), VersionHeader.in(headers));
                            if (verified) {
                                drain();
                            } else {
                                close();
                            }
                        }

                        @Override
                        public void onMessage(Wire.Frame frame) {
                            if (verified) {
                                deliver(frame, listener);
                                call.request(1);
                            }
                        }

                        @Override
                        public void onReady() {
                            onLoop(Outgoing.this::drain);
                        }

                        @Override
                        public void onClose(Status status, Metadata trailers) {
                            LOG.debug("The link to {} ended: {}", expected.name(), status);
                            close();
                            listener.closed();
                        }
                    },
                    VersionHeader.stating(protocol));
            call.request(1);
        }

        @Override
        boolean isReady() {
            return verified && call.isReady();
        }

        @Override
        void write(Wire.Frame frame) {
            call.sendMessage(frame);
        }

        @Override
        void hangUp() {
            channel.shutdownNow();
        }
    }
}
