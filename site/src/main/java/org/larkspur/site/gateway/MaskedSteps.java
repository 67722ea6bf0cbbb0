package org.larkspur.site.gateway;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.catalog.MaskedTerms;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.Stamp;
import org.larkspur.gate.Declined;
import org.larkspur.gate.Verdict;
import org.larkspur.protocol.Wire;
import org.larkspur.site.boundary.Purpose;

/** One session's steps that have to do with masked products. */
final class MaskedSteps {
    private final String coordinator;
    private final Optional<MaskedExchange> joins;
    private final SiteStatus site;
    private final Outbox outbox;

    /** For each attempt that is building a product, its newest try. An older one is of no use to anyone. */
    private final Map<AttemptId, Stamp> running = new ConcurrentHashMap<>();

    MaskedSteps(String coordinator, Optional<MaskedExchange> joins, SiteStatus site, Outbox outbox) {
        this.coordinator = coordinator;
        this.joins = joins;
        this.site = site;
        this.outbox = outbox;
    }

    Optional<MaskedTerms> terms() {
        return joins.flatMap(MaskedExchange::terms);
    }

    /** Why the step is refused before a row is read, if it is. */
    Optional<Refusal> objectionTo(Wire.Step step, Purpose purpose, Work work) {
        if (!step.hasDeal() && step.getReusesCount() == 0) {
            return Optional.empty();
        }
        return joins.isEmpty() ? Optional.of(Refusal.NOT_OPTED_IN) : joins.get().objectionTo(step, purpose, work);
    }

    void start(Wire.Deal deal, Purpose purpose, Work work, Lease lease, CompletableFuture<List<Verdict>> verdicts) {
        Stamp stamp = purpose.stamp();
        Purpose logged = MaskedExchange.logged(purpose, deal);
        Lineage side = work.fragments().getFirst().lineage();
        running.put(stamp.attempt(), stamp);
        BooleanSupplier wanted =
                () -> stamp.equals(running.get(stamp.attempt())) && !lease.hasEnded() && !outbox.isClosed();
        var _ = joins.orElseThrow()
                .multiply(deal, purpose, work, verdicts.thenApply(List::getFirst), wanted)
                .whenComplete((share, failure) -> {
                    boolean due = wanted.getAsBoolean();
                    running.remove(stamp.attempt(), stamp);
                    if (!site.mayServe()) {
                        outbox.close();
                    } else if (due) {
                        outbox.post(
                                failure == null
                                        ? OutgoingMessage.share(coordinator, stamp, logged, side, share)
                                        : refusal(purpose, logged, failure));
                    }
                });
    }

    private OutgoingMessage refusal(Purpose purpose, Purpose logged, Throwable failure) {
        return failure instanceof CancellationException
                ? OutgoingMessage.busy(coordinator, purpose)
                : OutgoingMessage.refusal(coordinator, purpose.stamp(), logged, (Refusal)
                        Declined.verdictOf(failure).answer());
    }
}
