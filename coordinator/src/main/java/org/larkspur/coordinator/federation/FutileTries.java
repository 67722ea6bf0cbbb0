package org.larkspur.coordinator.federation;

import org.larkspur.protocol.link.AwakeClock;

/**
 * Ends a round trip or a masked build whose link always comes back, but never stays up for long enough. A try that lasts twice as long as
 * any before it counts as progress.
 */
final class FutileTries {
    static final int MOST_OF_A_BUILD = 20;
    static final int MOST_OF_A_ROUND_TRIP = 8;

    private final AwakeClock clock;
    private final int most;
    private long longest = -1;
    private long since;
    private int count;

    FutileTries(AwakeClock clock, int most) {
        this.most = most;
        this.clock = clock;
    }

    /**
     * Counts a try that has just broken off.
     *
     * @return whether to give up, for which no fault of under two minutes is enough
     */
    boolean add(long begun) {
        long lasted = clock.nanos() - begun;
        if (lasted > 2 * longest) {
            longest = lasted;
            since = clock.nanos();
            count = 0;
        } else {
            count++;
        }
        return count >= most && clock.hasPassed(FailureDetector.UNREACHABLE, since);
    }
}
