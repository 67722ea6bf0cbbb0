package org.larkspur.protocol.link;

import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.nio.NioEventLoopGroup;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.larkspur.protocol.FatalErrors;

/** The threads that serve links. Netty would only log the death of one, and leave its links open but unread. */
final class EventLoops implements AutoCloseable {
    final EventLoopGroup group;

    private volatile boolean closed;

    EventLoops(int threads) {
        ThreadFactory factory = loop -> FatalErrors.essential("links").unstarted(() -> {
            loop.run();
            if (!closed) {
                throw new IllegalStateException("an event loop has ended");
            }
        });
        group = new NioEventLoopGroup(threads, factory);
    }

    @Override
    public void close() {
        closed = true;
        group.shutdownGracefully(50, 1000, TimeUnit.MILLISECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
    }
}
