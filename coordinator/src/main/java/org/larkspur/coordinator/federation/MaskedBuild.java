package org.larkspur.coordinator.federation;

import java.util.Optional;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.masked.Dealer;
import org.larkspur.coordinator.masked.Pairing;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.masked.CpuThrottle;

/** One pairing's masked product, which the coordinator deals anew for each try. */
final class MaskedBuild {
    sealed interface Outcome {}

    record Built(MomentTable table) implements Outcome {}

    record Refused(SiteId site, Refusal refusal) implements Outcome {}

    private final PairSteps steps;
    private final Pairing pairing;
    private final JobId job;
    private final CpuThrottle throttle;
    private Optional<Dealer> dealer = Optional.empty();
    private Wire.Stamp dealtFor = Wire.Stamp.getDefaultInstance();

    /** @param job in whose name the sites log what they send */
    MaskedBuild(PairSteps steps, Pairing pairing, JobId job, CpuThrottle throttle) {
        this.steps = steps;
        this.pairing = pairing;
        this.job = job;
        this.throttle = throttle;
    }

    Outcome run(BuildPlaces places, PeerOutage outage) throws InterruptedException {
        try {
            Optional<PairSteps.Replies> settled = steps.untilSettled(places, outage, this::tryOnce);
            if (settled.isEmpty()) {
                return new Refused(pairing.caller().site(), Refusal.PEER_LOST);
            }
            PairSteps.Replies replies = settled.get();
            if (replies.refusal().orElse(null) instanceof PairSteps.Refused(SiteId site, Refusal refusal)) {
                return new Refused(site, refusal);
            }
            return new Built(
                    dealer.orElseThrow().open(replies.shareOf(pairing.caller()), replies.shareOf(pairing.host())));
        } catch (IllegalArgumentException | ArithmeticException e) {
            throw PairSteps.sharesDoNotAddUp(pairing);
        } finally {
            dealer.ifPresent(Dealer::close);
        }
    }

    private PairSteps.Replies tryOnce() throws InterruptedException {
        PairSteps.Replies replies = steps.ask(Pairing.Party::side, this::dealTo);
        if (!replies.areShares()) {
            dealer.ifPresent(Dealer::close);
        }
        return replies;
    }

    private Wire.Deal dealTo(Pairing.Party party, Wire.Stamp stamp) {
        if (!stamp.equals(dealtFor)) {
            dealer.ifPresent(Dealer::close);
            dealer = Optional.of(new Dealer(pairing, job, throttle));
            dealtFor = stamp;
        }
        return dealer.orElseThrow().dealTo(party.site());
    }
}
