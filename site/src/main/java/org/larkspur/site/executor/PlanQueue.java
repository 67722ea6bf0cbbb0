package org.larkspur.site.executor;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Makes one step's plans, as many at a time as the step has paid for. A plan only ever waits for plans that have begun, of
 * this step or another, so there is no deadlock.
 */
final class PlanQueue {
    /** More than this takes too long to compile on the caller's thread, which serves a link for all jobs. */
    private static final long MOST_BYTES_INLINE = 4L << 20;

    private final List<Plan> plans = new ArrayList<>();
    private final int room;
    private final BooleanSupplier cancelled;

    private record Plan(int bytes, Supplier<CompletableFuture<?>> start, CompletableFuture<Void> done) {}

    /** @param room see {@link PlanMemory#roomFor} */
    PlanQueue(long room, BooleanSupplier cancelled) {
        this.room = Math.toIntExact(room);
        this.cancelled = cancelled;
    }

    /** Returns false if the plan can never fit. */
    boolean add(long bytes, Supplier<CompletableFuture<?>> start) {
        return bytes <= room && plans.add(new Plan((int) bytes, start, new CompletableFuture<>()));
    }

    /** The future is done only when every plan is, however any of them fails. */
    CompletableFuture<Void> run() {
        CompletableFuture<Void> all =
                CompletableFuture.allOf(plans.stream().map(Plan::done).toArray(CompletableFuture[]::new));
        if (plans.stream().mapToLong(Plan::bytes).sum() <= Math.min(room, MOST_BYTES_INLINE)) {
            startInTurn();
        } else {
            Thread.ofVirtual().name("plans").start(this::startInTurn);
        }
        return all;
    }

    private void startInTurn() {
        Semaphore free = new Semaphore(room);
        for (Plan plan : plans) {
            try {
                if (cancelled.getAsBoolean()) {
                    throw new CancellationException();
                }
                start(plan, free);
            } catch (RuntimeException | Error e) {
                plan.done().completeExceptionally(e);
            }
        }
    }

    private static void start(Plan plan, Semaphore free) {
        free.acquireUninterruptibly(plan.bytes());
        var _ = CompletableFuture.completedFuture(null)
                .thenCompose(_ -> plan.start().get())
                .whenComplete((_, failure) -> {
                    free.release(plan.bytes());
                    if (failure == null) {
                        plan.done().complete(null);
                    } else {
                        plan.done().completeExceptionally(failure);
                    }
                });
    }
}
