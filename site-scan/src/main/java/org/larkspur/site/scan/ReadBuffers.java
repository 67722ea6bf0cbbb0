package org.larkspur.site.scan;

import java.util.Arrays;

/**
 * The account of the memory outside the heap in which scan threads and cursors hold their {@link BufferNeeds}. Where those
 * are large, fewer threads work at once. It is guarded by the scan's lock.
 */
public final class ReadBuffers {
    /** What a thread may hold whatever it works on, so that it need not allocate again for each pass. */
    public static final long SHARE = 12L << 20;

    /** So many fit in what a site may use beyond its budget. */
    static final long LEAST_LIMIT = 11 * SHARE;

    private final long limit;
    private final long[] ofThreads;
    private final long[] ofLongBlocks;
    private long ofCursors;

    /** @param allThreads with those that only stand in for others, and add nothing to the limit */
    public ReadBuffers(int threads, int allThreads) {
        limit = Math.max(LEAST_LIMIT, SHARE * threads);
        ofThreads = new long[allThreads];
        ofLongBlocks = new long[allThreads];
    }

    public long limit() {
        return limit;
    }

    public long used() {
        return ofCursors + Arrays.stream(ofThreads).sum();
    }

    public long heldBy(int thread) {
        return ofThreads[thread];
    }

    /** Replaces what the thread holds. One thread may always work, since a cursor's owner may be waiting for a pass. */
    public boolean tryHold(int thread, long bytes) {
        long others = used() - ofThreads[thread];
        if (others > ofCursors && others + bytes > limit) {
            return false;
        }
        ofThreads[thread] = bytes;
        return true;
    }

    /** Blocks that may take minutes leave a quarter to the others, unless one alone needs more. */
    public boolean hasRoomForLongBlock(long bytes) {
        long held = Arrays.stream(ofLongBlocks).sum();
        return held == 0 || held + bytes <= limit - limit / 4;
    }

    /** Says whether what the thread holds is for such a block. */
    public void holdsForLong(int thread, boolean isLong) {
        ofLongBlocks[thread] = isLong ? ofThreads[thread] : 0;
    }

    public void release(int thread) {
        ofThreads[thread] = 0;
    }

    public long mostForCursors() {
        return limit - SHARE;
    }

    /** Cursors wait for a network, so several together leave half to the threads, which give way to them. */
    public boolean tryTakeForCursors(long bytes) {
        if (ofCursors > 0 && ofCursors + bytes > limit / 2) {
            return false;
        }
        ofCursors += bytes;
        return true;
    }

    public void giveBackFromCursors(long bytes) {
        ofCursors -= bytes;
    }
}
