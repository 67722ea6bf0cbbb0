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
import org.larkspur.algebra.id.AnalystId;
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

    /** A step that fails later than this had a working link, so the wait for the link starts anew. */
    private static final Duration WORKED = Duration.ofMinutes(2);

    private static final int MOST_STEPS = 1000;
    private static final int PAUSE_TICKS = 4;

    private final Hub hub;
    private final RoundTrips trips;
    private final Pairing pairing;
    private final AnalystId analyst;
    private final JobId job;
    private final CpuThrottle throttle;
    private Optional<Dealer> dealer = Optional.empty();
    private Wire.Stamp dealtFor = Wire.Stamp.getDefaultInstance();

    /** @param job in whose name the sites log what they send */
    MaskedBuild(Hub hub, RoundTrips trips, Pairing pairing, AnalystId analyst, JobId job, CpuThrottle throttle) {
        this.hub = hub;
        this.trips = trips;
        this.pairing = pairing;
        this.analyst = analyst;
        this.job = job;
        this.throttle = throttle;
    }

    /** Two sites that cannot reach each other get as long as one that the coordinator cannot reach. */
    Outcome run() throws InterruptedException {
        long failingSince = hub.clock().nanos();
        try {
            for (int step = 1; ; step++) {
                long start = hub.clock().nanos();
                Outcome outcome = step();
                if (hub.clock().hasPassed(WORKED, start)) {
                    failingSince = hub.clock().nanos();
                }
                if (!(outcome instanceof Refused refused && refused.refusal == Refusal.PEER_LOST)
                        || hub.clock().hasPassed(FailureDetector.UNREACHABLE, failingSince)
                        || step == MOST_STEPS) {
                    return outcome;
                }
                LOG.info(
                        "{} and {} lost each other, and will start again",
                        pairing.caller().site(),
                        pairing.host().site());
                for (int tick = 0; tick < PAUSE_TICKS; tick++) {
                    hub.awaitTick();
                }
            }
        } finally {
            dealer.ifPresent(Dealer::close);
        }
    }

    sealed interface Outcome {}

    record Built(MomentTable table) implements Outcome {}

    record Refused(SiteId site, Refusal refusal) implements Outcome {}

    /** Sites that must count in secret first order supplies, and are asked again. */
    private Outcome step() throws InterruptedException {
        try {
            Map<SiteId, SiteReply.Outcome> replies = ask(Map.of());
            if (refusalIn(replies).isEmpty()
                    && shareOf(pairing.caller(), replies).hasOrder()) {
                dealer.ifPresent(Dealer::close);
                replies = ask(Dealer.supply(
                        pairing,
                        shareOf(pairing.caller(), replies).getOrder(),
                        shareOf(pairing.host(), replies).getOrder(),
                        throttle));
            }
            return outcomeOf(replies);
        } catch (IllegalArgumentException | ArithmeticException e) {
            throw new LarkspurException(
                    ErrorCode.INTERNAL,
                    "the shares of %s and %s do not add up to a product"
                            .formatted(pairing.caller().site(), pairing.host().site()),
                    "Report this to the consortium's operator.");
        }
    }

    private Map<SiteId, SiteReply.Outcome> ask(Map<SiteId, Wire.Supplies> supplies) throws InterruptedException {
        Map<SiteId, Pairing.Party> parties =
                pairing.parties().stream().collect(Collectors.toMap(Pairing.Party::site, party -> party));
        Map<SiteId, Work> work = new HashMap<>();
        parties.forEach((site, party) -> work.put(site, new Work(List.of(party.side()), Set.of())));
        Map<SiteId, EncodedWork> encoded = new WorkEncoder().encode(work);
        return trips.makeTogether(parties.keySet(), (site, stamp, _, mirror) -> {
                    Wire.Step.Builder head = head(parties.get(site), stamp);
                    Optional.ofNullable(supplies.get(site)).ifPresent(head.getDealBuilder()::setSupplies);
                    return encoded.get(site).message(head, mirror);
                })
                .outcomes();
    }

    /** Supplies serve one try, so a second order means that a try broke off. */
    private Outcome outcomeOf(Map<SiteId, SiteReply.Outcome> replies) throws InterruptedException {
        Optional<Refused> refused = refusalIn(replies);
        if (refused.isPresent()) {
            return refused.get();
        }
        Wire.Share callers = shareOf(pairing.caller(), replies);
        return callers.hasOrder()
                ? new Refused(pairing.caller().site(), Refusal.PEER_LOST)
                : new Built(dealer.orElseThrow().open(callers, shareOf(pairing.host(), replies)));
    }

    /** A site that refuses hangs up, so its peer can only say that it lost it. */
    private static Optional<Refused> refusalIn(Map<SiteId, SiteReply.Outcome> replies) {
        return replies.entrySet().stream()
                .flatMap(reply -> reply.getValue() instanceof SiteReply.Refused(Refusal refusal)
                        ? Stream.of(new Refused(reply.getKey(), refusal))
                        : Stream.empty())
                .min(Comparator.comparing(one -> one.refusal == Refusal.PEER_LOST));
    }

    private Wire.Step.Builder head(Pairing.Party party, Wire.Stamp stamp) {
        if (!stamp.equals(dealtFor)) {
            dealer.ifPresent(Dealer::close);
            dealer = Optional.of(new Dealer(pairing, job, throttle));
            dealtFor = stamp;
        }
        return Wire.Step.newBuilder()
                .setTerm(trips.termAt(party.site()))
                .setStamp(stamp)
                .setAnalyst(analyst.name())
                .setVersion(party.version().name())
                .setDeal(dealer.orElseThrow().dealTo(party.site()));
    }

    private static Wire.Share shareOf(Pairing.Party party, Map<SiteId, SiteReply.Outcome> replies) {
        if (replies.get(party.site()) instanceof SiteReply.Shared(DataVersion version, Wire.Share share)
                && version.equals(party.version())) {
            return share;
        }
        throw RoundTripFailures.misbehaved(party.site());
    }
}
