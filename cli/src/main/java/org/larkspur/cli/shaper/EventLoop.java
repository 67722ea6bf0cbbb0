package org.larkspur.cli.shaper;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Sockets and timers on one thread. A timer is never early, and is late by a millisecond at most if a core is free. */
final class EventLoop implements AutoCloseable {
    private static final int MAX_WAITING_CALLS = 64;

    private final Selector selector = Selector.open();
    private final PriorityQueue<Alarm> alarms = new PriorityQueue<>(Comparator.comparingLong(Alarm::time));
    private final BlockingQueue<Runnable> calls = new ArrayBlockingQueue<>(MAX_WAITING_CALLS);
    private final Thread thread = Thread.ofPlatform().name("shaper").unstarted(this::run);
    private volatile boolean closed;

    private record Alarm(long time, Runnable action) {}

    EventLoop() throws IOException {}

    void start() {
        thread.start();
    }

    /** The channel must not block. */
    SelectionKey watch(SelectableChannel channel, int interest, Runnable whenReady) throws ClosedChannelException {
        return channel.register(selector, interest, whenReady);
    }

    void at(long nanoTime, Runnable action) {
        alarms.add(new Alarm(nanoTime, action));
    }

    /** The way in for other threads. */
    <T> T call(Supplier<T> action) {
        CompletableFuture<T> result = CompletableFuture.supplyAsync(action, calls::add);
        selector.wakeup();
        return result.join();
    }

    private void run() {
        try (selector) {
            while (!closed) {
                selector.select(EventLoop::dispatch, ringAlarms());
                for (Runnable call = calls.poll(); call != null; call = calls.poll()) {
                    call.run();
                }
            }
            for (SelectionKey key : selector.keys()) {
                key.channel().close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void dispatch(SelectionKey key) {
        if (key.isValid()) {
            ((Runnable) key.attachment()).run();
        }
    }

    /** Returns the milliseconds to the next alarm, or 0, which a selector reads as for ever. */
    private long ringAlarms() {
        long now = System.nanoTime();
        while (!alarms.isEmpty() && alarms.peek().time() <= now) {
            alarms.poll().action().run();
        }
        return alarms.isEmpty() ? 0 : Math.max(1, Math.ceilDiv(alarms.peek().time() - System.nanoTime(), 1_000_000));
    }

    @Override
    public void close() throws InterruptedException {
        closed = true;
        selector.wakeup();
        thread.join();
    }
}
