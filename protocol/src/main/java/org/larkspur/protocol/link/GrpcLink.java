package org.larkspur.protocol.link;

import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.larkspur.protocol.FatalErrors;
import org.larkspur.protocol.Wire;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Either end of a gRPC stream. Only the connection's event loop touches the call. Other threads leave messages in a
 * queue, and all that has gathered there when the loop comes round goes out as one frame.
 */
abstract class GrpcLink implements Link {
    /** Over twice what 1 Gbps holds in flight at 80 ms, because a window is reopened only when half is used. */
    static final int WINDOW_BYTES = 24 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(GrpcLink.class);
    private static final int FULL_FRAME_BYTES = 256 << 10;

    private final String peer;
    private final Executor loop;
    private final long maxQueuedBytes;
    private final Queue<ByteString> queue = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final AtomicBoolean drainIsDue = new AtomicBoolean();
    private final AtomicBoolean closed = new AtomicBoolean();

    GrpcLink(String peer, Executor loop, long maxQueuedBytes) {
        this.peer = peer;
        this.loop = loop;
        this.maxQueuedBytes = maxQueuedBytes;
    }

    abstract boolean isReady();

    abstract void write(Wire.Frame frame);

    /** Ends the call without a word of why. */
    abstract void hangUp();

    @Override
    public final void send(ByteString message) {
        if (closed.get()) {
            return;
        }
        if (queuedBytes.addAndGet(message.size()) > maxQueuedBytes) {
            LOG.warn("Closing the link to {}, which is more than {} MiB behind", peer, maxQueuedBytes >> 20);
            close();
            return;
        }
        queue.add(message);
        if (drainIsDue.compareAndSet(false, true)) {
            onLoop(this::drain);
        }
    }

    @Override
    public final long backlog() {
        return queuedBytes.get();
    }

    @Override
    public final void close() {
        if (closed.compareAndSet(false, true)) {
            queue.clear();
            onLoop(this::hangUp);
        }
    }

    final void drain() {
        drainIsDue.set(false);
        while (!closed.get() && !queue.isEmpty() && isReady()) {
            Wire.Frame.Builder frame = Wire.Frame.newBuilder();
            long bytes = 0;
            for (ByteString message; bytes < FULL_FRAME_BYTES && (message = queue.poll()) != null; ) {
                frame.addMessages(message);
                bytes += message.size();
            }
            queuedBytes.addAndGet(-bytes);
            write(frame.build());
        }
    }

    final void deliver(Wire.Frame frame, Listener listener) {
        frame.getMessagesList().forEach(message -> whileOpen(() -> listener.received(message)));
    }

    final Optional<Runnable> read(ByteString message, Listener listener) {
        AtomicReference<Optional<Runnable>> left = new AtomicReference<>(Optional.empty());
        whileOpen(() -> left.set(listener.read(message)));
        return left.get().map(work -> () -> whileOpen(work));
    }

    /** An exception must not reach gRPC, which might describe it to the peer. */
    private void whileOpen(Runnable handling) {
        try {
            if (!closed.get()) {
                handling.run();
            }
        } catch (RuntimeException e) {
            LOG.warn("Closing the link to {} over a message that could not be handled", peer, e);
            close();
        } catch (Error e) {
            // gRPC would swallow it, and leave the node with whatever was half done.
            FatalErrors.cannotGoOn(e);
            close();
        }
    }

    final void onLoop(Runnable action) {
        try {
            loop.execute(action);
        } catch (RejectedExecutionException shutDown) {
            closed.set(true);
        }
    }
}
