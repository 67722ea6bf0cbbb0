package org.larkspur.coordinator.federation;

import java.util.Set;
import org.larkspur.algebra.id.DatasetName;

/**
 * The datasets that a site is known to hold, or to propose.
 *
 * @param isFirstHand whether the site has told this leader so
 * @param proposal the number of the one that is open, or 0
 */
record SiteClaim(
        Set<DatasetName> datasets,
        boolean isFirstHand,
        long proposal,
        Set<DatasetName> proposed,
        StoredHolders stored) {}
