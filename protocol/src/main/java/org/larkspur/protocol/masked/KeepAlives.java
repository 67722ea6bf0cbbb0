package org.larkspur.protocol.masked;

import java.time.Duration;

/** How often two sites hear each other during a masked product, and so how much of a silence proves a broken link. */
public final class KeepAlives {
    public static final Duration PERIOD = Duration.ofSeconds(2);

    /** On a link that works. A keep-alive waits for the next tick, and for the boundary log. */
    private static final Duration LONGEST_GAP = PERIOD.plusSeconds(1);

    private KeepAlives() {}

    /** The link may have worked until the first keep-alive that did not come was due. */
    public static Duration outageWithin(Duration silence) {
        return silence.compareTo(LONGEST_GAP) > 0 ? silence.minus(LONGEST_GAP) : Duration.ZERO;
    }
}
