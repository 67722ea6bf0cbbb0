package org.larkspur.site.moments;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Keeps the memory of the builds under way within a budget. The others wait in the order of their arrival, except that
 * each job that waits for a build moves it a few places forward.
 */
final class BuildQueue {
    private static final int PLACES_PER_JOB = 8;

    private record Ticket(long arrival, long bytes, IntSupplier jobs, CompletableFuture<Void> turn) {
        long place() {
            return arrival - (long) PLACES_PER_JOB * jobs.getAsInt();
        }
    }

    private final long budget;
    private final List<Ticket> waiting = new ArrayList<>();
    private long arrivals;
    private long used;

    BuildQueue(long budget) {
        this.budget = budget;
    }

    /** Blocks until there is room, then runs the build. One that is larger than the budget runs alone. */
    <V> V run(long bytes, IntSupplier jobs, Supplier<V> build) {
        Ticket ticket = enter(bytes, jobs);
        ticket.turn().join();
        try {
            return build.get();
        } finally {
            leave(ticket);
        }
    }

    synchronized int waiting() {
        return waiting.size();
    }

    private synchronized Ticket enter(long bytes, IntSupplier jobs) {
        Ticket ticket = new Ticket(arrivals++, bytes, jobs, new CompletableFuture<>());
        waiting.add(ticket);
        admit();
        return ticket;
    }

    private synchronized void leave(Ticket ticket) {
        used -= ticket.bytes();
        admit();
    }

    private void admit() {
        while (!waiting.isEmpty()) {
            Ticket next = Collections.min(waiting, Comparator.comparingLong(Ticket::place));
            if (used > 0 && used + next.bytes() > budget) {
                return;
            }
            waiting.remove(next);
            used += next.bytes();
            next.turn().complete(null);
        }
    }
}
