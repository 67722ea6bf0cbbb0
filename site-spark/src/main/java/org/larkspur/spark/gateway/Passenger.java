package org.larkspur.spark.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.site.gate.Verdict;
import org.larkspur.site.memory.Shard;
import org.larkspur.site.scan.Census;
import org.larkspur.site.scan.Declined;
import org.larkspur.site.scan.Divisible;
import org.larkspur.site.scan.Lap;
import org.larkspur.site.scan.Request;
import org.larkspur.spark.wire.Outcome;
import org.larkspur.spark.wire.Parcels;
import org.larkspur.spark.wire.Ticket;

/** A rider that waits in the gateway while its twins go round. */
record Passenger<F>(Request request, Cohort cohort, Divisible<F> rider, CompletableFuture<Lap> done) {
    Ticket ticket(Guests guests) {
        return new Ticket(
                guests.numberOf(request.kept()),
                request.attempt(),
                request.analyst(),
                request.snapshot().version(),
                request.rules(),
                request.kept().inventory(),
                request.cancellable(),
                Parcels.pack(new Ticket.Trip(cohort, rider.errand())));
    }

    /**
     * Ends the lap with one outcome from each shard. The rider is given all of them or none.
     *
     * @return false if the lap is still to be taken
     */
    boolean arrive(List<Outcome> outcomes) {
        List<Outcome.Found> found = new ArrayList<>();
        for (Outcome outcome : outcomes) {
            switch (outcome) {
                case Outcome.Found one -> found.add(one);
                case Outcome.Stopped(Verdict verdict) -> {
                    done.completeExceptionally(
                            verdict instanceof Verdict.Refused(Refusal refusal)
                                    ? Declined.because(refusal)
                                    : Declined.forgotten());
                    return true;
                }
                case Outcome.Unfinished _ -> {
                    return false;
                }
            }
        }
        try {
            done.complete(addUp(found));
        } catch (RuntimeException e) {
            done.completeExceptionally(e);
        }
        return true;
    }

    @SuppressWarnings("unchecked")
    private Lap addUp(List<Outcome.Found> found) {
        Census census = found.stream()
                .map(Outcome.Found::census)
                .reduce((sum, more) -> sum.plus(more, request.rules()))
                .orElseThrow();
        if (census.rows() != request.table(cohort.base()).rows()) {
            throw new IllegalStateException("the shards do not add up to the table");
        }
        found.forEach(shard -> rider.absorb((F) shard.findings()));
        return census.lap(request.rules(), Shard.WHOLE);
    }
}
