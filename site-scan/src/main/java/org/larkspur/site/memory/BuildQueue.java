package org.larkspur.site.memory;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.larkspur.algebra.id.AnalystId;

/**
 * Keeps the memory of the builds under way within a budget. The others wait in rounds, one build of each analyst
 * to a round, and each job that waits for a build moves it a round forward. Their steps have paid for them, which limits how many can wait.
 */
public final class BuildQueue {

    private record Ticket(AnalystId analyst, long round, long bytes, IntSupplier jobs, CompletableFuture<Void> turn) {
        long place() {
            return round - jobs.getAsInt();
        }
    }

    private final Quota budget;
    private final List<Ticket> waiting = new ArrayList<>();
    private long round;

    public BuildQueue(Quota budget) {
        this.budget = budget;
    }

    /**
     * Blocks until there is room, then runs the build. One that is larger than the budget runs alone.
     *
     * @throws CancellationException if no job waits for it by then
     */
    public <V> V run(AnalystId analyst, long bytes, IntSupplier jobs, Supplier<V> build) {
        Ticket ticket = enter(analyst, bytes, jobs);
        ticket.turn().join();
        try {
            if (jobs.getAsInt() == 0) {
                throw new CancellationException();
            }
            return build.get();
        } finally {
            leave(ticket);
        }
    }

    synchronized int waiting() {
        return waiting.size();
    }

    private synchronized Ticket enter(AnalystId analyst, long bytes, IntSupplier jobs) {
        long ahead = waiting.stream()
                .filter(other -> other.analyst().equals(analyst))
                .count();
        Ticket ticket = new Ticket(analyst, round + ahead + 1, bytes, jobs, new CompletableFuture<>());
        waiting.add(ticket);
        admit();
        return ticket;
    }

    private synchronized void leave(Ticket ticket) {
        budget.giveBack(ticket.bytes());
        admit();
    }

    private void admit() {
        while (!waiting.isEmpty()) {
            Ticket next = Collections.min(waiting, Comparator.comparingLong(Ticket::place));
            if (budget.used() == 0) {
                budget.take(next.bytes());
            } else if (!budget.tryTake(next.bytes())) {
                return;
            }
            waiting.remove(next);
            round = Math.max(round, next.round());

            next.turn().complete(null);
        }
    }
}
