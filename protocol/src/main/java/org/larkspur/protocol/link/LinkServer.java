package org.larkspur.protocol.link;

import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.ProtocolVersion;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.identity.Credentials;
import org.larkspur.protocol.identity.Identity;
import org.larkspur.protocol.identity.Role;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes the sites' calls over gRPC and mutual TLS. */
public final class LinkServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LinkServer.class);

    /** They decrypt, hash and add up all replies, and a heartbeat waits behind those of its thread. */
    private static final int THREADS = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 16);

    private static final int MAX_FRAME_BYTES = 48 << 20;
    /** Generous, because the sites' queues share the bytes of a step. */
    private static final long MAX_QUEUED_BYTES = 1L << 30;
    /** Clears away connections whose site has abandoned them; longer than any pause that a job survives. */
    private static final Duration KEEP_ALIVE = Duration.ofMinutes(3);

    private final EventLoops loops = new EventLoops(THREADS);
    private final Acceptor acceptor;
    private final ProtocolVersion protocol;
    private final Server server;

    private LinkServer(
            InetSocketAddress address, Credentials credentials, Acceptor acceptor, ProtocolVersion protocol) {
        this.protocol = protocol;
        this.acceptor = acceptor;
        ServerServiceDefinition.Builder service = ServerServiceDefinition.builder(LinkKind.SERVICE);
        for (LinkKind kind : LinkKind.values()) {
            service.addMethod(kind.method(), (call, headers) -> answer(kind, call, headers));
        }
        service.addMethod(AdmissionCheck.METHOD, (call, headers) -> {
            call.close(judge(MutualTls.peerOf(call.getAttributes()), headers), new Metadata());
            return new ServerCall.Listener<>() {};
        });
        HandshakeLimit handshakes = new HandshakeLimit();
        this.server = NettyServerBuilder.forAddress(address)
                .sslContext(MutualTls.forServer(credentials))
                .bossEventLoopGroup(loops.group)
                .workerEventLoopGroup(loops.group)
                .channelFactory(handshakes::newPort)
                .addTransportFilter(handshakes)
                .addStreamTracerFactory(ArrivalTracer.FACTORY)
                .directExecutor()
                .flowControlWindow(GrpcLink.WINDOW_BYTES)
                .maxInboundMessageSize(MAX_FRAME_BYTES)
                .maxConcurrentCallsPerConnection(1)
                .maxConnectionIdle(KEEP_ALIVE.toSeconds(), TimeUnit.SECONDS)
                .keepAliveTime(KEEP_ALIVE.toSeconds(), TimeUnit.SECONDS)
                .addService(service.build())
                .build();
    }

    public static LinkServer listen(
            InetSocketAddress address, Credentials credentials, Acceptor acceptor, ProtocolVersion protocol)
            throws IOException {
        LinkServer listening = new LinkServer(address, credentials, acceptor, protocol);
        try {
            listening.server.start();
        } catch (IOException e) {
            listening.close();
            throw e;
        }
        return listening;
    }

    public int port() {
        return server.getPort();
    }

    @Override
    public void close() {
        server.shutdownNow();
        loops.close();
    }

    private ServerCall.Listener<Wire.Frame> answer(
            LinkKind kind, ServerCall<Wire.Frame, Wire.Frame> call, Metadata headers) {
        Optional<Identity> peer = MutualTls.peerOf(call.getAttributes());
        if (peer.isPresent() && !protocol.admits(peer.get().name(), VersionHeader.in(headers))) {
            // The site learns this end's version all the same, so that it too can say what is wrong.
            call.sendHeaders(VersionHeader.stating(protocol));
            call.close(Status.FAILED_PRECONDITION, new Metadata());
            return new ServerCall.Listener<>() {};
        }
        Incoming link = new Incoming(peer.map(Identity::name).orElse("a nameless node"), currentLoop(), call);
        Optional<Link.Listener> listener = peer.filter(node -> node.role() == Role.SITE)
                .flatMap(site -> acceptor.accept(new SiteId(site.name()), kind, link));
        if (listener.isEmpty()) {
            LOG.warn("Turned away {}, which is not one of the consortium's sites", peer);
            call.close(Status.PERMISSION_DENIED, new Metadata());
            return new ServerCall.Listener<>() {};
        }
        ArrivalTracer.reportTo(listener.get());
        call.sendHeaders(PaddingHeader.addedTo(VersionHeader.stating(protocol)));
        call.request(1);
        return link.forwardTo(listener.get());
    }

    private Status judge(Optional<Identity> peer, Metadata headers) {
        if (peer.filter(node -> node.role() == Role.SITE && acceptor.lists(new SiteId(node.name())))
                .isEmpty()) {
            return Status.PERMISSION_DENIED;
        }
        return VersionHeader.in(headers) == protocol.spoken() ? Status.OK : Status.FAILED_PRECONDITION;
    }

    /** With a direct executor, a call starts on the loop that serves its connection. */
    private EventExecutor currentLoop() {
        for (EventExecutor loop : loops.group) {
            if (loop.inEventLoop()) {
                return loop;
            }
        }
        throw new IllegalStateException("a call started outside the event loops");
    }

    private static final class Incoming extends GrpcLink {
        private final ServerCall<Wire.Frame, Wire.Frame> call;

        Incoming(String peer, EventExecutor loop, ServerCall<Wire.Frame, Wire.Frame> call) {
            super(peer, loop, MAX_QUEUED_BYTES);
            this.call = call;
        }

        ServerCall.Listener<Wire.Frame> forwardTo(Link.Listener listener) {
            return new ServerCall.Listener<>() {
                @Override
                public void onMessage(Wire.Frame frame) {
                    deliver(frame, listener);
                    call.request(1);
                }

                @Override
                public void onReady() {
                    drain();
                }

                @Override
                public void onHalfClose() {
                    close();
                }

                @Override
                public void onCancel() {
                    onComplete();
                }

                @Override
                public void onComplete() {
                    close();
                    listener.closed();
                }
            };
        }

        @Override
        boolean isReady() {
            return call.isReady();
        }

        @Override
        void write(Wire.Frame frame) {
            call.sendMessage(frame);
        }

        @Override
        void hangUp() {
            call.close(Status.UNAVAILABLE, new Metadata());
        }
    }
}
