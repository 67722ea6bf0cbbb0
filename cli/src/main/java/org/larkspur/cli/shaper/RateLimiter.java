package org.larkspur.cli.shaper;

/**
 * Decides when one direction of a connection may send, and when its bytes arrive.
 *
 * <p>A sender passes a quantum at once and pays for it afterwards, by waiting out its booking on both lines. So it
 * holds one booking at a time: busy connections take turns, and an idle one's message goes ahead of them all.
 */
final class RateLimiter {
    static final int MAX_QUANTUM = 64 * 1024;

    private static final int MIN_QUANTUM = 1500;
    private static final int MIN_WINDOW = 256 * 1024;
    private static final long QUANTUM_NANOS = 250_000;
    private static final long TIMER_NANOS = 1_000_000;

    /** How much of its own lateness the shaper makes up for, when its thread has had to wait for a core. */
    private static final long CATCH_UP_NANOS = 20_000_000;

    private final AccessLine sender;
    private final AccessLine receiver;
    private final long delay;
    private final int quantum;
    private long paidUpAt = System.nanoTime();
    private boolean backlogged;

    RateLimiter(AccessLine sender, AccessLine receiver, long delayNanos) {
        this.sender = sender;
        this.receiver = receiver;
        this.delay = delayNanos;
        this.quantum = Math.clamp(sender.bytesIn(QUANTUM_NANOS), MIN_QUANTUM, MAX_QUANTUM);
    }

    int quantum() {
        return quantum;
    }

    /** The most that may be under way: enough to fill the link, beyond which the sender is made to wait. */
    long window() {
        return Math.max(MIN_WINDOW, sender.bytesIn(delay + CATCH_UP_NANOS));
    }

    /** A little ahead of the booking's end, since the bytes' arrival is reckoned from that end in any case. */
    long nextTurn() {
        return paidUpAt - TIMER_NANOS;
    }

    /** Books the lines for bytes that were just read, and returns the time of their arrival. */
    long send(int count, long now) {
        long start = Math.max(paidUpAt, backlogged ? now - CATCH_UP_NANOS : now);
        backlogged = count == quantum;
        paidUpAt = Math.max(sender.book(start, count), receiver.book(start, count));
        return Math.max(start, now) + sender.nanosFor(count) + delay;
    }

    void drained() {
        backlogged = false;
    }
}
