package org.larkspur.site.scan;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;

/**
 * Keeps one scan thread from costlier passes for a while, if it had to wait for a core and a job with {@link
 * ServiceClass#TINY} passes is away. That job may be waiting for another process on the same cores, such as a larger site,
 * where no weight of this scan reaches. On cores of its own a thread hardly waits, and so hardly rests. Times are in
 * nanoseconds.
 */
final class CoreBackoff {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** So costlier passes keep a ninth of what they would have had, however busy the cores are. */
    private static final int REST_PER_WAIT = 8;

    private static final long LONGEST_REST = Duration.ofSeconds(2).toNanos();

    private long began;
    private long rest;

    /** How long the calling thread has run on a core. */
    static long timeOnCore() {
        return THREADS.getCurrentThreadCpuTime();
    }

    /** @param waited the part of the block's time in which the thread neither ran nor read */
    void blockEnded(ServiceClass service, long waited, long now) {
        if (service != ServiceClass.TINY) {
            began = now;
            rest = Math.clamp(REST_PER_WAIT * waited, 0, LONGEST_REST);
        }
    }

    /** Zero if the thread may take a block of that class. */
    long restLeft(ServiceClass service, boolean tinyJobIsAway, long now) {
        return service == ServiceClass.TINY || !tinyJobIsAway ? 0 : Math.clamp(rest - (now - began), 0, rest);
    }
}
