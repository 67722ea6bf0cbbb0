package org.larkspur.site.gateway;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.larkspur.algebra.catalog.CohortTerms;
import org.larkspur.algebra.catalog.Freshness;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.LinkTerms;
import org.larkspur.algebra.catalog.MaskedTerms;
import org.larkspur.algebra.catalog.Withheld;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.protocol.codec.Announcement;
import org.larkspur.protocol.codec.PublicationState;
import org.larkspur.site.boundary.LogHead;
import org.larkspur.site.policy.CutPoints;
import org.larkspur.site.policy.LenderCount;
import org.larkspur.site.policy.SitePolicy;
import org.larkspur.site.store.LendersTerms;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/** All that a site tells of its data unasked. Of a dataset that no job may read, that is the name alone. */
record CatalogAnnouncement(
        DataVersion version,
        List<Holding> holdings,
        List<Withheld> withheld,
        Optional<MaskedTerms> masked,
        boolean needsApprovals,
        CohortTerms cohorts,
        LinkTerms links,
        Map<DatasetName, Freshness> dates) {
    static CatalogAnnouncement of(
            Snapshot snapshot,
            SitePolicy policy,
            LendersTerms lenders,
            Optional<MaskedTerms> masked,
            Set<LinkTerms.Failure> failures,
            Map<DatasetName, Freshness> dates) {
        List<Holding> holdings = new ArrayList<>();
        List<Withheld> withheld = new ArrayList<>();
        for (Table table : new TreeMap<>(snapshot.tables()).values()) {
            Holding holding = table.holding();
            policy.objectionTo(holding)
                    .ifPresentOrElse(
                            reason -> withheld.add(new Withheld(holding.site(), holding.dataset(), reason)),
                            () -> holdings.add(holding.with(dates.getOrDefault(holding.dataset(), Freshness.UNDATED))));
        }
        Map<DatasetName, DatasetName> follows = new HashMap<>(policy.follows());
        follows.keySet().removeIf(dataset -> !snapshot.tables().containsKey(dataset) || !policy.admits(dataset));
        LinkTerms links = new LinkTerms(policy.sharesBorrowersWith().keySet(), follows, failures);
        return new CatalogAnnouncement(
                snapshot.version(),
                holdings,
                withheld,
                masked,
                policy.needsApprovals()
                        || lenders.needApprovalsFor(snapshot, snapshot.tables().keySet()),
                new CohortTerms(LenderCount.least(policy), CutPoints.declaredFor(holdings, policy)),
                links,
                dates);
    }

    /** Without the holdings, which may be large, and follow from the rest. */
    CatalogAnnouncement outline() {
        return new CatalogAnnouncement(version, List.of(), withheld, masked, needsApprovals, cohorts, links, dates);
    }

    Announcement announced(LogHead head, PublicationState publication) {
        return new Announcement(
                version, holdings, withheld, head.seq(), masked, needsApprovals, cohorts, publication, links);
    }
}
