package org.larkspur.site.executor;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.gate.Declined;

/**
 * Makes one step's plans, as many at a time as the step has paid for. A plan only ever waits for plans that have begun, of
 * this step or another, so there is no deadlock.
 */
final class PlanQueue {
    /** More than this takes too long to compile on the caller's thread, which serves a link for all jobs. */
    private static final long MOST_BYTES_INLINE = 4L << 20;

    private final List<Plan> plans = new ArrayList<>();
    private final int room;
    private final Semaphore free;
    private final BooleanSupplier cancelled;

    private record Plan(List<Fragment> fragments, Supplier<CompletableFuture<?>> start, CompletableFuture<Void> done) {}

    /** @param room see {@link PlanMemory#roomFor} */
    PlanQueue(long room, BooleanSupplier cancelled) {
        this.room = Math.toIntExact(room);
        this.free = new Semaphore(this.room);
        this.cancelled = cancelled;
    }

    /** The future follows the one that {@code start} gives. It fails with {@link Declined} if the plan can never fit. */
    CompletableFuture<Void> add(List<Fragment> fragments, Supplier<CompletableFuture<?>> start) {
        plans.add(new Plan(fragments, start, new CompletableFuture<>()));
        return plans.getLast().done();
    }

    /** Call it once, after the last plan is added. */
    void run() {
        startFrom(0, Math.min(room, MOST_BYTES_INLINE));
    }

    /** Plans beyond so many bytes are left to another thread. */
    private void startFrom(int first, long mostBytes) {
        long bytesLeft = mostBytes;
        for (int i = first; i < plans.size(); i++) {
            Plan plan = plans.get(i);
            try {
                if (cancelled.getAsBoolean()) {
                    throw new CancellationException();
                }
                long bytes = PlanMemory.of(plan.fragments());
                bytesLeft -= bytes;
                if (bytesLeft < 0) {
                    int next = i;
                    Thread.ofVirtual().name("plans").start(() -> startFrom(next, Long.MAX_VALUE));
                    return;
                } else if (bytes > room) {
                    throw Declined.because(Refusal.TOO_LARGE);
                }
                start(plan, (int) bytes);
            } catch (RuntimeException | Error e) {
                plan.done().completeExceptionally(e);
            }
        }
    }

    private void start(Plan plan, int bytes) {
        free.acquireUninterruptibly(bytes);
        var _ = CompletableFuture.completedFuture(null)
                .thenCompose(_ -> plan.start().get())
                .whenComplete((_, failure) -> {
                    free.release(bytes);
                    if (failure == null) {
                        plan.done().complete(null);
                    } else {
                        plan.done().completeExceptionally(failure);
                    }
                });
    }
}
