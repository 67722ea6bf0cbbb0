package org.larkspur.site.gateway;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.larkspur.algebra.catalog.MaskedTerms;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.gate.Declined;
import org.larkspur.gate.Verdict;
import org.larkspur.protocol.Wire;
import org.larkspur.site.boundary.Purpose;
import org.larkspur.site.masked.Assignment;
import org.larkspur.site.masked.MaskedJoins;

/** One session's steps that have to do with masked products. */
final class MaskedSteps {
    private final String coordinator;
    private final MaskedJoins joins;
    private final Condition site;
    private final Outbox outbox;

    /** For each attempt that is building a product, its newest try. An older one is of no use to anyone. */
    private final Map<AttemptId, Assignment> running = new ConcurrentHashMap<>();

    MaskedSteps(String coordinator, MaskedJoins joins, Condition site, Outbox outbox) {
        this.coordinator = coordinator;
        this.joins = joins;
        this.site = site;
        this.outbox = outbox;
    }

    Optional<MaskedTerms> terms() {
        return joins.terms();
    }

    /** Why the step is refused before a row is read, if it is. */
    Optional<Refusal> objectionTo(Wire.Step step, Purpose purpose, Work work) {
        if (!step.hasDeal()) {
            return step.getReusesCount() == 0
                    ? Optional.empty()
                    : step.getReusesList().stream()
                            .flatMap(reuse -> joins.objectionTo(reuse).stream())
                            .findFirst();
        }
        try {
            return joins.exchangesWith(
                            Assignment.of(purpose, step.getDeal(), work).peer())
                    ? Optional.empty()
                    : Optional.of(Refusal.NOT_OPTED_IN);
        } catch (IllegalArgumentException malformed) {
            return Optional.of(Refusal.MALFORMED);
        }
    }

    void start(Assignment assignment, Lease lease, CompletableFuture<List<Verdict>> verdicts) {
        AttemptId attempt = assignment.stamp().attempt();
        running.put(attempt, assignment);
        BooleanSupplier wanted =
                () -> assignment.equals(running.get(attempt)) && !lease.hasEnded() && !outbox.isClosed();
        var _ = joins.multiply(assignment, verdicts.thenApply(List::getFirst), wanted)
                .whenComplete((share, failure) -> {
                    boolean due = wanted.getAsBoolean();
                    running.remove(attempt, assignment);
                    if (!site.mayServe()) {
                        outbox.close();
                    } else if (due) {
                        outbox.post(
                                failure == null
                                        ? Dispatch.share(coordinator, assignment, share)
                                        : excuse(assignment, failure));
                    }
                });
    }

    private Dispatch excuse(Assignment assignment, Throwable failure) {
        Purpose purpose = assignment.purpose();
        return failure instanceof CancellationException
                ? Dispatch.busy(coordinator, new Purpose(purpose.analyst(), assignment.stamp(), purpose.version()))
                : Dispatch.refusal(coordinator, assignment, (Refusal)
                        Declined.verdictOf(failure).answer());
    }
}
