package org.larkspur.coordinator.federation;

import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.codec.Announcement;

/**
 * The rows that one attempt's answer rests on: the version that it has pinned at each site, and those of the lenders whose ranges it
 * reads at a partner. A site that the job has finished with, or never asks, cannot refuse it. So the coordinator compares these with
 * what the sites announce, at pinning, after each round trip and before the job completes.
 */
final class RowBasis {
    private record Range(SiteId partner, DataVersion version) {}

    private final Map<SiteId, DataVersion> pinned = new ConcurrentHashMap<>();
    /** By the lender. */
    private final Map<SiteId, Set<Range>> ranges = new ConcurrentHashMap<>();

    void add(SiteId site, DataVersion version) {
        pinned.put(site, version);
    }

    void addRanges(Announcement partner, Set<DatasetName> datasets) {
        for (Holding holding : partner.holdings()) {
            if (datasets.contains(holding.dataset())) {
                holding.links()
                        .forEach(range -> ranges.computeIfAbsent(range.caller(), _ -> ConcurrentHashMap.newKeySet())
                                .add(new Range(holding.site(), range.version())));
            }
        }
    }

    Optional<DataVersion> versionAt(SiteId site) {
        return Optional.ofNullable(pinned.get(site));
    }

    /**
     * @throws PinnedVersionLost if a site has erased rows since, or a lender has been removed
     * @throws org.larkspur.algebra.LarkspurException if a lender no longer shares its borrowers with the partner
     */
    void require(Collection<Member> members) {
        Set<SiteId> removed = new HashSet<>(ranges.keySet());
        members.forEach(member -> removed.remove(member.site()));
        if (!removed.isEmpty()) {
            throw new PinnedVersionLost(removed.iterator().next());
        }
        for (Member member : members) {
            member.announcement().ifPresent(now -> require(member.site(), now));
        }
    }

    private void require(SiteId site, Announcement now) {
        long erasures = now.version().erasures();
        if (erasures > 0
                && versionAt(site).filter(own -> own.erasures() < erasures).isPresent()) {
            throw new PinnedVersionLost(site);
        }
        for (Range range : ranges.getOrDefault(site, Set.of())) {
            if (!now.links().sharesWith(range.partner)) {
                throw Refusal.BORROWERS_NOT_SHARED.by(site);
            } else if (range.version.erasures() < erasures) {
                throw new PinnedVersionLost(site);
            }
        }
    }
}
