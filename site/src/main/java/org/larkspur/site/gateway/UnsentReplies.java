package org.larkspur.site.gateway;

import org.larkspur.site.memory.Quota;

/** Counts one session's replies against a quota, from the time they are posted until the link has taken them. */
final class UnsentReplies {
    private final Quota quota;
    private long inLog;
    private long counted;
    private boolean closed;

    UnsentReplies(Quota quota) {
        this.quota = quota;
    }

    /** @param onLinks what the links have yet to write. They give no notice of that, so it is told from time to time. */
    synchronized void update(long intoLog, long onLinks) {
        inLog += intoLog;
        long now = closed ? 0 : Math.min(inLog + onLinks, quota.limit());
        if (now > counted) {
            quota.take(now - counted);
        } else {
            quota.giveBack(counted - now);
        }
        counted = now;
    }

    /**
     * A reply that has none ahead of it always goes, so that no step is computed again and again for nothing.
     *
     * @param paidFor its step has just given back far more of the common memory than this takes
     */
    synchronized boolean hasRoomFor(long bytes, boolean paidFor) {
        if (paidFor && quota.used() + bytes <= quota.limit()) {
            return true;
        }
        boolean fits = quota.tryTake(bytes);
        if (fits) {
            quota.giveBack(bytes);
        }
        return fits || counted < bytes / 2;
    }

    synchronized void close() {
        closed = true;
        update(0, 0);
    }
}
