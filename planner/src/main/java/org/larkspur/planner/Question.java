package org.larkspur.planner;

import java.util.List;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.planner.physical.CallSite;
import org.larkspur.planner.physical.PlanNode;

/** A fragment, and the sites whose partials make up its value. Within an attempt, the fragment determines the sites. */
public record Question(Fragment fragment, List<SiteId> sites, CallSite origin) {
    static Question of(PlanNode.Combine combine, CallSite origin) {
        return new Question(combine.partials().fragment(), combine.sites(), origin);
    }

    public Lineage lineage() {
        return fragment.lineage();
    }
}
