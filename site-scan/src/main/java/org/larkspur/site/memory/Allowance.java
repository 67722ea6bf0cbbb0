package org.larkspur.site.memory;

/** A number of bytes that may be in use at once. */
public final class Allowance {
    private final long limit;
    private long used;
    private long peak;

    public Allowance(long limit) {
        this.limit = limit;
    }

    /** Takes the bytes if they are there. */
    public boolean tryTake(long bytes) {
        return tryTake(bytes, 0);
    }

    /** Takes the bytes if at least {@code spare} would be left. */
    public synchronized boolean tryTake(long bytes, long spare) {
        if (used + bytes + spare > limit) {
            return false;
        }
        used += bytes;
        peak = Math.max(peak, used);
        return true;
    }

    /** Takes as many of the bytes as leave {@code spare}, and returns how many that is. */
    synchronized long takeUpTo(long bytes, long spare) {
        long taken = Math.clamp(limit - used - spare, 0, bytes);
        take(taken);
        return taken;
    }

    /** Takes the bytes even if they are not there. */
    synchronized void take(long bytes) {
        used += bytes;
        peak = Math.max(peak, used);
    }

    public synchronized void giveBack(long bytes) {
        used -= bytes;
    }

    public long limit() {
        return limit;
    }

    public synchronized long used() {
        return used;
    }

    public synchronized long peak() {
        return peak;
    }
}
