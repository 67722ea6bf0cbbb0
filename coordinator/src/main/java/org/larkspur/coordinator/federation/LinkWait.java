package org.larkspur.coordinator.federation;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.catalog.LinkState;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.codec.Announcement;

/**
 * Sees that an attempt pins the range of each of its lenders, in every linked dataset that it may read. It waits for a link that is
 * being made for as long as it would for a silent site.
 */
final class LinkWait {
    private static final Duration BETWEEN_ASKS = Duration.ofSeconds(1);

    private final Hub hub;
    private final RoundTrips trips;
    private final Submission submission;
    private final Set<DatasetName> datasets;
    private long waitsSince = -1;
    private List<DataVersion> awaited = List.of();

    LinkWait(Hub hub, RoundTrips trips, Submission submission, Set<DatasetName> datasets) {
        this.hub = hub;
        this.trips = trips;
        this.submission = submission;
        this.datasets = datasets;
    }

    /** Before the attempt pins. A partner that is silent is waited for as any site is, and its ranges are checked afterwards. */
    void awaitLinks() throws InterruptedException {
        hub.awaitSites(
                trips,
                () -> missing(Map.of())
                        .filter(link -> link.stage() == LinkState.Stage.PENDING)
                        .filter(link -> hub.member(link.partner()).absence().isEmpty())
                        .map(link -> {
                            requirePatience(failureOf(link));
                            return hub.member(link.partner());
                        }));
        awaited = announcedVersions();
    }

    /** After a partner has said that it has yet to hear some lender. */
    void pauseFor(SiteId partner) throws InterruptedException {
        long since = hub.clock().nanos();
        hub.awaitSites(trips, () -> {
            requirePatience(Refusal.LINK_PENDING.by(partner));
            return Optional.of(hub.member(partner)).filter(_ -> !hub.clock().hasPassed(BETWEEN_ASKS, since));
        });
    }

    /** @throws PinnedVersionLost if a site has moved on meanwhile, so that a new attempt may find every range */
    void requireEveryLender(Map<SiteId, Announcement> pinned) {
        pinned.keySet().stream()
                .flatMap(site -> hub.member(site).announcement().stream())
                .flatMap(told -> told.holdings().stream())
                .filter(holding -> datasets.contains(holding.dataset()))
                .flatMap(holding -> holding.links().stream())
                .filter(range -> submission.includes(range.caller()))
                .forEach(range -> hub.holders().requireKnown(range.caller()));
        missing(pinned).ifPresent(link -> {
            boolean mayCome = link.stage() == LinkState.Stage.PENDING
                    && (missing(Map.of()).isPresent() || !awaited.equals(announcedVersions()));
            throw mayCome ? new PinnedVersionLost(link.lender()) : failureOf(link);
        });
    }

    /** One that will not be made comes before one that may be. */
    private Optional<LinkState> missing(Map<SiteId, Announcement> pinned) {
        List<Announcement> all = announcements(pinned);
        return Announcement.linksAmong(all).stream()
                .filter(link -> datasets.contains(link.dataset()) && link.stage() != LinkState.Stage.LINKED)
                .min(Comparator.comparing(link -> link.stage() == LinkState.Stage.PENDING));
    }

    private List<Announcement> announcements(Map<SiteId, Announcement> pinned) {
        return hub.members().stream()
                .filter(member -> submission.includes(member.site()))
                .flatMap(member -> Optional.ofNullable(pinned.get(member.site())).or(member::announcement).stream())
                .toList();
    }

    private List<DataVersion> announcedVersions() {
        return announcements(Map.of()).stream().map(Announcement::version).toList();
    }

    private void requirePatience(LarkspurException otherwise) {
        waitsSince = waitsSince < 0 ? hub.clock().nanos() : waitsSince;
        if (hub.clock().hasPassed(trips.patience(), waitsSince)) {
            throw otherwise;
        }
    }

    private static LarkspurException failureOf(LinkState link) {
        return link.obstacle().orElseThrow().reason().by(link.lender());
    }
}
