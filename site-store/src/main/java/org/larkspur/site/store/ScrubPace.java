package org.larkspur.site.store;

/**
 * Says how much of the store to check in each period of its upkeep. The check makes way for jobs, which verify the blocks that
 * they read anyway, and catches up afterwards. It never falls more than {@link #MOST_OWED} periods behind.
 */
public final class ScrubPace {
    /** At one period a second, checks all of a lender of 480 GB in eight hours, for about a fiftieth of a core. */
    static final long BYTES_PER_PERIOD = 16L << 20;

    static final int MOST_OWED = 180;

    private int owed;

    /** @param busy whether jobs are using the scan */
    public long nextBytes(boolean busy) {
        owed++;
        int periods = busy ? Math.max(0, owed - MOST_OWED) : Math.min(2, owed);
        owed -= periods;
        return periods * BYTES_PER_PERIOD;
    }
}
