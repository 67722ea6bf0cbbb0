package org.larkspur.cli.shaper;

/** One direction of a node's access line, which its connections share. Times are those of {@link System#nanoTime}. */
final class AccessLine {
    private final double nanosPerByte;
    private long freeAt = System.nanoTime();
    private long bytes;

    AccessLine(double mbit) {
        this.nanosPerByte = 8_000 / mbit;
    }

    long nanosFor(int count) {
        return (long) (count * nanosPerByte);
    }

    long bytesIn(long nanos) {
        return (long) (nanos / nanosPerByte);
    }

    /** Takes the line's next free stretch from {@code earliest} on, and returns when that ends. */
    synchronized long book(long earliest, int count) {
        bytes += count;
        freeAt = Math.max(freeAt, earliest) + nanosFor(count);
        return freeAt;
    }

    synchronized long bytes() {
        return bytes;
    }
}
