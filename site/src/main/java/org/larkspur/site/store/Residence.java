package org.larkspur.site.store;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Which of a table's blocks are left to the page cache. A cache that is smaller than a circle evicts each block before
 * the scan returns to it. So it is given only as many as it can keep, evenly spread to keep the disk busy too.
 *
 * @param blocks of every {@link #PERIOD}
 */
public record Residence(int blocks) {
    static final int PERIOD = 8;

    public static final Residence ALL = new Residence(PERIOD);
    public static final Residence NONE = new Residence(0);

    /** For what the process holds outside its heap, and for the system. */
    private static final long RESERVE_BYTES = 1L << 30;

    private static final long CACHE_BYTES = cacheBytes();

    /** On this machine, for a circle of that size. */
    public static Residence of(long circleBytes) {
        return of(circleBytes, CACHE_BYTES);
    }

    static Residence of(long circleBytes, long cacheBytes) {
        return circleBytes <= cacheBytes ? ALL : new Residence((int) (PERIOD * cacheBytes / circleBytes));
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
