package org.larkspur.coordinator.federation;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.masked.Dealer;
import org.larkspur.coordinator.masked.Pairing;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.EncodedWork;
import org.larkspur.protocol.codec.WorkEncoder;
import org.larkspur.protocol.masked.CpuThrottle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One pairing's round trip to its two sites, tried again with fresh masks until both send a share of the same try. */
final class MaskedBuild {
    private static final Logger LOG = LoggerFactory.getLogger(MaskedBuild.class);

    private static final int MOST_TRIES = 1000;

    private final Hub hub;
    private final RoundTrips trips;
    private final Pairing pairing;
    private final StepAuthor author;
    private final JobId job;
    private final CpuThrottle throttle;
    private final BuildPrecedence.Turn turn;
    private Optional<Dealer> dealer = Optional.empty();
    private Wire.Stamp dealtFor = Wire.Stamp.getDefaultInstance();
    private long dealtAt;
    private Duration connectWithin = Duration.ZERO;

    /** @param job in whose name the sites log what they send */
    MaskedBuild(
            Hub hub,
            RoundTrips trips,
            Pairing pairing,
            StepAuthor author,
            JobId job,
            CpuThrottle throttle,
            BuildPrecedence.Turn turn) {
        this.hub = hub;
        this.trips = trips;
        this.pairing = pairing;
        this.author = author;
        this.job = job;
        this.throttle = throttle;
        this.turn = turn;
    }

    /** Places are held only during a try, so a pair whose link is down keeps no other pair waiting. */
    Outcome run(BuildPlaces places, PeerOutage outage) throws InterruptedException {
        try {
            return tryUntilSettled(places, outage);
        } catch (IllegalArgumentException | ArithmeticException e) {
            throw new LarkspurException(
                    ErrorCode.INTERNAL,
                    "the shares of %s and %s do not add up to a product"
                            .formatted(pairing.caller().site(), pairing.host().site()),
                    "Report this to the consortium's operator.");
        } finally {
            dealer.ifPresent(Dealer::close);
        }
    }

    private Outcome tryUntilSettled(BuildPlaces places, PeerOutage outage) throws InterruptedException {
        FutileTries futile = new FutileTries(hub.clock(), FutileTries.MOST_OF_A_BUILD);
        long begun = hub.clock().nanos();
        for (int tries = 0; tries < MOST_TRIES && !outage.wasGivenUpSince(begun); ) {
            Optional<Map<SiteId, SiteReply.Outcome>> replies = tryIfDue(places, outage);
            if (replies.isEmpty()) {
                hub.awaitTick();
                continue;
            }
            tries++;
            Optional<Outcome> outcome = outcomeOf(replies.get());
            if (outcome.isPresent()) {
                return outcome.get();
            }
            dealer.ifPresent(Dealer::close);
            if (outage.wasGivenUpSince(begun) || (!isTimedAsAnOutage(replies.get()) && futile.add(dealtAt))) {
                break;
            }
            LOG.info(
                    "{} and {} lost each other, and will start again",
                    pairing.caller().site(),
                    pairing.host().site());
            for (long ticks = outage.ticksOfPause(dealtAt); ticks > 0; ticks--) {
                hub.awaitTick();
            }
        }
        return new Refused(pairing.caller().site(), Refusal.PEER_LOST);
    }

    /** During an outage one build tries the link for all. It takes no places, since a wait for them would stop the clock. */
    private Optional<Map<SiteId, SiteReply.Outcome>> tryIfDue(BuildPlaces places, PeerOutage outage)
            throws InterruptedException {
        if (waitsForASite()) {
            return Optional.empty();
        } else if (!outage.lasts()) {
            if (turn.mustGiveWay()) {
                return Optional.empty();
            }
            try (BuildPlaces.Held _ = places.take(pairing)) {
                return outage.lasts() || waitsForASite() || turn.mustGiveWay()
                        ? Optional.empty()
                        : Optional.of(tryOnce(outage));
            }
        } else if (!outage.beginProbe(this)) {
            return Optional.empty();
        }
        try {
            return Optional.of(tryOnce(outage));
        } finally {
            outage.endProbe(this);
        }
    }

    /** Not for one that is unreachable, for which a try fails at once. */
    private boolean waitsForASite() {
        List<FailureDetector> silences = pairing.parties().stream()
                .map(party -> hub.member(party.site()).silence())
                .toList();
        return silences.stream().anyMatch(FailureDetector::isLate)
                && silences.stream().noneMatch(FailureDetector::isUnreachable);
    }

    private Map<SiteId, SiteReply.Outcome> tryOnce(PeerOutage outage) throws InterruptedException {
        connectWithin = outage.timeToConnect();
        Map<SiteId, SiteReply.Outcome> replies = step();
        if (refusalIn(replies).isEmpty()) {
            silenceIn(replies)
                    .ifPresentOrElse(
                            silence -> {
                                if (isLost(replies)) {
                                    outage.brokeOff(silence);
                                } else {
                                    outage.end();
                                }
                            },
                            () -> outage.couldNotConnect(dealtAt, apartIn(replies)));
        }
        return replies;
    }

    /** Whether the two simply could not connect, which {@link PeerOutage} sets a limit to. */
    private boolean isTimedAsAnOutage(Map<SiteId, SiteReply.Outcome> replies) {
        return silenceIn(replies).isEmpty() && !hub.clock().hasPassed(PeerOutage.LAPSES, dealtAt);
    }

    private static boolean isLost(Map<SiteId, SiteReply.Outcome> replies) {
        return replies.values().stream().anyMatch(SiteReply.PeerLost.class::isInstance);
    }

    /** Since both sites last heard each other. Empty unless both did in this try. */
    private static Optional<Duration> silenceIn(Map<SiteId, SiteReply.Outcome> replies) {
        List<Optional<Duration>> silences = replies.values().stream()
                .map(reply -> reply instanceof SiteReply.PeerLost lost ? lost.silence() : Optional.of(Duration.ZERO))
                .toList();
        return silences.contains(Optional.empty())
                ? Optional.empty()
                : silences.stream().flatMap(Optional::stream).max(Comparator.naturalOrder());
    }

    /** The shorter of the two sites' counts, so that neither can end the other's jobs early. */
    private static Duration apartIn(Map<SiteId, SiteReply.Outcome> replies) {
        return replies.values().stream()
                .map(reply -> reply instanceof SiteReply.PeerLost lost ? lost.apart() : Duration.ZERO)
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }

    sealed interface Outcome {}

    record Built(MomentTable table) implements Outcome {}

    record Refused(SiteId site, Refusal refusal) implements Outcome {}

    /** Sites that must count in secret first order supplies, and are asked again. */
    private Map<SiteId, SiteReply.Outcome> step() throws InterruptedException {
        Map<SiteId, SiteReply.Outcome> replies = ask(Map.of());
        if (refusalIn(replies).isPresent()
                || isLost(replies)
                || !shareOf(pairing.caller(), replies).hasOrder()) {
            return replies;
        }
        dealer.ifPresent(Dealer::close);
        return ask(Dealer.supply(
                pairing,
                shareOf(pairing.caller(), replies).getOrder(),
                shareOf(pairing.host(), replies).getOrder(),
                throttle));
    }

    private Map<SiteId, SiteReply.Outcome> ask(Map<SiteId, Wire.Supplies> supplies) throws InterruptedException {
        Map<SiteId, Pairing.Party> parties =
                pairing.parties().stream().collect(Collectors.toMap(Pairing.Party::site, party -> party));
        Map<SiteId, Work> work = new HashMap<>();
        parties.forEach((site, party) -> work.put(site, new Work(List.of(party.side()), Set.of())));
        Map<SiteId, EncodedWork> encoded = new WorkEncoder().encode(work);
        return trips.makeTogether(parties.keySet(), turn::turnedAwayBy, (site, stamp, _, mirror) -> {
                    Wire.Step.Builder head = head(parties.get(site), stamp);
                    Optional.ofNullable(supplies.get(site)).ifPresent(head.getDealBuilder()::setSupplies);
                    return encoded.get(site).message(head, mirror);
                })
                .outcomes();
    }

    /** Empty if the try broke off. Supplies serve one try, so a second order means that too. */
    private Optional<Outcome> outcomeOf(Map<SiteId, SiteReply.Outcome> replies) throws InterruptedException {
        Optional<Outcome> refused = refusalIn(replies);
        if (refused.isPresent() || isLost(replies)) {
            return refused;
        }
        Wire.Share callers = shareOf(pairing.caller(), replies);
        return callers.hasOrder()
                ? Optional.empty()
                : Optional.of(new Built(dealer.orElseThrow().open(callers, shareOf(pairing.host(), replies))));
    }

    /** A site that refuses hangs up, so its peer can only say that it lost it. */
    private static Optional<Outcome> refusalIn(Map<SiteId, SiteReply.Outcome> replies) {
        return replies.entrySet().stream()
                .<Outcome>flatMap(reply -> reply.getValue() instanceof SiteReply.Refused(Refusal refusal)
                        ? Stream.of(new Refused(reply.getKey(), refusal))
                        : Stream.empty())
                .findFirst();
    }

    private Wire.Step.Builder head(Pairing.Party party, Wire.Stamp stamp) {
        if (!stamp.equals(dealtFor)) {
            dealer.ifPresent(Dealer::close);
            dealer = Optional.of(new Dealer(pairing, job, throttle));
            dealtFor = stamp;
            dealtAt = hub.clock().nanos();
        }
        return author.step(false)
                .setTerm(trips.termAt(party.site()))
                .setStamp(stamp)
                .setVersion(party.version().name())
                .setDeal(dealer.orElseThrow().dealTo(party.site()).toBuilder()
                        .setConnectMillis((int) connectWithin.toMillis()));
    }

    private static Wire.Share shareOf(Pairing.Party party, Map<SiteId, SiteReply.Outcome> replies) {
        if (replies.get(party.site()) instanceof SiteReply.Shared(DataVersion version, Wire.Share share)
                && version.equals(party.version())) {
            return share;
        }
        throw RoundTripFailures.misbehaved(party.site());
    }
}
