package org.larkspur.planner;

import java.util.List;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.planner.physical.CallSite;
import org.larkspur.planner.physical.PlanNode;

/** A fragment, and the sites whose partials make up its value. Within an attempt, the fragment determines the sites. */
public record Question(Fragment fragment, List<SiteId> sites, CallSite origin, List<RangeCheck> checks) {
    public Question(Fragment fragment, List<SiteId> sites, CallSite origin) {
        this(fragment, sites, origin, List.of());
    }

    static Question of(PlanNode.Combine combine, CallSite origin) {
        return new Question(combine.partials().fragment(), combine.sites(), origin);
    }

    public Lineage lineage() {
        if (checks.isEmpty()) {
            return fragment.lineage();
        }
        Lineage.Builder hash = Lineage.of("checked").add(fragment.lineage());
        checks.forEach(check -> hash.add(check.lineage()));
        return hash.build();
    }
}
