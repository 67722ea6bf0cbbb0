package org.larkspur.coordinator.convoy;

import java.util.HashSet;
import java.util.Set;

/** Jobs that make their round trips together, and when they leave next. Times are passed in, in nanoseconds. */
final class Convoy<R> {
    /** Once half are back, the rest get this much of a round trip to come. */
    private static final double GRACE = 0.2;

    /** One who misses a departure by less than this much of a round trip follows it: a scan can be joined anywhere. */
    private static final double CATCHING_UP = 0.25;

    private static final long NEVER = Long.MIN_VALUE / 2;

    private final Set<R> away = new HashSet<>();
    private final Set<R> waiting = new HashSet<>();
    private int back;
    private long departed = NEVER;
    private long halfBack = NEVER;

    /** @param trip how long the rider's last round trip took */
    void arrive(R rider, long now, long trip) {
        boolean expected = away.remove(rider);
        back += expected ? 1 : 0;
        if (!expected && now - departed < CATCHING_UP * trip) {
            away.add(rider);
        } else {
            waiting.add(rider);
            noteWhoIsBack(now);
        }
    }

    void leave(R rider, long now) {
        away.remove(rider);
        waiting.remove(rider);
        noteWhoIsBack(now);
    }

    boolean holds(R rider) {
        return waiting.contains(rider);
    }

    /** When a rider that arrived at this time waits no longer. It never waits for more than a round trip of its own. */
    long due(long arrived, long trip) {
        if (away.isEmpty()) {
            return arrived;
        }
        return halfBack == NEVER ? arrived + trip : Math.min(arrived + trip, halfBack + (long) (GRACE * trip));
    }

    /** Those who are still away have missed it. */
    void depart(long now) {
        away.clear();
        away.addAll(waiting);
        waiting.clear();
        departed = now;
        back = 0;
        halfBack = NEVER;
    }

    long departed() {
        return departed;
    }

    private void noteWhoIsBack(long now) {
        if (halfBack == NEVER && back > 0 && back >= away.size()) {
            halfBack = now;
        }
    }
}
