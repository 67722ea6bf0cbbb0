package org.larkspur.protocol.link;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * The messages that a link has received and not yet handled. All are read before the next piece of the work that they leave is done,
 * so an urgent one need not wait behind a backlog. See {@link Link.Listener#read}.
 */
final class Inbox {
    /** No further frame is asked for while it holds so much. */
    static final int FULL_BYTES = 4 << 20;

    /** What a waiting message takes beyond its bytes. */
    private static final int BYTES_OF_A_MESSAGE = 512;

    private record Deferred(Runnable work, long bytes) {}

    private final Executor thread;
    private final Function<ByteString, Optional<Runnable>> reader;
    private final Runnable askForAFrame;
    private final Queue<ByteString> unread = new ArrayDeque<>();
    private final Queue<Deferred> deferred = new ArrayDeque<>();
    private long bytes;
    private boolean awaitsRoom;
    private boolean isBusy;

    /** @param askForAFrame is called once for each frame that is added, when there is room for another. It must not block */
    Inbox(Executor thread, Function<ByteString, Optional<Runnable>> reader, Runnable askForAFrame) {
        this.thread = thread;
        this.reader = reader;
        this.askForAFrame = askForAFrame;
    }

    /** Never blocks. */
    synchronized void add(List<ByteString> frame) {
        unread.addAll(frame);
        awaitsRoom = true;
        count(frame.stream().mapToLong(Inbox::bytesOf).sum());
        if (!isBusy) {
            isBusy = true;
            thread.execute(this::drain);
        }
    }

    private void drain() {
        while (doNext()) {}
    }

    /** A method of its own, so that no message is held beyond its turn. */
    private boolean doNext() {
        ByteString message;
        Deferred next;
        synchronized (this) {
            message = unread.poll();
            next = message == null ? deferred.poll() : null;
            isBusy = message != null || next != null;
        }
        if (message != null) {
            reader.apply(message)
                    .ifPresentOrElse(work -> defer(work, bytesOf(message)), () -> count(-bytesOf(message)));
        } else if (next != null) {
            next.work.run();
            count(-next.bytes);
        }
        return message != null || next != null;
    }

    private synchronized void defer(Runnable work, long held) {
        deferred.add(new Deferred(work, held));
    }

    private synchronized void count(long more) {
        bytes += more;
        if (awaitsRoom && bytes < FULL_BYTES) {
            awaitsRoom = false;
            askForAFrame.run();
        }
    }

    private static long bytesOf(ByteString message) {
        return (long) BYTES_OF_A_MESSAGE + message.size();
    }
}
