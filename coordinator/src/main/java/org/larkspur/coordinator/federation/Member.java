package org.larkspur.coordinator.federation;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.ledger.SiteReport;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.Announcement;
import org.larkspur.protocol.codec.DictionaryMirror;
import org.larkspur.protocol.codec.Identifiers;
import org.larkspur.protocol.codec.LedgerProgress;
import org.larkspur.protocol.codec.PublicationState;
import org.larkspur.protocol.link.AwakeClock;
import org.larkspur.protocol.link.Link;
import org.larkspur.protocol.link.LinkKind;

/** One site of the consortium: its links, and all that this coordinator has heard from it. */
final class Member {
    /** How long a job waits to hear that a site which it does not seem to need has not just published for it. */
    private static final Duration INQUIRY = Duration.ofSeconds(2);

    /** What must be added to this coordinator's clock to get that of an earlier leader, as the site has kept it. */
    private record ClockOffset(long term, long nanos) {}

    private record Inquiry(long askedAt, CompletableFuture<Void> settled) {}

    private final SiteId site;
    private final AwakeClock clock;
    private final FailureDetector silence;
    private final Measurements measurements = new Measurements();
    private final LongAdder bytesFrom = new LongAdder();
    private final LongAdder bytesTo = new LongAdder();
    private final Map<LinkKind, Link> links = new EnumMap<>(LinkKind.class);
    private final Map<LinkKind, Arrivals> arrivals = new EnumMap<>(LinkKind.class);
    private final Deque<Inquiry> inquiries = new ArrayDeque<>();

    /** Present from the first announcement on the main link until that link ends: only then is the site sent work. */
    private Optional<DictionaryMirror> session = Optional.empty();

    private long sessions;
    private long lastEcho = Long.MIN_VALUE;
    private volatile long termOffset;
    private long lastTermFollowed;
    private long foreignFence;
    private Optional<ClockOffset> lastLeader = Optional.empty();
    private Optional<SiteReport> report = Optional.empty();
    private Optional<Announcement> heard = Optional.empty();

    /** The newer of what was heard and what is recorded. */
    private volatile Optional<Announcement> announcement = Optional.empty();

    private volatile Optional<Anchor> anchor = Optional.empty();

    /** What the ledger had when this coordinator last led. */
    private Optional<Announcement> recorded = Optional.empty();

    /** That, unless the ledger may have lost a later one. */
    private volatile Optional<Announcement> durable = Optional.empty();

    /** Whether the site has compared itself with that since this coordinator took over, and has not hung up. */
    private boolean checked;

    /** When the beat with the anchor was sent, until the site echoes it and so says that its log has that line. */
    private OptionalLong anchorSentAt = OptionalLong.empty();

    private long lastSentAt = Long.MIN_VALUE;
    private ProposalDecision decision = ProposalDecision.NONE;

    /** As the site has said on this link. */
    private volatile long holdersStored;

    private Map<DatasetName, Set<SiteId>> ownLists = Map.of();

    Member(SiteId site, AwakeClock clock) {
        this.site = site;
        this.clock = clock;
        this.silence = new FailureDetector(clock);
        for (LinkKind kind : LinkKind.values()) {
            arrivals.put(kind, new Arrivals(clock));
        }
    }

    SiteId site() {
        return site;
    }

    FailureDetector silence() {
        return silence;
    }

    void requireReachable(Duration patience) {
        if (silence.outlasts(patience)) {
            throw RoundTripFailures.unreachable(site, patience);
        }
    }

    Optional<Absence> absence() {
        return isResponsive() ? Optional.empty() : Optional.of(new Absence(site, silence.length()));
    }

    Optional<Announcement> announcement() {
        return announcement;
    }

    /** What the catalog shows. A change shows only once the ledger has it, so that no later leader takes it back. */
    Optional<Announcement> inCatalog() {
        return durable.or(() -> announcement);
    }

    /** Whether it has announced a change that the catalog will show once it is written. */
    boolean isAheadOfCatalog() {
        // Every job asks, so they are compared outside the lock. In this order, a write meanwhile only makes it wait.
        Optional<Announcement> shown = durable;
        return shown.isPresent()
                && toRecord()
                        .filter(news -> !AnnouncedTerms.of(news).equals(AnnouncedTerms.of(shown.get())))
                        .isPresent();
    }

    boolean isRecordedAs(Announcement news) {
        return durable.map(AnnouncedTerms::of).equals(Optional.of(AnnouncedTerms.of(news)));
    }

    Optional<Anchor> anchor() {
        return anchor;
    }

    synchronized long sessions() {
        return sessions;
    }

    SiteRates rates() {
        return measurements.rates();
    }

    boolean holdsAnyOf(Set<DatasetName> datasets) {
        return announcement.filter(known -> known.namesAnyOf(datasets)).isPresent();
    }

    /** Whether it may hold one of the datasets though its announcement shows none, so that a job must hear more before it leaves the site out. */
    synchronized boolean mayHoldAnyOf(Set<DatasetName> datasets) {
        return !holdsAnyOf(datasets) && datasetsClaimed().anyMatch(datasets::contains);
    }

    synchronized SiteClaim claim() {
        PublicationState publication =
                announcement.map(Announcement::publication).orElse(PublicationState.UNSTATED);
        return new SiteClaim(
                datasetsClaimed().collect(Collectors.toSet()),
                checked,
                publication.proposal(),
                Set.copyOf(publication.proposed()),
                holdersStored,
                ownLists);
    }

    private Stream<DatasetName> datasetsClaimed() {
        return Stream.concat(announcement.stream(), recorded.filter(_ -> !checked).stream())
                .flatMap(Announcement::datasets);
    }

    long holdersStored() {
        return holdersStored;
    }

    /** @return whether that is news */
    synchronized boolean decide(ProposalDecision next) {
        boolean isNews = !next.equals(decision);
        decision = next;
        return isNews;
    }

    synchronized boolean isRecorded() {
        return recorded.isPresent();
    }

    /** What the ledger should have. A site that is behind the ledger must not overwrite the proof of that. */
    synchronized Optional<Announcement> toRecord() {
        return heard.filter(_ -> checked || recorded.isEmpty());
    }

    synchronized SiteHealth health() {
        return new SiteHealth(
                site,
                isResponsive(),
                silence.length(),
                announcement.map(Announcement::version),
                rates(),
                measurements.memoryUsedBytes(),
                bytesFrom.sum(),
                bytesTo.sum(),
                anchor);
    }

    /** A site dials again only when it has given up on the old link. */
    synchronized Arrivals connect(LinkKind kind, Link link, long term) {
        arrivals.put(kind, new Arrivals(clock));
        Optional.ofNullable(links.put(kind, link)).ifPresent(Link::close);
        Wire.Beat.Builder greeting = Wire.Beat.newBuilder().setTerm(termHere(term));
        if (kind == LinkKind.MAIN) {
            session = Optional.empty();
            holdersStored = 0;
            sendAnchor(greeting);
        } else {
            beat(kind, greeting);
        }
        return arrivals.get(kind);
    }

    synchronized void disconnect(LinkKind kind, Link link) {
        if (links.remove(kind, link) && kind == LinkKind.MAIN) {
            session = Optional.empty();
        }
    }

    /** @return whether this begins a session */
    synchronized boolean announced(Link link, Announcement news) {
        if (links.get(LinkKind.MAIN) != link) {
            return false;
        }
        heard = Optional.of(news);
        if (checked || announcement.filter(known -> isOlder(news, known)).isEmpty()) {
            announcement = heard;
        }
        boolean begins = session.isEmpty();
        if (begins) {
            session = Optional.of(new DictionaryMirror());
            sessions++;
        }
        return begins;
    }

    /**
     * Takes over what an earlier leader wrote down. The site may have connected before. It gets the anchor and its last publication now,
     * ahead of any work on the same link, and hangs up if it lacks either.
     *
     * @param trusted false if the ledger may have lost a later announcement
     */
    synchronized void recall(Optional<Announcement> stored, boolean trusted, Optional<Anchor> storedAnchor) {
        // A site cannot tell an unnumbered publication that it has long replaced from one that it lacks.
        recorded = stored.filter(known -> trusted || known.publication().number() > 0);
        durable = stored.filter(_ -> trusted);
        checked = false;
        ownLists = Map.of();
        announcement = stored.filter(known ->
                        trusted && heard.map(news -> isOlder(news, known)).orElse(true))
                .or(() -> heard);
        anchor = storedAnchor.or(() -> anchor);
        sendAnchor(Wire.Beat.newBuilder());
    }

    private static boolean isOlder(Announcement one, Announcement other) {
        return Comparator.comparingLong(
                                (Announcement each) -> each.publication().number())
                        .thenComparingLong(Announcement::logSeq)
                        .compare(one, other)
                < 0;
    }

    /** That announcement is durable. The site is told at once, since its publisher waits for that. */
    synchronized void recorded(Announcement written) {
        boolean awaited = recorded.isPresent() && session.isPresent();
        recorded = Optional.of(written);
        durable = recorded;
        if (awaited) {
            beat(LinkKind.MAIN, confirming(Wire.Beat.newBuilder()));
        }
    }

    private Wire.Beat.Builder confirming(Wire.Beat.Builder beat) {
        recorded.map(Announcement::publication).ifPresent(publication -> {
            beat.setRecordedPublication(publication.number());
            decision.addTo(beat, publication.proposal());
        });
        return beat;
    }

    /** A site that follows a newer leader is as good as unreachable for this one. */
    synchronized void heard(Wire.Heartbeat heartbeat, long term) {
        Anchor head = Anchor.decode(heartbeat.getLogHead());
        if (anchorSentAt.equals(OptionalLong.of(heartbeat.getEcho()))) {
            anchorSentAt = OptionalLong.empty();
            checked = true;
            ownLists = RememberedHolders.decode(heartbeat.getHoldersList());
            announcement = heard.or(() -> announcement);
        }
        // Only a leader knows the stored anchor, and only a log that passes through it may move it forward.
        if (term != Hub.FOLLOWING
                && anchorSentAt.isEmpty()
                && anchor.filter(known -> known.seq() >= head.seq()).isEmpty()) {
            anchor = Optional.of(head);
        }
        // An idle site repeats its last heartbeat, whose echo then measures nothing.
        if (heartbeat.getEcho() != lastEcho) {
            lastEcho = heartbeat.getEcho();
            measurements.record(heartbeat, clock.nanos() - lastEcho);
        }
        holdersStored = heartbeat.getHoldersStored();
        if (heartbeat.hasLastLeader()) {
            Wire.LeaderTime told = heartbeat.getLastLeader();
            lastLeader = Optional.of(new ClockOffset(told.getTerm(), told.getNanos() - clock.nanos()));
        }
        if (heartbeat.hasLedger()) {
            report = Optional.of(new SiteReport(heartbeat.getFence(), LedgerProgress.decode(heartbeat.getLedger())));
        }
        if (heartbeat.getFence() == termHere(term)) {
            lastTermFollowed = term;
        }
        foreignFence = term == Hub.FOLLOWING || term == lastTermFollowed ? 0 : heartbeat.getFence();
        if (term == Hub.FOLLOWING || heartbeat.getFence() <= termHere(term)) {
            silence.heard();
        }
        settle(inquiry -> inquiry.askedAt() <= heartbeat.getEcho());
    }

    /** How long ago an earlier leader's clock read that. Empty unless the site has kept that clock. */
    synchronized Optional<Duration> timeSince(Wire.LeaderTime then) {
        return lastLeader
                .filter(offset -> offset.term() == termHere(then.getTerm()))
                .map(offset -> Duration.ofNanos(clock.nanos() + offset.nanos() - then.getNanos()));
    }

    /** What this site is told in place of a leader's term. {@link TermOffsets} says why. */
    long termHere(long term) {
        return term == Hub.FOLLOWING ? term : term + termOffset;
    }

    synchronized void offsetTermsBy(long offset) {
        termOffset = offset;
        foreignFence = 0;
    }

    /** Empty until it has been heard while this coordinator did not lead. */
    synchronized Optional<SiteReport> report() {
        return report;
    }

    /** Its fence, unless it has followed this leader: one that it raises after that is a successor's. Otherwise 0. */
    synchronized long foreignFence() {
        return foreignFence;
    }

    void received(int bytes) {
        bytesFrom.add(bytes);
    }

    /** Completes once the announcement is at least as new as this call, or the site is too slow to say. */
    synchronized CompletableFuture<Void> inquire(long term) {
        if (!isResponsive()) {
            return CompletableFuture.completedFuture(null);
        }
        Inquiry inquiry = new Inquiry(clock.nanos(), new CompletableFuture<>());
        inquiries.addLast(inquiry);
        beat(LinkKind.MAIN, Wire.Beat.newBuilder().setTerm(termHere(term)));
        return inquiry.settled();
    }

    synchronized void expireInquiries() {
        settle(inquiry -> clock.hasPassed(INQUIRY, inquiry.askedAt()));
    }

    /**
     * @param holders is asked under this lock, so that no older list follows a newer one
     * @param held the further versions that the site must keep. Until they are known, it lets go of none
     */
    synchronized void renew(
            long term,
            LedgerProgress progress,
            Supplier<Optional<Wire.Holders>> holders,
            Map<AttemptId, Optional<DataVersion>> leases,
            Optional<Set<DataVersion>> held) {
        if (session.isPresent()) {
            Wire.Beat.Builder beat =
                    Wire.Beat.newBuilder().setTerm(termHere(term)).setNamesAll(held.isPresent());
            held.orElse(Set.of()).forEach(version -> beat.addHeldVersions(version.name()));
            leases.forEach((attempt, version) -> beat.addLeases(Identifiers.encode(attempt))
                    .addVersions(version.map(DataVersion::name).orElse("")));
            if (term != Hub.FOLLOWING) {
                confirming(beat).setLedger(progress.encode());
                holders.get().ifPresent(beat::setHolders);
            }
            beat(LinkKind.MAIN, beat);
        } else {
            // A long announcement may be on its way, and the site must not take this link for dead meanwhile.
            beat(LinkKind.MAIN, Wire.Beat.newBuilder());
        }
        beat(
                LinkKind.BULK,
                Wire.Beat.newBuilder()
                        .addAllReceipts(arrivals.values().stream()
                                .map(Arrivals::receipt)
                                .toList()));
    }

    /**
     * Without a session nothing is sent: the start of the next one makes every open step be tried again.
     *
     * @return the bytes sent
     */
    synchronized int send(Function<DictionaryMirror, ByteString> message) {
        try {
            return session.map(mirror -> send(links.get(LinkKind.MAIN), message.apply(mirror)))
                    .orElse(0);
        } catch (RuntimeException | Error e) {
            session.ifPresent(DictionaryMirror::distrust);
            throw e;
        }
    }

    synchronized boolean isResponsive() {
        return session.isPresent() && !silence.isLate();
    }

    synchronized boolean isHeard() {
        return isResponsive()
                || (session.isPresent() && arrivals.get(LinkKind.MAIN).anyWithin(FailureDetector.LATE));
    }

    private void settle(Predicate<Inquiry> over) {
        while (!inquiries.isEmpty() && over.test(inquiries.getFirst())) {
            inquiries.removeFirst().settled().complete(null);
        }
    }

    /** No earlier beat has the same time, so the answer to none of them can pass for the answer to this one. */
    private void sendAnchor(Wire.Beat.Builder beat) {
        long sentAt = Math.max(clock.nanos(), lastSentAt + 1);
        anchor.ifPresent(line -> beat.setAnchor(line.encode()));
        recorded.ifPresent(last -> beat.setPublished(last.numbered().encode()));
        anchorSentAt = OptionalLong.of(sentAt);
        beat(LinkKind.MAIN, beat.setAsksForHolders(true), sentAt);
    }

    private void beat(LinkKind kind, Wire.Beat.Builder beat) {
        beat(kind, beat, clock.nanos());
    }

    private void beat(LinkKind kind, Wire.Beat.Builder beat, long sentAt) {
        lastSentAt = Math.max(lastSentAt, sentAt);
        Link link = links.get(kind);
        if (link != null) {
            send(
                    link,
                    Wire.ToSite.newBuilder()
                            .setBeat(beat.setSentAt(sentAt))
                            .build()
                            .toByteString());
        }
    }

    private int send(Link link, ByteString message) {
        link.send(message);
        bytesTo.add(message.size());
        return message.size();
    }
}
