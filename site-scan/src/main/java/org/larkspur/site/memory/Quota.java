package org.larkspur.site.memory;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** One kind of work's part of the {@link WorkMemory}: a floor that is always its own, and more while others leave it. */
public final class Quota {
    private final long floor;
    private final long limit;
    private final Allowance common;
    private final long spare;
    private final List<Runnable> caches = new CopyOnWriteArrayList<>();
    private long used;

    /** @param spare what it leaves of the common memory to more pressing work */
    Quota(long floor, long limit, Allowance common, long spare) {
        this.floor = floor;
        this.limit = limit;
        this.common = common;
        this.spare = spare;
    }

    /** One that shares with no other. */
    public static Quota of(long bytes) {
        return new Quota(bytes, bytes, new Allowance(0), 0);
    }

    public synchronized boolean tryTake(long bytes) {
        long borrowed = beyondFloor(used + bytes) - beyondFloor(used);
        if (used + bytes > limit || (borrowed > 0 && !common.tryTake(borrowed, spare))) {
            return false;
        }
        used += bytes;
        return true;
    }

    /**
     * Takes as many of the bytes as there are, and returns how many that is.
     *
     * @param pressing nothing is left to spare, because no other work of this kind could go ahead instead
     */
    synchronized long takeUpTo(long bytes, boolean pressing) {
        long allowed = Math.clamp(limit - used, 0, bytes);
        long own = Math.clamp(floor - used, 0, allowed);
        long taken = own + common.takeUpTo(allowed - own, pressing ? 0 : spare);
        used += taken;
        return taken;
    }

    /** For what exists already, or must go ahead. Any overdraft holds back all who ask later. */
    public synchronized void take(long bytes) {
        common.take(beyondFloor(used + bytes) - beyondFloor(used));
        used += bytes;
    }

    public synchronized void giveBack(long bytes) {
        common.giveBack(beyondFloor(used) - beyondFloor(used - bytes));
        used -= bytes;
    }

    void onErasure(Runnable forgetting) {
        caches.add(forgetting);
    }

    /** Empties the caches that it pays for. */
    void erase() {
        caches.forEach(Runnable::run);
    }

    public long limit() {
        return limit;
    }

    public synchronized long used() {
        return used;
    }

    private long beyondFloor(long bytes) {
        return Math.max(0, bytes - floor);
    }
}
