package org.larkspur.spark.gateway;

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

/** A rider that waits in the gateway while its deputies go round. */
record Passenger<F>(
        Guests.Guest guest, Request request, Cohort cohort, Divisible<F> rider, CompletableFuture<Lap> done) {
    Ticket ticket() {
        return new Ticket(
                guest.number(),
                guest.cut(),
                request.attempt(),
                request.analyst(),
                request.snapshot().version(),
                request.rules(),
                request.kept().inventory(),
                request.cancellable(),
                Parcels.pack(new Ticket.Trip(cohort, rider.errand())));
    }

    /** Ends the lap with one outcome from each shard, none of them unfinished. The rider is given all or none. */
    void arrive(List<Outcome> outcomes) {
        try {
            done.complete(addUp(outcomes.stream().map(Passenger::found).toList()));
        } catch (RuntimeException | OutOfMemoryError e) {
            done.completeExceptionally(e);
        }
    }

    /** Ends the lap as one that the rider takes itself. */
    void follow(CompletableFuture<Lap> lap) {
        lap.whenComplete((whole, failure) -> {
            if (failure == null) {
                done.complete(whole);
            } else {
                done.completeExceptionally(failure);
            }
        });
    }

    private static Outcome.Found found(Outcome outcome) {
        return switch (outcome) {
            case Outcome.Found found -> found;
            case Outcome.Stopped(Verdict.Refused(Refusal refusal)) -> throw Declined.because(refusal);
            case Outcome.Stopped _ -> throw Declined.forgotten();
            case Outcome.Unfinished _ -> throw new IllegalArgumentException("a shard is missing");
        };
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
