package org.larkspur.protocol.link;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.larkspur.protocol.FatalErrors;
import org.larkspur.protocol.ProtocolVersion;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.EncodedWork;
import org.larkspur.protocol.identity.Credentials;
import org.larkspur.protocol.identity.Identity;
import org.larkspur.protocol.identity.Role;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Dials over gRPC and mutual TLS. One thread moves the bytes of all links, and must never block. So each link has a
 * thread of its own for its listener, which may compile a step or wait for a disk.
 */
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
        ManagedChannel channel = coordinator
                .channel(tls)
                .eventLoopGroup(loop.group)
                .channelType(NioSocketChannel.class)
                .directExecutor()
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
        private final ExecutorService handler;
        private volatile boolean verified;

        Outgoing(Endpoint coordinator, ManagedChannel channel, ClientCall<Wire.Frame, Wire.Frame> call) {
            super(coordinator.name(), loop.group, MAX_QUEUED_BYTES);
            this.expected = new Identity(coordinator.name(), Role.COORDINATOR);
            this.channel = channel;
            this.call = call;
            this.handler = Executors.newSingleThreadExecutor(
                    FatalErrors.essential("link-" + coordinator.name()).factory());
        }

        void start(Link.Listener listener) {
            Inbox inbox = new Inbox(handler, message -> read(message, listener), () -> onLoop(() -> call.request(1)));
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
                                inbox.add(frame.getMessagesList());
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
                            handler.execute(listener::closed);
                            handler.shutdown();
                        }
                    },
                    PaddingHeader.addedTo(VersionHeader.stating(protocol)));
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
