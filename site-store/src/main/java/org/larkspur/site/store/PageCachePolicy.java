package org.larkspur.site.store;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Which of a table's blocks are left to the page cache. A cache that is smaller than the scanned rows evicts each block before
 * the scan returns to it, so it is given only as many as it can keep ({@code journal/0168}).
 *
 * @param blocks the first so many of every {@link #PERIOD}
 */
public record PageCachePolicy(int blocks) {
    /** Short beside a shard, and long beside the megabytes that the kernel reads around a missing page. */
    private static final int PERIOD = 512;

    public static final PageCachePolicy ALL = new PageCachePolicy(PERIOD);

    /** A narrower table's blocks are too small to be worth a read of their own. */
    private static final long LEAST_DIRECT_ROW_BYTES = 256;

    /** For what the process holds outside its heap, and for the system. */
    private static final long RESERVE_BYTES = 1L << 30;

    /** With one page too many, the cache keeps nothing. */
    private static final double SHARE_OF_CACHE = 0.7;

    private static final long CACHE_BYTES = cacheBytes();

    /** On this machine, for a circular scan over so many rows. */
    public static PageCachePolicy of(long rows, long rowBytes) {
        return of(rows, rowBytes, CACHE_BYTES);
    }

    static PageCachePolicy of(long rows, long rowBytes, long cacheBytes) {
        long scannedBytes = rows * rowBytes;
        return scannedBytes <= cacheBytes || rowBytes < LEAST_DIRECT_ROW_BYTES
                ? ALL
                : new PageCachePolicy((int) (PERIOD * SHARE_OF_CACHE * cacheBytes / scannedBytes));
    }

    public boolean includes(int block) {
        return block % PERIOD < blocks;
    }

    private static long cacheBytes() {
        long memory =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Math.max(memory / 4, memory - Runtime.getRuntime().maxMemory() - RESERVE_BYTES);
    }
}
