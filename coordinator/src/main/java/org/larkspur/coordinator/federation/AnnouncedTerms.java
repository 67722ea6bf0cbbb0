package org.larkspur.coordinator.federation;

import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.catalog.CohortTerms;
import org.larkspur.algebra.catalog.Currencies;
import org.larkspur.algebra.catalog.LinkTerms;
import org.larkspur.algebra.catalog.MaskedTerms;
import org.larkspur.algebra.catalog.Withheld;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.protocol.codec.Announcement;
import org.larkspur.protocol.codec.PublicationState;

/** An announcement without its place in the log, and without the holdings, which follow from the rest but for their currencies. */
record AnnouncedTerms(
        DataVersion version,
        PublicationState publication,
        List<Withheld> withheld,
        Optional<MaskedTerms> masked,
        boolean needsApprovals,
        CohortTerms cohorts,
        LinkTerms links,
        List<Currencies> currencies) {
    static AnnouncedTerms of(Announcement announcement) {
        return new AnnouncedTerms(
                announcement.version(),
                announcement.publication(),
                announcement.withheld(),
                announcement.masked(),
                announcement.needsApprovals(),
                announcement.cohorts(),
                announcement.links(),
                Currencies.of(announcement.holdings()));
    }
}
