package org.larkspur.coordinator.federation;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.masked.Dealer;
import org.larkspur.coordinator.masked.Pairing;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.EncodedWork;
import org.larkspur.protocol.codec.WorkEncoder;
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
    private final Supplier<Dealer> dealers;
    private Optional<Dealer> dealer = Optional.empty();
    private Wire.Stamp dealtFor = Wire.Stamp.getDefaultInstance();

    MaskedBuild(Hub hub, RoundTrips trips, Pairing pairing, AnalystId analyst, Supplier<Dealer> dealers) {
        this.hub = hub;
        this.trips = trips;
        this.pairing = pairing;
        this.analyst = analyst;
        this.dealers = dealers;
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
                        || hub.clock().hasPassed(Silence.UNREACHABLE, failingSince)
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

    private Outcome step() throws InterruptedException {
        Map<SiteId, Pairing.Party> parties =
                pairing.parties().stream().collect(Collectors.toMap(Pairing.Party::site, party -> party));
        Map<SiteId, Work> work = new HashMap<>();
        parties.forEach((site, party) -> work.put(site, new Work(List.of(party.side()), Set.of())));
        Map<SiteId, EncodedWork> encoded = new WorkEncoder().encode(work);
        Map<SiteId, Reply.Outcome> replies = trips.makeTogether(
                        parties.keySet(),
                        (site, stamp, _, mirror) -> encoded.get(site).message(head(parties.get(site), stamp), mirror))
                .outcomes();
        // A site that refuses hangs up, so its peer can only say that it lost it.
        Optional<Refused> refused = replies.entrySet().stream()
                .flatMap(reply -> reply.getValue() instanceof Reply.Refused(Refusal refusal)
                        ? Stream.of(new Refused(reply.getKey(), refusal))
                        : Stream.empty())
                .min(Comparator.comparing(one -> one.refusal == Refusal.PEER_LOST));
        if (refused.isPresent()) {
            return refused.get();
        }
        try {
            return new Built(
                    dealer.orElseThrow().open(shareOf(pairing.caller(), replies), shareOf(pairing.host(), replies)));
        } catch (IllegalArgumentException | ArithmeticException e) {
            throw new LarkspurException(
                    ErrorCode.INTERNAL,
                    "the shares of %s and %s do not add up to a product"
                            .formatted(pairing.caller().site(), pairing.host().site()),
                    "Report this to the consortium's operator.");
        }
    }

    private Wire.Step.Builder head(Pairing.Party party, Wire.Stamp stamp) {
        if (!stamp.equals(dealtFor)) {
            dealer.ifPresent(Dealer::close);
            dealer = Optional.of(dealers.get());
            dealtFor = stamp;
        }
        return Wire.Step.newBuilder()
                .setTerm(trips.term())
                .setStamp(stamp)
                .setAnalyst(analyst.name())
                .setVersion(party.version().name())
                .setDeal(dealer.orElseThrow().dealTo(party.site()));
    }

    private static Wire.Share shareOf(Pairing.Party party, Map<SiteId, Reply.Outcome> replies) {
        if (replies.get(party.site()) instanceof Reply.Shared(DataVersion version, Wire.Share share)
                && version.equals(party.version())) {
            return share;
        }
        throw Mishaps.misbehaved(party.site());
    }
}
