package org.larkspur.coordinator.federation;

import java.util.Map;
import java.util.Set;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;

/**
 * The datasets that a site is known to hold, or to propose.
 *
 * @param isFirstHand whether the site has told this leader so
 * @param proposal the number of the one that is open, or 0
 * @param holdersStored the revision of the {@link DatasetHolders} that it has on disk
 * @param ownLists the holders that it knew of when this leader first asked
 */
record SiteClaim(
        Set<DatasetName> datasets,
        boolean isFirstHand,
        long proposal,
        Set<DatasetName> proposed,
        long holdersStored,
        Map<DatasetName, Set<SiteId>> ownLists) {}
