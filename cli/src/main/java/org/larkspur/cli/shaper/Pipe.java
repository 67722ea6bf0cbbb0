package org.larkspur.cli.shaper;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Deque;

/** One direction of a connection: reads at the link's pace, holds the bytes while they travel, and delivers them. */
final class Pipe {
    private static final ByteBuffer END_OF_STREAM = ByteBuffer.allocate(0);

    /** A cap on one turn, so that a link with no rate to speak of cannot keep the thread to itself. */
    private static final int MAX_READS_A_TURN = 32;

    private final EventLoop loop;
    private final ByteBuffer scratch;
    private final RateLimiter pace;
    private final SelectionKey source;
    private final SelectionKey sink;
    private final Runnable whenFinished;
    private final Deque<Packet> travelling = new ArrayDeque<>();
    private long travellingBytes;
    private boolean silent;
    private boolean awaitingTurn;
    private boolean awaitingArrival;
    private boolean sourceEnded;
    private boolean finished;

    private record Packet(long arrival, ByteBuffer bytes) {}

    Pipe(
            EventLoop loop,
            ByteBuffer scratch,
            RateLimiter pace,
            SelectionKey source,
            SelectionKey sink,
            Runnable whenFinished) {
        this.loop = loop;
        this.scratch = scratch;
        this.pace = pace;
        this.source = source;
        this.sink = sink;
        this.whenFinished = whenFinished;
    }

    boolean isFinished() {
        return finished;
    }

    /** A silent pipe moves nothing, not even the end of the stream, and loses nothing. */
    void setSilent(boolean silent) {
        this.silent = silent;
        deliver();
        watchSource();
    }

    void read() {
        long now = System.nanoTime();
        for (int reads = 0; reads < MAX_READS_A_TURN && mayRead(); reads++) {
            if (pace.nextTurn() > now) {
                awaitTurn();
            } else if (!readQuantum(now)) {
                break;
            }
        }
        watchSource();
        awaitArrival();
    }

    private boolean mayRead() {
        return !silent && !finished && !sourceEnded && !awaitingTurn && travellingBytes < pace.window();
    }

    private void awaitTurn() {
        awaitingTurn = true;
        loop.at(pace.nextTurn(), () -> {
            awaitingTurn = false;
            read();
        });
    }

    /** Returns whether the source may hold more. */
    private boolean readQuantum(long now) {
        int count;
        try {
            count = channel(source).read(scratch.clear().limit(pace.quantum()));
        } catch (IOException reset) {
            count = -1;
        }
        if (count < 0) {
            sourceEnded = true;
            travelling.add(new Packet(pace.send(0, now), END_OF_STREAM));
        } else if (count == 0) {
            pace.drained();
        } else {
            ByteBuffer bytes = ByteBuffer.allocate(count).put(scratch.flip()).flip();
            travelling.add(new Packet(pace.send(count, now), bytes));
            travellingBytes += count;
        }
        return count == pace.quantum();
    }

    private void awaitArrival() {
        if (awaitingArrival || silent || travelling.isEmpty()) {
            return;
        }
        awaitingArrival = true;
        loop.at(travelling.peek().arrival(), this::deliver);
    }

    void deliver() {
        if (finished) {
            return;
        }
        try {
            boolean sinkIsFull = !silent && !writeArrived(System.nanoTime());
            watch(sink, SelectionKey.OP_WRITE, sinkIsFull);
            awaitingArrival = sinkIsFull;
        } catch (IOException sinkIsGone) {
            finish();
        }
        watchSource();
        awaitArrival();
    }

    /** Returns whether the sink took all that has arrived. */
    private boolean writeArrived(long now) throws IOException {
        while (!travelling.isEmpty() && travelling.peek().arrival() <= now) {
            ByteBuffer bytes = travelling.peek().bytes();
            if (bytes == END_OF_STREAM) {
                channel(sink).shutdownOutput();
                finish();
            } else {
                travellingBytes -= channel(sink).write(bytes);
                if (bytes.hasRemaining()) {
                    return false;
                }
                travelling.remove();
            }
        }
        return true;
    }

    private void finish() {
        finished = true;
        travelling.clear();
        watch(sink, SelectionKey.OP_WRITE, false);
        whenFinished.run();
    }

    private void watchSource() {
        watch(source, SelectionKey.OP_READ, mayRead());
    }

    private static void watch(SelectionKey key, int operation, boolean wanted) {
        if (key.isValid()) {
            key.interestOps(wanted ? key.interestOps() | operation : key.interestOps() & ~operation);
        }
    }

    private static SocketChannel channel(SelectionKey key) {
        return (SocketChannel) key.channel();
    }
}
