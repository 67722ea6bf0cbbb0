package org.larkspur.site.gateway;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.approval.Subject;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.id.Stamp;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.ArgumentCodec;
import org.larkspur.protocol.codec.Identifiers;
import org.larkspur.protocol.codec.LedgerProgress;
import org.larkspur.protocol.codec.Messages;
import org.larkspur.protocol.codec.NumberedVersion;
import org.larkspur.protocol.codec.OlderAnnouncements;
import org.larkspur.protocol.codec.PublicationState;
import org.larkspur.protocol.link.AwakeClock;
import org.larkspur.protocol.link.Link;
import org.larkspur.protocol.link.LinkKind;
import org.larkspur.site.boundary.LogHead;
import org.larkspur.site.boundary.OpenedScript;
import org.larkspur.site.boundary.Purpose;
import org.larkspur.site.policy.JobScript;
import org.larkspur.site.policy.LenderCount;
import org.larkspur.site.store.SiteStore;
import org.larkspur.site.store.Snapshot;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The conversation with one coordinator, from one dialling until either link ends. */
final class Session {
    private static final Logger LOG = LoggerFactory.getLogger(Session.class);
    /** Short, because a call made during an outage may never be answered even after it. */
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(4);
    /** Four beats. A link that is cut does not close. */
    private static final Duration SILENCE = Duration.ofSeconds(8);

    /** Less than the time between two receipts, so one that shows no progress is enough. */
    private static final Duration DOUBT = Duration.ofSeconds(1);

    /** More than the time between two beats. */
    private static final Duration MISSED_BEAT = Duration.ofSeconds(3);

    private final String coordinator;
    private final Attempts attempts;
    private final SiteStatus site;
    private final AwakeClock clock;
    private final Outbox outbox;
    private final MaskedSteps masked;
    private final Steps steps;
    private final RequestOrder order = new RequestOrder();
    private final Refusals refusals;
    private final Heartbeats heartbeats;
    private final Map<LinkKind, LinkListener> listeners = new EnumMap<>(LinkKind.class);
    private final OlderAnnouncements<CatalogAnnouncement> older = new OlderAnnouncements<>();
    private Optional<CatalogAnnouncement> announced = Optional.empty();
    private PublicationState announcedPublication = PublicationState.UNSTATED;
    private volatile boolean admitted;
    private volatile boolean leads;
    private volatile long beatAt;

    Session(
            String coordinator,
            Attempts attempts,
            SiteStatus site,
            Optional<MaskedExchange> joins,
            UnreachedPeers peers,
            Outbox outbox,
            AwakeClock clock) {
        this.masked = new MaskedSteps(coordinator, joins, peers, site, outbox);
        this.steps = new Steps(coordinator, attempts, site, masked, outbox);
        this.refusals = new Refusals(coordinator, outbox);
        this.heartbeats = new Heartbeats(coordinator, site, outbox, () -> isStuckFor(DOUBT));
        this.coordinator = coordinator;
        this.attempts = attempts;
        this.site = site;
        this.outbox = outbox;
        this.clock = clock;
        for (LinkKind kind : LinkKind.values()) {
            listeners.put(kind, new LinkListener(kind));
        }
    }

    Link.Listener listen(LinkKind kind) {
        return listeners.get(kind);
    }

    /** Whether the coordinator has taken the site's call, and is still heard. */
    boolean isLive() {
        return admitted && !isOver();
    }

    boolean isOver() {
        return outbox.isClosed()
                || outbox.holdsARevokedReply()
                || isStuckFor(SILENCE)
                || listeners.values().stream().anyMatch(LinkListener::hasWaitedTooLong);
    }

    /** Whether one link to a leader carries nothing in one direction, though the rest work. */
    boolean hasStalled() {
        return leads
                && !outbox.isClosed()
                && listeners.get(LinkKind.BULK).isReceiving()
                && (isStuckFor(SILENCE) || listeners.get(LinkKind.MAIN).hasWaitedTooLong());
    }

    private boolean isStuckFor(Duration span) {
        return listeners.values().stream().anyMatch(link -> link.deliveries.isStuckFor(span));
    }

    /** Receipts come on the bulk link, where no request can hold them up. */
    private void checkLinks(Wire.Beat beat) {
        Iterator<Wire.Receipt> receipts = beat.getReceiptsList().iterator();
        listeners.forEach((kind, link) -> {
            if (receipts.hasNext()) {
                link.deliveries.check(receipts.next(), outbox.sentOn(kind));
            }
        });
        if (listeners.get(LinkKind.MAIN).isReceiving() && clock.hasPassed(SILENCE, beatAt)) {
            heartbeats.answerAgain(attempts.fence());
        }
    }

    void close() {
        outbox.close();
    }

    synchronized void published() {
        if (announced.isPresent()) {
            announce();
        }
    }

    private Runnable handlingOf(Wire.ToSite message) {
        return switch (message.getKindCase()) {
            case BEAT -> () -> beat(message.getBeat());
            case OPEN -> () -> open(message.getOpen());
            case STEP -> steps.read(message.getStep());
            case CALL_OFF -> () -> masked.callOff(Identifiers.decode(message.getCallOff()));
            case CLOSE ->
                () -> attempts.close(
                        message.getClose().getTerm(),
                        Identifiers.decode(message.getClose().getAttempt()));
            case KIND_NOT_SET -> throw new IllegalArgumentException("a message of no kind");
        };
    }

    private void beat(Wire.Beat beat) {
        if (beat.hasAnchor()) {
            site.checkAnchor(
                    coordinator,
                    new LogHead(beat.getAnchor().getSeq(), beat.getAnchor().getHash()));
        }
        if (beat.hasPublished()) {
            site.checkPublication(NumberedVersion.decode(beat.getPublished()));
        }
        if (!site.mayServe()) {
            close();
            return;
        }
        List<AttemptId> running =
                beat.getLeasesList().stream().map(Identifiers::decode).toList();
        Map<AttemptId, DataVersion> versions = new HashMap<>();
        for (int i = 0; i < Math.min(running.size(), beat.getVersionsCount()); i++) {
            if (!beat.getVersions(i).isEmpty()) {
                versions.put(running.get(i), new DataVersion(beat.getVersions(i)));
            }
        }
        Set<DataVersion> held =
                beat.getHeldVersionsList().stream().map(DataVersion::new).collect(Collectors.toSet());
        attempts.renew(beat.getTerm(), running, versions, held, beat.getNamesAll());
        witness(beat.getTerm(), beat.getLedger());
        storeHolders(beat.getTerm(), beat.getHolders());
        if (beat.getRecordedPublication() > 0) {
            site.recordedByALeader(beat.getRecordedPublication(), beat.getRecordedProposal());
            site.proposalAwaits(beat.getProposalAwaits());
        }
        admitted = true;
        leads = beat.getTerm() > 0;
        beatAt = clock.nanos();
        announce();
        heartbeats.answer(beat, attempts.fence());
    }

    private void witness(long term, Wire.LedgerProgress progress) {
        if (term >= attempts.fence()) {
            site.ledger().hear(LedgerProgress.decode(progress));
        }
    }

    /** @return false if the disk did not take them */
    private boolean storeHolders(long term, Wire.Holders news) {
        if (news.getRevision() > 0 && term >= attempts.fence()) {
            if (!site.holders().store(news)) {
                return false;
            }
            heartbeats.storedHolders(news.getRevision());
        }
        return true;
    }

    private synchronized void announce() {
        SiteStore.Current now = site.toAnnounce();
        CatalogAnnouncement current = announcementOf(now.snapshot());
        if (announced.isEmpty()) {
            LOG.info("Connected to {}", coordinator);
        }
        if (!announced.equals(Optional.of(current)) || !announcedPublication.equals(now.publication())) {
            announcedPublication = now.publication();
            announced = Optional.of(current);
            outbox.post(OutgoingMessage.announcement(coordinator, current, now.publication(), site.logHead()));
        }
    }

    private CatalogAnnouncement announcementOf(Snapshot snapshot) {
        return CatalogAnnouncement.of(
                snapshot,
                attempts.policy(),
                attempts.lendersTerms(),
                masked.terms(),
                site.failedLinks(),
                site.freshnessOf(snapshot.version()));
    }

    private void open(Wire.Open open) {
        witness(open.getTerm(), open.getLedger());
        if (!storeHolders(open.getTerm(), open.getHolders())) {
            close();
            return;
        }
        Stamp stamp = Identifiers.decode(open.getStamp());
        Purpose purpose;
        Set<DatasetName> datasets;
        List<SiteId> sites;
        Set<SiteId> included;
        Map<SiteId, DataVersion> pinned = new HashMap<>();
        Optional<DataVersion> resumed;
        Optional<JobId> repeats;
        try {
            purpose = new Purpose(
                    new AnalystId(open.getAnalyst()), stamp, site.current().version());
            datasets = open.getDatasetsList().stream().map(DatasetName::new).collect(Collectors.toSet());
            sites = open.getSitesList().stream().map(SiteId::new).toList();
            included = Stream.concat(
                            sites.stream(), open.getOtherSitesList().stream().map(SiteId::new))
                    .collect(Collectors.toSet());
            open.getPinnedVersionsMap().forEach((other, name) -> pinned.put(new SiteId(other), new DataVersion(name)));
            resumed = Optional.of(open.getResumedVersion())
                    .filter(name -> !name.isEmpty())
                    .map(DataVersion::new);
            repeats = Optional.of(open.getRepeats()).filter(id -> !id.isEmpty()).map(JobId::new);
        } catch (IllegalArgumentException malformed) {
            outbox.post(OutgoingMessage.unreadable(coordinator, stamp));
            return;
        }
        Map<String, Object> args = ArgumentCodec.decode(open.getArgsMap());
        OpenedScript script = new OpenedScript(Subject.of(open.getScript(), args), open.getScript(), sites, repeats);
        JobScript asked = JobScript.of(script.subject().scriptSha256(), args);
        ServedJobs.Job own = new ServedJobs.Job(stamp.attempt().job(), sites);
        ServedJobs.Job first = new ServedJobs.Job(repeats.orElse(own.id()), sites);
        Predicate<ServedJobs.Job> wasServed =
                job -> resumed.filter(version -> attempts.served().has(version, purpose.analyst(), asked, job))
                        .isPresent();
        if (!hasEnoughLenders(open, datasets, wasServed.test(first))) {
            refusals.granted(new Attempts.Refused<>(Refusal.FEW_LENDERS), purpose);
            return;
        }
        if (repeats.isPresent()
                && !open.getCarriesOn()
                && resumed.filter(site::isRetired).isPresent()
                && !wasServed.test(own)) {
            refusals.granted(new Attempts.Refused<>(Refusal.VERSION_GONE), purpose);
            return;
        }
        refusals.granted(
                        attempts.open(
                                open.getTerm(),
                                stamp.attempt(),
                                purpose.analyst(),
                                asked,
                                first,
                                datasets,
                                included,
                                pinned,
                                resumed),
                        purpose)
                .ifPresent(grant -> {
                    DataVersion version = grant.value().version();
                    // A repeat may have to be resumed after its version is retired. Any job pins again if it finds more
                    // holders.
                    if (repeats.isPresent() || (resumed.isEmpty() && stamp.step() > 0)) {
                        attempts.served().note(version, purpose.analyst(), asked, own);
                    }
                    opened(
                            new Purpose(
                                    purpose.analyst(),
                                    stamp,
                                    version,
                                    grant.lease().policy()),
                            script,
                            grant.lease(),
                            site.holders().leftOutBy(sites, datasets));
                });
    }

    /** A job that was served before did not leave out a lender that has published the dataset since. */
    private boolean hasEnoughLenders(Wire.Open open, Set<DatasetName> datasets, boolean wasServed) {
        return datasets.stream()
                .filter(site.current().tables()::containsKey)
                .map(dataset -> open.getLendersOrDefault(dataset.name(), Wire.Open.Lenders.getDefaultInstance()))
                .allMatch(told -> new LenderCount(told.getIncluded(), wasServed ? 0 : told.getLeftOut())
                        .satisfies(attempts.policy()));
    }

    private synchronized void opened(Purpose purpose, OpenedScript script, Lease lease, Set<SiteId> leftOut) {
        CatalogAnnouncement pinned = announcementOf(lease.snapshot());
        Optional<CatalogAnnouncement> believed = announced
                .filter(last -> last.version().equals(pinned.version()))
                .map(CatalogAnnouncement::outline)
                .or(() -> older.find(pinned.version()));
        Optional<CatalogAnnouncement> news = Optional.empty();
        if (!believed.equals(Optional.of(pinned.outline()))) {
            news = Optional.of(pinned);
            older.add(pinned.version(), pinned.outline());
        }
        outbox.postOnce(
                site.ledger().storing(),
                OutgoingMessage.opened(
                        coordinator,
                        purpose,
                        script,
                        news,
                        lease.nextStep(),
                        site.valuesHeldFor(purpose.stamp().attempt()),
                        leftOut,
                        site.logHead()));
    }

    /** Listens to one link, and watches it in both directions. */
    private final class LinkListener implements Link.Listener {
        private final LinkKind kind;
        private final DeliveryWatch deliveries = new DeliveryWatch(clock);
        private volatile long heardAt = clock.nanos();
        private volatile Duration patience = CONNECT_TIMEOUT;

        LinkListener(LinkKind kind) {
            this.kind = kind;
        }

        boolean isReceiving() {
            return !clock.hasPassed(MISSED_BEAT, heardAt);
        }

        boolean hasWaitedTooLong() {
            return clock.hasPassed(patience, heardAt);
        }

        @Override
        public void bytesArrived() {
            heardAt = clock.nanos();
            patience = SILENCE;
        }

        @Override
        public void received(ByteString message) {
            read(message).ifPresent(Runnable::run);
        }

        @Override
        public Optional<Runnable> read(ByteString bytes) {
            bytesArrived();
            Wire.ToSite message = Messages.parse(Wire.ToSite.getDefaultInstance(), bytes);
            if (kind == LinkKind.BULK) {
                checkLinks(message.getBeat());
            }
            if (kind == LinkKind.BULK || outbox.isClosed()) {
                return Optional.empty();
            }
            Runnable handling = handlingOf(message);
            return order.place(message, () -> handle(handling));
        }

        private void handle(Runnable handling) {
            bytesArrived();
            try {
                if (!outbox.isClosed()) {
                    handling.run();
                }
            } catch (Fence.NotStored _) {
                close();
            }
        }

        @Override
        public void closed() {
            close();
        }
    }
}
