package org.larkspur.site.store;

import java.util.List;
import java.util.Set;
import org.larkspur.algebra.id.DataVersion;

/**
 * The versions of one lender for which a partner needs a range.
 *
 * @param served oldest first. The last answers a job without a cohort, and each other answers some view
 * @param erased earlier ones, which held a borrower who has been erased since
 */
public record LenderVersions(List<DataVersion> served, Set<DataVersion> erased) {
    public LenderVersions {
        served = List.copyOf(served);
        erased = Set.copyOf(erased);
    }

    public static LenderVersions only(DataVersion version) {
        return new LenderVersions(List.of(version), Set.of());
    }

    boolean isCurrent(DataVersion version) {
        return !served.isEmpty() && served.getLast().equals(version);
    }
}
