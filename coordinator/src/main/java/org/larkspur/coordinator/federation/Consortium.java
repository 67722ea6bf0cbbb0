package org.larkspur.coordinator.federation;

import java.util.Set;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.planner.masked.MaskedProduct;

/** All the sites, as the leading coordinator knows them. */
public interface Consortium {
    /** The newest datasets that each site has announced, whether or not it can be reached just now. */
    Catalog catalog();

    /** What has been measured of a site and its link. */
    SiteRates rates(SiteId site);

    /** Whether a job that asked for these moments now would probably share a table that is built, or being built. */
    boolean shares(Fragment.Moments moments);

    /** Whether a job that asked for this masked product now would find all of it built. */
    default boolean holds(MaskedProduct product) {
        return false;
    }

    /**
     * Pins, in one round trip, the current version at every site that holds one of the datasets.
     *
     * @throws LarkspurException if a site refuses the job, or stays unreachable
     */
    Federation open(AttemptId attempt, Submission submission, Set<DatasetName> datasets) throws InterruptedException;
}
