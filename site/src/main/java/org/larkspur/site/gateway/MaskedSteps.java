package org.larkspur.site.gateway;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.catalog.MaskedTerms;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.Stamp;
import org.larkspur.gate.Declined;
import org.larkspur.protocol.Wire;
import org.larkspur.site.boundary.Purpose;

/** One session's steps that have to do with masked products. */
final class MaskedSteps {
    private final String coordinator;
    private final Optional<MaskedExchange> joins;
    private final UnreachedPeers peers;
    private final SiteStatus site;
    private final Outbox outbox;

    /** For each attempt that is building a product, its newest try. An older one is of no use to anyone. */
    private final Map<AttemptId, Stamp> running = new ConcurrentHashMap<>();

    MaskedSteps(
            String coordinator, Optional<MaskedExchange> joins, UnreachedPeers peers, SiteStatus site, Outbox outbox) {
        this.coordinator = coordinator;
        this.joins = joins;
        this.peers = peers;
        this.site = site;
        this.outbox = outbox;
    }

    Optional<MaskedTerms> terms() {
        return joins.flatMap(MaskedExchange::terms);
    }

    /** Why the step is refused before a row is read, if it is. */
    Optional<Refusal> objectionTo(Wire.Step step, Purpose purpose, Work work) {
        if (!step.hasDeal()) {
            return objectionTo(step.getReusesList());
        }
        return joins.isEmpty()
                ? Optional.of(Refusal.NOT_OPTED_IN)
                : joins.get().objectionTo(step.getDeal(), purpose, work);
    }

    /** Why products that were built earlier may not be used now, if they may not. */
    Optional<Refusal> objectionTo(List<Wire.Reuse> reuses) {
        return reuses.stream()
                .map(reuse -> joins.isEmpty()
                        ? Optional.of(Refusal.NOT_OPTED_IN)
                        : joins.get().objectionTo(reuse))
                .flatMap(Optional::stream)
                .findFirst();
    }

    void start(Wire.Deal deal, Purpose purpose, Work work, Lease lease, Attempts.Running step) {
        Stamp stamp = purpose.stamp();
        Purpose logged = MaskedExchange.logged(purpose, deal);
        Lineage side = work.fragments().getFirst().lineage();
        running.put(stamp.attempt(), stamp);
        BooleanSupplier awaited =
                () -> stamp.equals(running.get(stamp.attempt())) && !lease.isAbandoned() && !outbox.isClosed();
        BooleanSupplier wanted = () -> !lease.hasEnded() && awaited.getAsBoolean();
        Permit permit = step.permit();
        Supplier<Optional<Refusal>> objectionNow =
                () -> permit.objection().or(() -> joins.orElseThrow().objectionTo(deal, purpose, work));
        long begun = peers.now();
        joins.orElseThrow().keepWhile(stamp.attempt(), () -> !lease.hasEnded());
        var _ = joins.orElseThrow()
                .multiply(deal, purpose, work, step.verdicts().thenApply(List::getFirst), wanted)
                .whenComplete((share, failure) -> {
                    boolean due = wanted.getAsBoolean();
                    boolean owed = awaited.getAsBoolean();
                    running.remove(stamp.attempt(), stamp);
                    Duration apart = noteEnd(linkOf(deal), begun, failure, due);
                    if (!site.mayServe()) {
                        outbox.close();
                    } else if (due) {
                        Optional<Refusal> objection = objectionNow.get();
                        if (objection.isPresent()) {
                            outbox.post(OutgoingMessage.refusal(coordinator, stamp, logged, objection.get()));
                        } else if (failure != null) {
                            outbox.post(refusal(purpose, logged, failure, apart));
                        } else {
                            outbox.post(
                                    OutgoingMessage.share(coordinator, stamp, logged, side, share),
                                    () -> objectionNow.get().isPresent());
                        }
                    } else if (owed) {
                        outbox.post(OutgoingMessage.busy(coordinator, purpose));
                    }
                });
    }

    void callOff(Stamp stamp) {
        running.remove(stamp.attempt(), stamp);
    }

    /** A dealer that is down says nothing of the link that a product needs. */
    private static String linkOf(Wire.Deal deal) {
        return deal.hasJoined() ? deal.getPeer() + " and a dealer" : deal.getPeer();
    }

    /** Returns how long the outage has lasted. A try that found no room, or was called off unanswered, says nothing of the link. */
    private Duration noteEnd(String peer, long begun, Throwable failure, boolean due) {
        if (failure instanceof PeerLost lost) {
            return due || lost.silence().isPresent() ? peers.lost(peer, begun, lost) : Duration.ZERO;
        } else if (!(failure instanceof CancellationException)) {
            peers.forget(peer);
        }
        return Duration.ZERO;
    }

    private OutgoingMessage refusal(Purpose purpose, Purpose logged, Throwable failure, Duration apart) {
        if (failure instanceof PeerLost lost) {
            return OutgoingMessage.peerLost(coordinator, purpose.stamp(), logged, lost.silence(), apart);
        }
        return failure instanceof CancellationException
                ? OutgoingMessage.busy(coordinator, purpose)
                : OutgoingMessage.refusal(coordinator, purpose.stamp(), logged, (Refusal)
                        Declined.verdictOf(failure).answer());
    }
}
