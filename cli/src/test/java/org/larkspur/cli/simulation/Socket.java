package org.larkspur.cli.simulation;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.larkspur.protocol.link.Link;

/** One end of a link. Any thread may write to it, but only the {@link Network} moves what was written. */
final class Socket implements Link {
    final Queue<ByteString> written = new ConcurrentLinkedQueue<>();

    private final Life owner;
    private final Consumer<ByteString> watcher;
    private final Queue<ByteString> arriving = new ArrayDeque<>();
    private Optional<Link.Listener> listener = Optional.empty();
    private volatile boolean closed;

    /** @param watcher is shown each message once the network can find it */
    Socket(Life owner, Consumer<ByteString> watcher) {
        this.owner = owner;
        this.watcher = watcher;
    }

    String node() {
        return owner.node;
    }

    void listen(Link.Listener next) {
        listener = Optional.of(next);
    }

    /** Keeps the order, whatever the delays. */
    void receiveInOrder(long delay, ByteString message) {
        arriving.add(message);
        owner.after(delay, () -> hand(arriving.remove()));
    }

    void receiveOutOfOrder(long delay, ByteString message) {
        owner.after(delay, () -> hand(message));
    }

    void hearOfClose(long delay) {
        owner.after(delay, () -> {
            closed = true;
            listener.ifPresent(Link.Listener::closed);
            listener = Optional.empty();
        });
    }

    boolean isClosed() {
        return closed || owner.isOver();
    }

    @Override
    public void send(ByteString message) {
        written.add(message);
        watcher.accept(message);
    }

    @Override
    public long backlog() {
        return 0;
    }

    @Override
    public void close() {
        closed = true;
    }

    private void hand(ByteString message) {
        if (!closed) {
            listener.orElseThrow().received(message);
        }
    }
}
