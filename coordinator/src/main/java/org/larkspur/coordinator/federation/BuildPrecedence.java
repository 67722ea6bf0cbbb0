package org.larkspur.coordinator.federation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.link.AwakeClock;

/**
 * Keeps later masked builds from taking the memory that an earlier one waits for. Only a site knows what a build needs,
 * so {@link BuildPlaces} can let in more than fit. A build gives way only to earlier ones, so no two wait for each other.
 */
final class BuildPrecedence {
    /** A site that is full for a moment holds nobody back. */
    private static final int TRIES_OF_GRACE = 4;

    /** A build that was turned away asks again within 4 s. If it is not turned away again, it has been let in. */
    private static final Duration LAPSES = Duration.ofSeconds(10);

    /** One build's, from its beginning to its end. */
    final class Turn implements AutoCloseable {
        private final Set<SiteId> sites;

        /** A site stays here though it has room by now, since the build needs room at both at once. */
        private final Set<SiteId> full = new HashSet<>();

        private int tries;
        private long turnedAwayAt;

        private Turn(Set<SiteId> sites) {
            this.sites = sites;
        }

        void turnedAwayBy(List<SiteId> busy) {
            synchronized (BuildPrecedence.this) {
                full.addAll(busy);
                tries++;
                turnedAwayAt = clock.nanos();
            }
        }

        boolean mustGiveWay() {
            synchronized (BuildPrecedence.this) {
                return turns.stream().takeWhile(turn -> !turn.equals(this)).anyMatch(turn -> turn.waitsAtOneOf(sites));
            }
        }

        private boolean waitsAtOneOf(Set<SiteId> some) {
            return tries > TRIES_OF_GRACE
                    && !clock.hasPassed(LAPSES, turnedAwayAt)
                    && !Collections.disjoint(full, some);
        }

        @Override
        public void close() {
            synchronized (BuildPrecedence.this) {
                turns.remove(this);
            }
        }
    }

    private final AwakeClock clock;
    private final List<Turn> turns = new ArrayList<>();

    BuildPrecedence(AwakeClock clock) {
        this.clock = clock;
    }

    synchronized Turn join(Set<SiteId> sites) {
        turns.add(new Turn(sites));
        return turns.getLast();
    }
}
