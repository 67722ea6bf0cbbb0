package org.larkspur.coordinator.federation;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.larkspur.algebra.SiteChoice;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.planner.cost.Conditions;

/** All the sites, as the leading coordinator knows them. */
public interface Consortium extends Conditions {
    /** The newest datasets that each site has announced, whether or not it can be reached just now. */
    Catalog catalog();

    /** As a job on these sites sees it. */
    default Consortium among(SiteChoice choice) {
        if (!choice.equals(SiteChoice.ALL)) {
            throw new UnsupportedOperationException("this consortium runs every job on all its sites");
        }
        return this;
    }

    /** For a job that gives up on a silent site after so long, or after the {@linkplain Absence#USUAL_PATIENCE usual time} if that is less. */
    default Consortium waitingAtMost(Duration patience) {
        return this;
    }

    default List<Absence> absences() {
        return List.of();
    }

    /** If not, all datasets are available. */
    default boolean hasOutage() {
        return false;
    }

    default Availability availability(Set<DatasetName> datasets) {
        return Availability.AVAILABLE;
    }

    /** Those that may hold one of the datasets. */
    default Set<SiteId> sitesOf(Set<DatasetName> datasets) {
        return Set.of();
    }

    /** For each open attempt, the sites that owe it a reply. */
    default Map<AttemptId, Set<SiteId>> sitesAwaited() {
        return Map.of();
    }

    /** @throws LarkspurException if a site that may hold one of the datasets counts as unreachable. No site is asked */
    default void requireSites(Set<DatasetName> datasets) {}

    /**
     * Pins, in one round trip, the current version at every site that holds one of the datasets.
     *
     * @throws LarkspurException if a site refuses the job, or stays unreachable
     */
    Federation open(AttemptId attempt, Submission submission, Set<DatasetName> datasets) throws InterruptedException;

    /**
     * Carries on an attempt that an earlier leader opened, at the same sites and versions, in one round trip.
     *
     * @throws PinnedVersionLost if a site no longer has its version
     */
    default Federation resume(AttemptId attempt, Submission submission, Resumption from) throws InterruptedException {
        throw new UnsupportedOperationException("this consortium has only ever one leader");
    }
}
