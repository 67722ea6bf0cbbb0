package org.larkspur.coordinator.federation;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.Announcement;
import org.larkspur.protocol.codec.ArgumentCodec;

/** The round trip that opens an attempt, or opens it again under a new leader. */
final class Pinning {
    private final Hub hub;
    private final RoundTrips trips;
    private final Submission submission;
    private final Set<DatasetName> datasets;
    private final LinkWait links;
    private Wire.Open request;
    private final Map<SiteId, Set<Lineage>> valuesHeld = new TreeMap<>();
    private final Set<SiteId> leftOut = new TreeSet<>();
    private final Map<String, String> lendersVersions = new TreeMap<>();
    private long stepsSeen;

    Pinning(Hub hub, RoundTrips trips, Submission submission, Set<DatasetName> datasets) {
        this.hub = hub;
        this.trips = trips;
        this.submission = submission;
        this.datasets = datasets;
        this.links = new LinkWait(hub, trips, submission, datasets);
        Wire.Open.Builder open =
                Wire.Open.newBuilder().setAnalyst(submission.analyst().name()).setScript(submission.script());
        datasets.stream().sorted().forEach(dataset -> open.addDatasets(dataset.name()));
        open.putAllArgs(ArgumentCodec.encode(submission.args()));
        if (submission.repeats() != null) {
            open.setRepeats(submission.repeats().job());
        }
        this.request = open.build();
    }

    /**
     * A site that is not known to hold the datasets may have published one a moment ago. So while the known holders pin, the
     * others are asked for a heartbeat, and a site always announces a new version before its heartbeat. They learn nothing of
     * the job unless they turn out to be in it.
     */
    SortedMap<SiteId, Announcement> run() throws InterruptedException {
        if (datasets.isEmpty()) {
            return new TreeMap<>();
        }
        if (submission.repeats() != null) {
            Map<SiteId, DataVersion> versions = new TreeMap<>();
            submission
                    .repeats()
                    .versions()
                    .forEach((site, name) -> versions.put(new SiteId(site), new DataVersion(name)));
            hub.awaitSites(trips, () -> hub.holders().unheardAmong(versions.keySet()));
            return pinAgain(versions);
        }
        hub.awaitAnnouncements(submission.choice());
        links.awaitLinks();
        Set<SiteId> asked = holders();
        CompletableFuture<Void> othersHeard = CompletableFuture.allOf(hub.members().stream()
                .filter(member -> submission.includes(member.site()) && !asked.contains(member.site()))
                .map(member -> member.inquire(trips.term()))
                .toArray(CompletableFuture[]::new));
        pinLendersFirst(asked);
        SortedMap<SiteId, Announcement> pinned = pin(asked, Map.of());
        try {
            othersHeard.get();
        } catch (ExecutionException e) {
            throw new AssertionError(e);
        }
        while (asked.addAll(holders())) {
            pinned = pin(asked, Map.of());
        }
        pinned.values().removeIf(announcement -> !announcement.namesAnyOf(datasets));
        links.requireEveryLender(pinned);
        return pinned;
    }

    SortedMap<SiteId, Announcement> resume(Resumption from) throws InterruptedException {
        request = request.toBuilder().setCarriesOn(true).build();
        SortedMap<SiteId, Announcement> pinned = pinAgain(from.versions());
        trips.continueFrom(from.traffic(), stepsSeen);
        return pinned;
    }

    /** A lender may answer this job from an earlier version, and a partner must then know which before it pins its ranges. */
    private void pinLendersFirst(Set<SiteId> asked) throws InterruptedException {
        Set<SiteId> lenders = new TreeSet<>(asked);
        lenders.removeIf(site -> holdingsAt(site).anyMatch(Holding::isLinked));
        if (lenders.size() < asked.size()
                && lenders.stream()
                        .flatMap(this::holdingsAt)
                        .anyMatch(own -> !own.freshness().earlier().isEmpty())) {
            pin(lenders, Map.of())
                    .forEach((site, pinned) ->
                            lendersVersions.put(site.name(), pinned.version().name()));
        }
    }

    private Stream<Holding> holdingsAt(SiteId site) {
        return hub.member(site).announcement().stream()
                .flatMap(told -> told.holdings().stream())
                .filter(holding -> datasets.contains(holding.dataset()));
    }

    /** What each site said that it keeps for the attempt. */
    Map<SiteId, Set<Lineage>> valuesHeld() {
        return valuesHeld;
    }

    /** The same sites at the same versions, whoever holds the datasets by now. */
    private SortedMap<SiteId, Announcement> pinAgain(Map<SiteId, DataVersion> versions) throws InterruptedException {
        for (SiteId site : versions.keySet()) {
            if (hub.members().stream().noneMatch(member -> member.site().equals(site))) {
                throw new PinnedVersionLost(site);
            }
        }
        versions.forEach(trips::pinned);
        SortedMap<SiteId, Announcement> pinned = pin(new TreeSet<>(versions.keySet()), versions);
        pinned.forEach((site, announcement) -> {
            if (!announcement.version().equals(versions.get(site))) {
                throw RoundTripFailures.misbehaved(site);
            }
        });
        return pinned;
    }

    private Set<SiteId> holders() throws InterruptedException {
        hub.awaitSites(trips, () -> hub.holders().inDoubt(submission.choice(), datasets, leftOut));
        return hub.members().stream()
                .filter(member -> submission.includes(member.site()) && member.holdsAnyOf(datasets))
                .map(Member::site)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private SortedMap<SiteId, Announcement> pin(Set<SiteId> sites, Map<SiteId, DataVersion> resumed)
            throws InterruptedException {
        SortedMap<SiteId, Announcement> pinned = new TreeMap<>();
        if (!sites.isEmpty()) {
            // A site that has just announced itself must be on the lists that go with the request.
            hub.holders().include(sites);
            Wire.Open open = requestTo(sites);
            Map<SiteId, SiteReply.Outcome> outcomes = ask(sites, open, resumed);
            outcomes.forEach((site, outcome) -> {
                switch (outcome) {
                    case SiteReply.Opened(
                            Announcement announcement,
                            long nextStep,
                            Set<Lineage> held,
                            List<SiteId> others) -> {
                        others.stream().filter(submission::includes).forEach(leftOut::add);
                        valuesHeld.put(site, held);
                        pinned.put(site, announcement);
                        trips.pinned(site, announcement.version());
                        trips.basis().addRanges(announcement, datasets);
                        stepsSeen = Math.max(stepsSeen, nextStep);
                    }
                    case SiteReply.Refused(Refusal refusal)
                    when refusal == Refusal.VERSION_GONE -> throw new PinnedVersionLost(site);
                    case SiteReply.Refused(Refusal refusal) ->
                        throw refusal.by(sites.stream()
                                .filter(other -> outcome.equals(outcomes.get(other)))
                                .toList());
                    case SiteReply.Answered _,
                            SiteReply.Shared _,
                            SiteReply.PeerLost _,
                            SiteReply.Busy _,
                            SiteReply.CopyLost _ -> throw RoundTripFailures.misbehaved(site);
                }
            });
            // The job is about to act on what these sites have announced, and may show it in an error.
            hub.awaitCatalogOf(sites, trips);
            trips.requireBasis();
        }
        return pinned;
    }

    /** A site that has opened the attempt gives the same answer again. */
    private Map<SiteId, SiteReply.Outcome> ask(Set<SiteId> sites, Wire.Open open, Map<SiteId, DataVersion> resumed)
            throws InterruptedException {
        while (true) {
            Map<SiteId, SiteReply.Outcome> outcomes = trips.make(
                            sites, (site, stamp, _, _) -> message(open, site, stamp, resumed.get(site)))
                    .outcomes();
            List<SiteId> refusing = sites.stream()
                    .filter(site -> outcomes.get(site) instanceof SiteReply.Refused)
                    .toList();
            if (refusing.isEmpty()
                    || !refusing.stream()
                            .map(outcomes::get)
                            .allMatch(new SiteReply.Refused(Refusal.LINK_PENDING)::equals)) {
                return outcomes;
            }
            links.pauseFor(refusing.getFirst());
        }
    }

    /** Each site logs who is in the attempt, and may demand that enough others hold the same datasets. */
    private Wire.Open requestTo(Set<SiteId> sites) {
        Wire.Open.Builder open = request.toBuilder();
        sites.forEach(site -> open.addSites(site.name()));
        hub.members().stream()
                .map(Member::site)
                .filter(site -> submission.includes(site) && !sites.contains(site))
                .forEach(site -> open.addOtherSites(site.name()));
        for (DatasetName dataset : datasets) {
            Map<Boolean, Long> holders = hub.members().stream()
                    .filter(member -> member.holdsAnyOf(Set.of(dataset)))
                    .collect(Collectors.partitioningBy(member -> sites.contains(member.site()), Collectors.counting()));
            open.putLenders(
                    dataset.name(),
                    Wire.Open.Lenders.newBuilder()
                            .setIncluded(holders.get(true).intValue())
                            .setLeftOut(holders.get(false).intValue())
                            .build());
        }
        return open.build();
    }

    /** @param resumed null unless the attempt has a version at the site already */
    private ByteString message(Wire.Open open, SiteId site, Wire.Stamp stamp, DataVersion resumed) {
        Wire.Open.Builder own = open.toBuilder();
        if (!lendersVersions.containsKey(site.name())) {
            own.putAllPinnedVersions(lendersVersions);
        }
        hub.holders().newsFor(hub.member(site)).ifPresent(own::setHolders);
        return Wire.ToSite.newBuilder()
                .setOpen(own.setTerm(trips.termAt(site))
                        .setLedger(hub.progressFor(site).encode())
                        .setStamp(stamp)
                        .setResumedVersion(resumed == null ? "" : resumed.name()))
                .build()
                .toByteString();
    }
}
