package org.larkspur.planner.cost;

import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.planner.masked.MaskedProduct;

/** The state of the consortium that a plan's cost depends on. */
public interface Conditions {
    /** What has been measured of a site and its link. */
    SiteRates rates(SiteId site);

    /** Whether other jobs have had this table built, or are having it built. */
    boolean shares(Fragment.Moments moments);

    /** Whether this product has been built from the sites' current data. */
    default boolean holds(MaskedProduct product) {
        return false;
    }
}
