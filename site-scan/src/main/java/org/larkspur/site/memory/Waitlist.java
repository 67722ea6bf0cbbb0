package org.larkspur.site.memory;

import java.util.LinkedHashMap;
import java.util.Map;
import org.larkspur.algebra.id.AttemptId;

/**
 * Shares a quota among attempts in the order in which they first asked. One that is turned away keeps its place, and
 * memory is put aside for it as it comes free. So a large request is never passed over by small ones, and nothing has to
 * be held for it but the place.
 */
final class Waitlist {
    private static final class Place {
        long wanted;
        long putAside;
    }

    private final Quota quota;
    private final Map<AttemptId, Place> places = new LinkedHashMap<>();

    Waitlist(Quota quota) {
        this.quota = quota;
    }

    /** If it says no, the attempt must ask again or {@link #leave}. */
    synchronized boolean tryTake(AttemptId attempt, long bytes) {
        if (places.isEmpty() && quota.tryTake(bytes)) {
            return true;
        }
        Place place = places.computeIfAbsent(attempt, _ -> new Place());
        // What a step needs changes as others come to hold its tables, or let go of them.
        place.wanted = bytes;
        quota.giveBack(Math.max(0, place.putAside - bytes));
        place.putAside = Math.min(place.putAside, bytes);
        putAside();
        return place.putAside == bytes && places.remove(attempt, place);
    }

    /** Whether it has a place, for which not all has been put aside yet. */
    synchronized boolean isShort(AttemptId attempt) {
        putAside();
        Place place = places.get(attempt);
        return place != null && place.putAside < place.wanted;
    }

    synchronized void giveBack(long bytes) {
        quota.giveBack(bytes);
        putAside();
    }

    /** Of the bytes that were taken here, these will be given back there. */
    void handOver(long bytes, Waitlist other) {
        if (!equals(other)) {
            other.quota.take(bytes);
            quota.giveBack(bytes);
        }
    }

    synchronized void leave(AttemptId attempt) {
        Place place = places.remove(attempt);
        if (place != null) {
            giveBack(place.putAside);
        }
    }

    /** Also call it from time to time, since other kinds of work free memory without notice. */
    synchronized void putAside() {
        for (Place place : places.values()) {
            if (place.putAside < place.wanted) {
                place.putAside += quota.takeUpTo(place.wanted - place.putAside, quota.used() == place.putAside);
                if (place.putAside < place.wanted) {
                    return;
                }
            }
        }
    }
}
