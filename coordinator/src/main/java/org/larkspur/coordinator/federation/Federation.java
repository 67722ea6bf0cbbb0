package org.larkspur.coordinator.federation;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.SiteId;

/** The sites as one attempt sees them, each pinned to one data version. Used by one thread at a time. */
public interface Federation extends AutoCloseable {
    /** The datasets of the pinned sites, at their pinned versions. */
    Catalog catalog();

    Map<SiteId, DataVersion> versions();

    /**
     * Makes one round trip, and waits for it through restarts and outages. All answers come from one try.
     *
     * @return for each site that was given work, an answer to each fragment, in order
     * @throws LarkspurException if a site stays unreachable
     * @throws InterruptedException if the job is cancelled or the leadership lost
     */
    Map<SiteId, List<Answer>> exchange(Map<SiteId, Work> work) throws InterruptedException;

    /** From now on the sum of all the sites' answers to a fragment may {@linkplain Answer.StandIn stand in} for each. */
    default void addAnswersAsTheyArrive() {}

    /** Safe to call from any thread. */
    Traffic traffic();

    /** Rises whenever the site comes back from a restart or a broken link, either of which may cost it its kept values. */
    default long sessionsOf(SiteId site) {
        return 0;
    }

    /** The kept values that the sites had from an earlier leader. Empty once a step has been sent, which may free them. */
    default Map<SiteId, Set<Lineage>> inheritedValues() {
        return Map.of();
    }

    /** Lets go of the last round trip, which may be unfinished, for an attempt that is suspended. */
    default void dropLastAnswers() {}

    /** @throws LarkspurException if a site that the attempt is known to need counts as unreachable. No site is asked */
    default void requireSites() {}

    /** @throws PinnedVersionLost if rows that the answers rest on have been erased. No site is asked */
    default void requireNoErasure() {}

    /** Frees the attempt's pins and intermediates, without waiting for any site. */
    @Override
    void close();

    /** @param roundTrips counts the one that pinned the versions */
    record Traffic(long roundTrips, long bytesFromSites, long bytesToSites) {}
}
