package org.larkspur.cli.shaper;

import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;

/**
 * One direction of a connection. One thread reads at the link's pace, and another delivers the bytes when they arrive.
 *
 * <p>A sender passes a quantum at once and pays for it afterwards, by waiting out its booking on both lines. So it
 * holds one booking at a time: busy connections take turns, and an idle one's message goes ahead of them all.
 */
final class Pipe {
    private static final int MIN_QUANTUM = 1500;
    private static final int MAX_QUANTUM = 64 * 1024;
    private static final int MIN_WINDOW = 256 * 1024;
    private static final long QUANTUM_NANOS = 250_000;

    /** It reads a little ahead of a booking's end, since the bytes' arrival is reckoned from that end in any case. */
    private static final long READ_AHEAD_NANOS = 1_000_000;

    /** How much of its own lateness the shaper makes up for, when its thread has had to wait for a core. */
    private static final long CATCH_UP_NANOS = 20_000_000;

    /** Blocks for as long as the link is cut. A cut link moves nothing, not even the end of a stream, and loses nothing. */
    interface Cut {
        void await() throws InterruptedException;
    }

    /** @param bytes none at the end of the stream */
    private record Packet(long arrival, byte[] bytes) {}

    private final AccessLine sender;
    private final AccessLine receiver;
    private final long delayNanos;
    private final Cut cut;
    private final BlockingQueue<Packet> inFlight = new LinkedBlockingQueue<>();

    /** The bytes that may yet be under way: enough to fill the link, beyond which the sender is made to wait. */
    private final Semaphore window;

    Pipe(AccessLine sender, AccessLine receiver, long delayNanos, Cut cut) {
        this.sender = sender;
        this.receiver = receiver;
        this.delayNanos = delayNanos;
        this.cut = cut;
        this.window =
                new Semaphore(Math.clamp(sender.bytesIn(delayNanos + CATCH_UP_NANOS), MIN_WINDOW, Integer.MAX_VALUE));
    }

    /** Returns once the end of the stream has been delivered. */
    Void deliver(Socket sink) throws IOException, InterruptedException {
        for (byte[] bytes = nextToArrive(); bytes.length > 0; bytes = nextToArrive()) {
            sink.getOutputStream().write(bytes);
            window.release(bytes.length);
        }
        sink.shutdownOutput();
        return null;
    }

    private byte[] nextToArrive() throws InterruptedException {
        Packet packet = inFlight.take();
        sleepUntil(packet.arrival());
        cut.await();
        return packet.bytes();
    }

    /** Returns at the end of the stream. */
    Void read(Socket source) throws InterruptedException {
        byte[] quantum = new byte[Math.clamp(sender.bytesIn(QUANTUM_NANOS), MIN_QUANTUM, MAX_QUANTUM)];
        long paidUpAt = System.nanoTime();
        boolean backlogged = false;
        int count;
        do {
            sleepUntil(paidUpAt - READ_AHEAD_NANOS);
            boolean wasBacklogged = backlogged;
            try {
                InputStream in = source.getInputStream();
                count = Math.max(0, in.read(quantum));
                backlogged = count == quantum.length && in.available() > 0;
            } catch (IOException reset) {
                count = 0;
            }
            window.acquire(count);
            cut.await();
            long now = System.nanoTime();
            long start = Math.max(paidUpAt, wasBacklogged ? now - CATCH_UP_NANOS : now);
            paidUpAt = Math.max(sender.book(start, count), receiver.book(start, count));
            long arrival = Math.max(start, now) + sender.nanosFor(count) + delayNanos;
            inFlight.add(new Packet(arrival, Arrays.copyOf(quantum, count)));
        } while (count > 0);
        return null;
    }

    private static void sleepUntil(long nanoTime) throws InterruptedException {
        Thread.sleep(Duration.ofNanos(nanoTime - System.nanoTime()));
    }
}
