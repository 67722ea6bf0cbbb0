package org.larkspur.cli.shaper;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A route at work: its listening port and the connections that it carries. */
final class ShapedLink {
    /** A node that is cut off keeps dialling, and its abandoned calls must not pile up. */
    private static final int MAX_UNANSWERED = 64;

    private static final double LOCAL_MBIT = 100_000;

    private final EventLoop loop;
    private final ByteBuffer scratch;
    private final Network.Route route;
    private final Access caller;
    private final Access callee;
    private final long roundTripNanos;
    private final ServerSocketChannel listener = ServerSocketChannel.open();
    private final Deque<Call> unanswered = new ArrayDeque<>();
    private final Set<Connection> connections = new HashSet<>();

    private record Call(SocketChannel channel, long answerAt) {}

    ShapedLink(EventLoop loop, ByteBuffer scratch, Network.Route route, Access caller, Access callee, double rttMs)
            throws IOException {
        this.loop = loop;
        this.scratch = scratch;
        this.route = route;
        this.caller = caller;
        this.callee = callee;
        this.roundTripNanos = route.wide() ? (long) (rttMs * 1e6) : 0;
        listener.bind(loopback(route.port())).configureBlocking(false);
        loop.watch(listener, SelectionKey.OP_ACCEPT, this::accept);
    }

    /** Brings the link into line with its two nodes, after one of them was cut off or healed. */
    void refresh() {
        List.copyOf(connections).forEach(connection -> connection.setSilent(isCut()));
        answerCalls();
    }

    private boolean isCut() {
        return caller.isCut() || callee.isCut();
    }

    /** The kernel has finished the handshake already, so its round trip is charged before the first byte instead. */
    private void accept() {
        try {
            for (SocketChannel channel = listener.accept(); channel != null; channel = listener.accept()) {
                if (unanswered.size() == MAX_UNANSWERED) {
                    Connection.hangUp(unanswered.remove().channel());
                }
                Call call = new Call(channel, System.nanoTime() + roundTripNanos);
                unanswered.add(call);
                loop.at(call.answerAt(), this::answerCalls);
            }
        } catch (IOException e) {
            System.err.println("cannot take a call from " + route.from() + ": " + e.getMessage());
        }
    }

    private void answerCalls() {
        while (!isCut() && !unanswered.isEmpty() && unanswered.peek().answerAt() <= System.nanoTime()) {
            SocketChannel near = unanswered.remove().channel();
            try {
                dial(near);
            } catch (IOException refused) {
                Connection.hangUp(near);
            }
        }
    }

    /** Never blocks: a paused node whose backlog is full must not stall the other links. */
    private void dial(SocketChannel near) throws IOException {
        SocketChannel far = SocketChannel.open();
        try {
            for (SocketChannel channel : List.of(near, far)) {
                channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
            }
            if (far.connect(loopback(route.targetPort()))) {
                join(near, far);
            } else {
                loop.watch(far, SelectionKey.OP_CONNECT, () -> join(near, far));
            }
        } catch (IOException e) {
            far.close();
            throw e;
        }
    }

    private void join(SocketChannel near, SocketChannel far) {
        try {
            if (far.finishConnect()) {
                Connection connection = new Connection(
                        loop, scratch, near, pace(caller, callee), far, pace(callee, caller), connections::remove);
                connections.add(connection);
                connection.setSilent(isCut());
            }
        } catch (IOException refused) {
            Connection.hangUp(near);
            Connection.hangUp(far);
        }
    }

    private RateLimiter pace(Access sender, Access receiver) {
        return route.wide()
                ? new RateLimiter(sender.out(), receiver.in(), roundTripNanos / 2)
                : new RateLimiter(new AccessLine(LOCAL_MBIT), new AccessLine(LOCAL_MBIT), 0);
    }

    static InetSocketAddress loopback(int port) {
        return new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port);
    }
}
