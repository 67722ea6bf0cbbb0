package org.larkspur.planner;

import java.util.List;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.planner.cost.CallSite;

/** A fragment, and the sites whose partials make up its value. */
public record Question(Fragment fragment, List<SiteId> sites, CallSite origin) {}
