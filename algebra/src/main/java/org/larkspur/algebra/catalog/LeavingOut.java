package org.larkspur.algebra.catalog;

import java.util.List;
import java.util.Set;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;

/** Tells whether a job could go on without some of its sites, so that nobody is advised to try what would be refused. */
public final class LeavingOut {
    private LeavingOut() {}

    /** @param datasets those that the job reads */
    public static boolean isAllowed(Catalog catalog, Set<DatasetName> datasets, Set<SiteId> sites) {
        List<FederationMap> read = catalog.datasets().stream()
                .filter(map -> datasets.contains(map.dataset()))
                .toList();
        return read.stream()
                .filter(map -> map.sites().stream().anyMatch(sites::contains))
                .allMatch(map ->
                        keepsEnough(catalog, map, sites) && read.stream().noneMatch(other -> needsAllOf(map, other)));
    }

    private static boolean keepsEnough(Catalog catalog, FederationMap map, Set<SiteId> sites) {
        List<SiteId> left =
                map.sites().stream().filter(site -> !sites.contains(site)).toList();
        return !left.isEmpty() && left.stream().allMatch(site -> left.size() >= catalog.leastLenders(site));
    }

    /** A partner's dataset that is not linked has the keys of all the lenders together. */
    private static boolean needsAllOf(FederationMap lenders, FederationMap other) {
        return !other.sites().equals(lenders.sites())
                && other.keys().equals(lenders.keys())
                && other.holdings().stream().noneMatch(Holding::isLinked);
    }
}
