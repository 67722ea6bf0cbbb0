package org.larkspur.planner.cost;

import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.SiteId;

/** The state of the consortium that a plan's cost depends on. */
public interface Conditions {
    SiteRates rates(SiteId site);

    /** Whether other jobs have had this table built, or are having it built. */
    boolean shares(Fragment.Moments moments);
}
