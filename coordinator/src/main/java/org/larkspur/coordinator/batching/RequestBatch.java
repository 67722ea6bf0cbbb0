package org.larkspur.coordinator.batching;

import java.util.HashSet;
import java.util.Set;

/** Jobs that make their round trips together, and when they leave next. Times are passed in, in nanoseconds. */
final class RequestBatch<R> {
    /** Once half are back, the rest get this much of a round trip to come. */
    private static final double GRACE = 0.2;

    /** One who misses a departure by less than this much of a round trip follows it: a scan can be joined anywhere. */
    private static final double CATCHING_UP = 0.25;

    /** The next batch reaches the sites when this one has had so much of its stay, so that they never run dry. */
    private static final double HEADWAY = 0.75;

    /** In round trips of the WAN. Stays that are longer keep the sites busy anyway, and had better share their blocks. */
    private static final int LONGEST_HEADWAY = 3;

    /** The usual stay is a mean over about so many departures. */
    private static final double MEMORY = 2;

    private static final long NEVER = Long.MIN_VALUE / 2;

    private final Set<R> away = new HashSet<>();
    private final Set<R> waiting = new HashSet<>();
    private int back;
    private long departed = NEVER;
    private long halfBack = NEVER;
    private int size = 1;
    private double usualStay;

    /** @param trip how long the consumer's last round trip took */
    void arrive(R consumer, long now, long trip) {
        boolean expected = away.remove(consumer);
        back += expected ? 1 : 0;
        if (!expected && now - departed < CATCHING_UP * trip) {
            away.add(consumer);
        } else {
            waiting.add(consumer);
            noteWhoIsBack(now);
        }
    }

    void leave(R consumer, long now) {
        away.remove(consumer);
        waiting.remove(consumer);
        noteWhoIsBack(now);
    }

    boolean holds(R consumer) {
        return waiting.contains(consumer);
    }

    /** When a consumer that arrived at this time waits no longer. It never waits for more than a round trip of its own. */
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
        size = Math.max(1, away.size());
        departed = now;
        back = 0;
        halfBack = NEVER;
    }

    /** How many left last time. */
    int size() {
        return size;
    }

    /** @param stay the part of a consumer's last round trip that it did not spend on the WAN */
    void noteStay(long stay) {
        usualStay += (stay - usualStay) / (MEMORY * size);
    }

    /**
     * When another batch may follow this one. If it came sooner the two would share the cores, and then end together, and
     * then be on the WAN together ({@code journal/0135}).
     */
    long clear(long onTheWire) {
        return departed + Math.min(LONGEST_HEADWAY * onTheWire, (long) (HEADWAY * usualStay));
    }

    private void noteWhoIsBack(long now) {
        if (halfBack == NEVER && back > 0 && back >= away.size()) {
            halfBack = now;
        }
    }
}
