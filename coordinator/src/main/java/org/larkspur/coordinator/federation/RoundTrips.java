package org.larkspur.coordinator.federation;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.id.Stamp;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.DictionaryMirror;
import org.larkspur.protocol.codec.Identifiers;

/** One attempt's round trips: it stamps each, and tries it again until all its sites have replied to the same try. */
final class RoundTrips {
    /** Far beyond any outage that a job survives. It ends a step that itself makes a site drop its link. */
    private static final int MAX_BROKEN_TRIES = 1000;

    private static final int MAX_BACKOFF_TICKS = 16;

    /** A plan may have guessed too few, and such a job then loses its precedence. */
    private static final int MOST_SHORT_STEPS = 16;

    /** Two messages, one after the other, parse as one that has the fields of both. */
    private static final ByteString IS_SHORT =
            Wire.ToSite.newBuilder().setIsShort(true).build().toByteString();

    interface Request {
        /** @param inFull the site's last confirmation was of no use */
        ByteString to(SiteId site, Wire.Stamp stamp, boolean inFull, DictionaryMirror mirror);

        /** What to send a busy site in its place, if the request is too large to send again and again. */
        default Optional<ByteString> keepingPlace(SiteId site, Wire.Stamp stamp) {
            return Optional.empty();
        }

        /** Called before each try. */
        default ReplyCollector.Intake beginTry() throws InterruptedException {
            return ReplyCollector.AS_THEY_ARE;
        }
    }

    private final Hub hub;
    private final AttemptId attempt;
    private final long term;
    private final int resumption;
    private final Set<SiteId> asked = ConcurrentHashMap.newKeySet();
    private final RowBasis basis = new RowBasis();
    /** The sites whose links have broken under the round trip that is open. */
    private final Map<SiteId, FutileTries> breaks = new ConcurrentHashMap<>();

    private final LongAdder tries = new LongAdder();
    private final LongAdder bytesFrom = new LongAdder();
    private final LongAdder bytesTo = new LongAdder();
    private long nextStep;
    private volatile boolean mayRepeat;
    private volatile Duration patience = Absence.USUAL_PATIENCE;
    private volatile ReplyCollector open;

    /** @param resumption how many leaders the attempt had before this one */
    RoundTrips(Hub hub, AttemptId attempt, long term, int resumption, long firstStep) {
        this.resumption = resumption;
        this.mayRepeat = resumption > 0;
        this.nextStep = firstStep;
        this.hub = hub;
        this.attempt = attempt;
        this.term = term;
        this.open = new ReplyCollector(new Stamp(attempt, 0, 0), Set.of());
    }

    AttemptId attempt() {
        return attempt;
    }

    long term() {
        return term;
    }

    long termAt(SiteId site) {
        return hub.member(site).termHere(term);
    }

    int resumption() {
        return resumption;
    }

    /**
     * Takes up the step numbers and the traffic where earlier leaders left them.
     *
     * @param stepsSeen by the sites, which also know of the steps that came after the ledger last heard of the attempt
     */
    void continueFrom(Federation.Traffic stored, long stepsSeen) {
        long made = Math.max(stored.roundTrips(), stepsSeen);
        nextStep = Math.max(nextStep, made);
        tries.add(made);
        bytesFrom.add(stored.bytesFromSites());
        bytesTo.add(stored.bytesToSites());
    }

    /** For how long a site may be silent before a round trip that needs it fails. */
    void waitAtMost(Duration silence) {
        patience = silence;
    }

    void giveUpIfLost(Member member) {
        if (member.silence().outlasts(patience)) {
            open.unreachable(member.site());
        }
    }

    /** The try that is under way, or else the last one. */
    ReplyCollector open() {
        return open;
    }

    /** No reply matches the new stamp. The sites that owed one are still what the attempt is waiting for. */
    void dropLastAnswers() {
        mayRepeat = true;
        open = new ReplyCollector(new Stamp(attempt, 0, 0), Set.copyOf(open.owing()));
    }

    /** Whether a step may ask what an earlier one did: after a change of leader, a suspension, or a site's loss of its values. */
    boolean mayRepeat() {
        return mayRepeat;
    }

    boolean hasAsked(SiteId site) {
        return asked.contains(site);
    }

    /** From now on every beat claims the version, so that the site pins it again after a restart. */
    void pinned(SiteId site, DataVersion version) {
        basis.add(site, version);
    }

    Optional<DataVersion> versionAt(SiteId site) {
        return basis.versionAt(site);
    }

    RowBasis basis() {
        return basis;
    }

    void requireBasis() {
        basis.require(hub.members());
    }

    Duration patience() {
        return patience;
    }

    long sessionsOf(SiteId site) {
        return hub.member(site).sessions();
    }

    Federation.Traffic traffic() {
        return new Federation.Traffic(tries.sum(), bytesFrom.sum(), bytesTo.sum());
    }

    void take(SiteReply reply) {
        bytesFrom.add(reply.bytes());
        if (reply.outcome() instanceof SiteReply.Answered answered
                && answered.answers().stream().anyMatch(Answer.Forgotten.class::isInstance)) {
            mayRepeat = true;
        }
        open.offer(reply);
    }

    /**
     * A site that is busy is asked again under the same try, while the others work. A new try would have them all compute
     * again, and would end only if all happened to have room at once.
     *
     * <p>No outcome in the result is {@link SiteReply.Busy} or {@link SiteReply.CopyLost}.
     */
    ReplyCollector.Complete make(Set<SiteId> sites, Request request) throws InterruptedException {
        return make(sites, request, false, _ -> {});
    }

    /**
     * The same for sites that work with each other, and so must all start again if one is busy.
     *
     * @param turnedAway is told each time which sites were
     */
    ReplyCollector.Complete makeTogether(Set<SiteId> sites, Consumer<List<SiteId>> turnedAway, Request request)
            throws InterruptedException {
        return make(sites, request, true, turnedAway);
    }

    private ReplyCollector.Complete make(
            Set<SiteId> sites, Request request, boolean together, Consumer<List<SiteId>> turnedAway)
            throws InterruptedException {
        long step = nextStep++;
        asked.addAll(sites);
        breaks.clear();
        Set<SiteId> inFull = new HashSet<>();
        Request waiting = (site, stamp, full, mirror) ->
                request.keepingPlace(site, stamp).orElseGet(() -> request.to(site, stamp, full, mirror));
        int broken = 0;
        for (int tryNumber = 1; broken < MAX_BROKEN_TRIES && tryNumber < Resumption.TRIES_PER_LEADER; tryNumber++) {
            Stamp stamp = new Stamp(attempt, step, resumption * Resumption.TRIES_PER_LEADER + tryNumber);
            ReplyCollector collector = begin(stamp, sites, request.beginTry());
            send(stamp, sites, request, inFull);
            long sentAt = hub.clock().nanos();
            for (int asks = 1; !together && collector.await() instanceof ReplyCollector.Deferred; asks++) {
                Set<SiteId> inviting = collector.takeInviting();
                if (inviting.isEmpty()) {
                    backOff(asks);
                    send(stamp, collector.takeTurnedAway(), waiting, inFull);
                } else {
                    backOff(1);
                    send(stamp, inviting, request, inFull);
                }
            }
            switch (collector.await()) {
                case ReplyCollector.Complete complete -> {
                    if (stands(complete, inFull)) {
                        requireBasis();
                        return complete;
                    }
                }
                case ReplyCollector.Deferred _ -> {
                    callOff(stamp, collector.owing());
                    turnedAway.accept(sites.stream().filter(collector::wasBusy).toList());
                    backOff(tryNumber);
                }
                case ReplyCollector.Broken(SiteId site) -> {
                    broken++;
                    countBreak(site, collector, sentAt);
                }
                case ReplyCollector.Unreachable(SiteId site) -> throw RoundTripFailures.unreachable(site, patience);
                case ReplyCollector.Deposed _ -> throw RoundTripFailures.deposed();
            }
        }
        throw new LarkspurException(
                ErrorCode.LIMIT_EXCEEDED,
                "one round trip had to be tried again too often, with " + broken + " broken links",
                "Report this to the consortium's operator.");
    }

    /** A site that keeps coming back, but never with the answer, is as good as unreachable. To be busy is an answer. */
    private void countBreak(SiteId site, ReplyCollector collector, long sentAt) {
        if (collector.wasBusy(site)) {
            breaks.remove(site);
        } else if (breaks.computeIfAbsent(site, _ -> new FutileTries(hub.clock(), FutileTries.MOST_OF_A_ROUND_TRIP))
                .add(sentAt)) {
            throw RoundTripFailures.keepsBreaking(site);
        }
    }

    /** Whether the replies can be used. If a confirmed table has no copy here, its site joins {@code inFull} instead. */
    private static boolean stands(ReplyCollector.Complete complete, Set<SiteId> inFull) {
        List<SiteId> lost = complete.outcomes().keySet().stream()
                .filter(site -> complete.outcomes().get(site) instanceof SiteReply.CopyLost)
                .toList();
        boolean blameless = complete.outcomes().containsValue(new SiteReply.CopyLost(true));
        if (!lost.isEmpty() && !inFull.addAll(lost) && !blameless) {
            throw RoundTripFailures.misbehaved(lost.getFirst());
        }
        return lost.isEmpty();
    }

    /** Why the attempt is held up, if it is for more than a pass and a round trip. */
    Optional<String> waitingFor() {
        List<String> reasons = new ArrayList<>();
        ReplyCollector collector = open;
        for (SiteId site : collector.owing()) {
            Optional<Absence> absence = hub.member(site).absence();
            if (absence.isPresent()) {
                reasons.add(absence.get().toString());
            } else if (collector.wasBusy(site)) {
                reasons.add(site + ", which has too much work in hand");
            } else if (breaks.containsKey(site)) {
                reasons.add(site + ", which was asked again since its link broke");
            }
        }
        return reasons.isEmpty() ? Optional.empty() : Optional.of(String.join("; ", reasons));
    }

    void close() {
        hub.forget(this);
        if (hub.hasEnded(term)) {
            return;
        }
        for (SiteId site : asked) {
            ByteString close = Wire.ToSite.newBuilder()
                    .setClose(Wire.Close.newBuilder().setTerm(termAt(site)).setAttempt(Identifiers.encode(attempt)))
                    .build()
                    .toByteString();
            hub.member(site).send(_ -> close);
        }
        asked.clear();
    }

    /**
     * The collector is in place before anything is checked or sent. So whatever happens to a link, a site or the leadership
     * is either seen here, or reported to the collector.
     */
    private ReplyCollector begin(Stamp stamp, Set<SiteId> sites, ReplyCollector.Intake intake)
            throws InterruptedException {
        ReplyCollector collector = new ReplyCollector(stamp, sites, intake);
        open = collector;
        if (Thread.interrupted() || hub.term() != term) {
            throw RoundTripFailures.deposed();
        }
        requireReachable(sites);
        tries.increment();
        return collector;
    }

    void requireReachable(Set<SiteId> sites) {
        sites.forEach(site -> hub.member(site).requireReachable(patience));
    }

    private void send(Stamp stamp, Set<SiteId> sites, Request request, Set<SiteId> inFull) {
        Wire.Stamp wireStamp = Identifiers.encode(stamp);
        ByteString mark = stamp.step() < MOST_SHORT_STEPS && hub.isShort(attempt) ? IS_SHORT : ByteString.EMPTY;
        for (SiteId site : sites) {
            bytesTo.add(hub.member(site)
                    .send(mirror -> request.to(site, wireStamp, inFull.contains(site), mirror)
                            .concat(mark)));
        }
    }

    /** A site that kept this try would have no room for the next, and two sites could then be busy by turns for ever. */
    private void callOff(Stamp stamp, List<SiteId> sites) {
        ByteString message = Wire.ToSite.newBuilder()
                .setCallOff(Identifiers.encode(stamp))
                .build()
                .toByteString();
        sites.forEach(site -> bytesTo.add(hub.member(site).send(_ -> message)));
    }

    private void backOff(int asks) throws InterruptedException {
        for (int tick = Math.min(asks, MAX_BACKOFF_TICKS); tick > 0; tick--) {
            hub.awaitTick();
        }
    }
}
