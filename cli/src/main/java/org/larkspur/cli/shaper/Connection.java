package org.larkspur.cli.shaper;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channel;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.function.Consumer;

/** Two sockets, joined by a pipe each way. It closes once both pipes have finished. */
final class Connection {
    private final SelectionKey near;
    private final SelectionKey far;
    private final Pipe outward;
    private final Pipe homeward;
    private final Consumer<Connection> whenClosed;

    /** Nothing moves until {@link #setSilent} is called. */
    Connection(
            EventLoop loop,
            ByteBuffer scratch,
            SocketChannel caller,
            RateLimiter fromCaller,
            SocketChannel callee,
            RateLimiter fromCallee,
            Consumer<Connection> whenClosed)
            throws IOException {
        this.near = loop.watch(caller, 0, this::serveCaller);
        this.far = loop.watch(callee, 0, this::serveCallee);
        this.outward = new Pipe(loop, scratch, fromCaller, near, far, this::closeIfFinished);
        this.homeward = new Pipe(loop, scratch, fromCallee, far, near, this::closeIfFinished);
        this.whenClosed = whenClosed;
    }

    void setSilent(boolean silent) {
        outward.setSilent(silent);
        homeward.setSilent(silent);
    }

    private void serveCaller() {
        serve(near, outward, homeward);
    }

    private void serveCallee() {
        serve(far, homeward, outward);
    }

    private static void serve(SelectionKey socket, Pipe from, Pipe to) {
        int ready = socket.readyOps();
        if ((ready & SelectionKey.OP_READ) != 0) {
            from.read();
        }
        if ((ready & SelectionKey.OP_WRITE) != 0) {
            to.deliver();
        }
    }

    private void closeIfFinished() {
        if (outward.isFinished() && homeward.isFinished()) {
            hangUp(near.channel());
            hangUp(far.channel());
            whenClosed.accept(this);
        }
    }

    static void hangUp(Channel channel) {
        try {
            channel.close();
        } catch (IOException alreadyBroken) {
            // The socket is released all the same.
        }
    }
}
