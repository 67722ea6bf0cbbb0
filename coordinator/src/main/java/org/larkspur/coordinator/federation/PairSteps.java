package org.larkspur.coordinator.federation;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.masked.Dealer;
import org.larkspur.coordinator.masked.Pairing;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.EncodedWork;
import org.larkspur.protocol.codec.WorkEncoder;
import org.larkspur.protocol.masked.CpuThrottle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has a pairing's two sites work with each other, and tries again until one refuses or both send a share of the same try. */
final class PairSteps {
    private static final Logger LOG = LoggerFactory.getLogger(PairSteps.class);

    private static final int MOST_TRIES = 1000;

    /** One try, of one or more calls of {@link #ask}. */
    interface Try {
        Replies make() throws InterruptedException;
    }

    /** What a site is dealt for a round trip. The two sites get the same stamp, and a repeated round trip has a new one. */
    interface Deals {
        Wire.Deal to(Pairing.Party party, Wire.Stamp stamp);
    }

    /** These are about the rows that the two sites share. A job can do without those by leaving out the caller, and not the host. */
    private static final Set<Refusal> OF_THE_PAIR =
            Set.of(Refusal.UNCERTIFIED_CELL, Refusal.UNCERTIFIED_SUM, Refusal.FEW_SHARED_ROWS);

    record Refused(SiteId site, Refusal refusal) {}

    /** The two sites' replies under one stamp. */
    record Replies(Pairing pairing, Map<SiteId, SiteReply.Outcome> outcomes) {
        /** A site that refuses hangs up, so its peer can only say that it lost it. */
        Optional<Refused> refusal() {
            return outcomes.entrySet().stream()
                    .flatMap(reply -> reply.getValue() instanceof SiteReply.Refused(Refusal refusal)
                            ? Stream.of(new Refused(
                                    OF_THE_PAIR.contains(refusal)
                                            ? pairing.caller().site()
                                            : reply.getKey(),
                                    refusal))
                            : Stream.empty())
                    .findFirst();
        }

        /** Supplies serve one try, so a second order means that the try broke off. */
        boolean areShares() {
            return refusal().isEmpty()
                    && !isLost()
                    && !shareOf(pairing.caller()).hasOrder();
        }

        Wire.Share shareOf(Pairing.Party party) {
            if (outcomes.get(party.site()) instanceof SiteReply.Shared(DataVersion version, Wire.Share share)
                    && version.equals(party.version())) {
                return share;
            }
            throw RoundTripFailures.misbehaved(party.site());
        }

        private boolean isLost() {
            return outcomes.values().stream().anyMatch(SiteReply.PeerLost.class::isInstance);
        }

        /** Since both sites last heard each other. Empty unless both did in this try. */
        private Optional<Duration> silence() {
            List<Optional<Duration>> silences = outcomes.values().stream()
                    .map(reply ->
                            reply instanceof SiteReply.PeerLost lost ? lost.silence() : Optional.of(Duration.ZERO))
                    .toList();
            return silences.contains(Optional.empty())
                    ? Optional.empty()
                    : silences.stream().flatMap(Optional::stream).max(Comparator.naturalOrder());
        }

        /** The shorter of the two sites' counts, so that neither can end the other's jobs early. */
        private Duration apart() {
            return outcomes.values().stream()
                    .map(reply -> reply instanceof SiteReply.PeerLost lost ? lost.apart() : Duration.ZERO)
                    .min(Comparator.naturalOrder())
                    .orElseThrow();
        }
    }

    private final Hub hub;
    private final RoundTrips trips;
    private final Pairing pairing;
    private final StepAuthor author;
    private final CpuThrottle throttle;
    private final BuildPrecedence.Turn turn;
    private Wire.Stamp askedUnder = Wire.Stamp.getDefaultInstance();
    private long askedAt;
    private Duration connectWithin = Duration.ZERO;

    PairSteps(
            Hub hub,
            RoundTrips trips,
            Pairing pairing,
            StepAuthor author,
            CpuThrottle throttle,
            BuildPrecedence.Turn turn) {
        this.hub = hub;
        this.trips = trips;
        this.pairing = pairing;
        this.author = author;
        this.throttle = throttle;
        this.turn = turn;
    }

    static LarkspurException sharesDoNotAddUp(Pairing pairing) {
        return new LarkspurException(
                ErrorCode.INTERNAL,
                "the shares of %s and %s do not add up to a product"
                        .formatted(pairing.caller().site(), pairing.host().site()),
                "Report this to the consortium's operator.");
    }

    /**
     * Places are held only during a try, so a pair whose link is down keeps no other pair waiting.
     *
     * @return a refusal or two shares, or else nothing, if the sites have been given up
     */
    Optional<Replies> untilSettled(BuildPlaces places, PeerOutage outage, Try once) throws InterruptedException {
        FutileTries futile = new FutileTries(hub.clock(), FutileTries.MOST_OF_A_BUILD);
        long begun = hub.clock().nanos();
        for (int tries = 0; tries < MOST_TRIES && !outage.wasGivenUpSince(begun); ) {
            Optional<Replies> replies = tryIfDue(places, outage, once);
            if (replies.isEmpty()) {
                hub.awaitTick();
                continue;
            }
            tries++;
            if (replies.get().refusal().isPresent() || replies.get().areShares()) {
                return replies;
            }
            if (outage.wasGivenUpSince(begun) || (!isTimedAsAnOutage(replies.get()) && futile.add(askedAt))) {
                break;
            }
            LOG.info(
                    "{} and {} lost each other, and will start again",
                    pairing.caller().site(),
                    pairing.host().site());
            for (long ticks = outage.ticksOfPause(askedAt); ticks > 0; ticks--) {
                hub.awaitTick();
            }
        }
        return Optional.empty();
    }

    Wire.Anchor anchorOf(SiteId dealer) {
        return Optional.ofNullable(hub.formerAnchors().get(dealer))
                .map(Anchor::encode)
                .orElse(Wire.Anchor.getDefaultInstance());
    }

    /** @throws IllegalArgumentException if the lender's reply has no line of a log */
    void anchor(SiteId dealer, Replies replies) {
        Wire.Anchor head = replies.shareOf(pairing.caller()).getDealersLog();
        if (head.getSeq() > 0) {
            hub.anchorDealer(dealer, Anchor.decode(head));
        }
    }

    /** Sites that must count in secret first order supplies, and are asked again. */
    Replies ask(Function<Pairing.Party, Fragment> sides, Deals deals) throws InterruptedException {
        Replies replies = ask(sides, deals, Map.of());
        if (replies.refusal().isPresent() || replies.isLost() || replies.areShares()) {
            return replies;
        }
        return ask(
                sides,
                deals,
                Dealer.supply(
                        pairing,
                        replies.shareOf(pairing.caller()).getOrder(),
                        replies.shareOf(pairing.host()).getOrder(),
                        throttle));
    }

    /** During an outage one build tries the link for all. It takes no places, since a wait for them would stop the clock. */
    private Optional<Replies> tryIfDue(BuildPlaces places, PeerOutage outage, Try once) throws InterruptedException {
        if (waitsForASite()) {
            return Optional.empty();
        } else if (!outage.lasts()) {
            if (turn.mustGiveWay()) {
                return Optional.empty();
            }
            try (BuildPlaces.Held _ = places.take(pairing)) {
                return outage.lasts() || waitsForASite() || turn.mustGiveWay()
                        ? Optional.empty()
                        : Optional.of(tryOnce(outage, once));
            }
        } else if (!outage.beginProbe(this)) {
            return Optional.empty();
        }
        try {
            return Optional.of(tryOnce(outage, once));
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

    private Replies tryOnce(PeerOutage outage, Try once) throws InterruptedException {
        connectWithin = outage.timeToConnect();
        Replies replies = once.make();
        if (replies.refusal().isEmpty()) {
            replies.silence()
                    .ifPresentOrElse(
                            silence -> {
                                if (replies.isLost()) {
                                    outage.brokeOff(silence);
                                } else {
                                    outage.end();
                                }
                            },
                            () -> outage.couldNotConnect(askedAt, replies.apart()));
        }
        return replies;
    }

    /** Whether the two simply could not connect, which {@link PeerOutage} sets a limit to. */
    private boolean isTimedAsAnOutage(Replies replies) {
        return replies.silence().isEmpty() && !hub.clock().hasPassed(PeerOutage.LAPSES, askedAt);
    }

    private Replies ask(Function<Pairing.Party, Fragment> sides, Deals deals, Map<SiteId, Wire.Supplies> supplies)
            throws InterruptedException {
        Map<SiteId, Pairing.Party> parties =
                pairing.parties().stream().collect(Collectors.toMap(Pairing.Party::site, party -> party));
        Map<SiteId, Work> work = new HashMap<>();
        parties.forEach((site, party) -> work.put(site, new Work(List.of(sides.apply(party)), Set.of())));
        Map<SiteId, EncodedWork> encoded = new WorkEncoder().encode(work);
        ReplyCollector.Complete complete =
                trips.makeTogether(parties.keySet(), turn::turnedAwayBy, (site, stamp, _, mirror) -> {
                    Wire.Step.Builder head = head(parties.get(site), stamp, deals);
                    Optional.ofNullable(supplies.get(site)).ifPresent(head.getDealBuilder()::setSupplies);
                    return encoded.get(site).message(head, mirror);
                });
        return new Replies(pairing, complete.outcomes());
    }

    private Wire.Step.Builder head(Pairing.Party party, Wire.Stamp stamp, Deals deals) {
        if (!stamp.equals(askedUnder)) {
            askedUnder = stamp;
            askedAt = hub.clock().nanos();
        }
        return author.step(false)
                .setTerm(trips.termAt(party.site()))
                .setStamp(stamp)
                .setVersion(party.version().name())
                .setDeal(deals.to(party, stamp).toBuilder().setConnectMillis((int) connectWithin.toMillis()));
    }
}
