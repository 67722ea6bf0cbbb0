package org.larkspur.planner.budget;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.language.value.MemoryAccount;

/** Ends a planning once it is cancelled or has had its time, and charges its memory to the job. */
public final class PlanningBudget {
    public static final Duration TIME_LIMIT = Duration.ofSeconds(60);

    /** The job's account takes a lock that all jobs share. */
    private static final long BYTES_WORTH_COUNTING = 1 << 20;

    private static final ScopedValue<PlanningBudget> CURRENT = ScopedValue.newInstance();

    private final Set<Object> parts = new HashSet<>();
    private final long limitNanos;
    private final long cpuAtStart = cpuNanos();
    private long cannotEndBefore;

    private PlanningBudget(Duration limit) {
        this.limitNanos = limit.toNanos();
        this.cannotEndBefore = System.nanoTime() + limitNanos;
    }

    /** @param limit of the thread's time on a core, so that neither a pause nor other jobs count against it */
    public static <T> T within(Duration limit, Supplier<T> planning) {
        PlanningBudget budget = new PlanningBudget(limit);
        try {
            return ScopedValue.where(CURRENT, budget).call(planning::get);
        } finally {
            budget.parts.forEach(part -> hold(part, 0));
        }
    }

    /** For any loop whose turns may each walk a whole recipe. While a job runs, only its cancellation counts. */
    public static void check() {
        if (Thread.currentThread().isInterrupted()) {
            throw cancelled();
        }
        if (CURRENT.isBound() && CURRENT.get().isSpent()) {
            throw outOfTime();
        }
    }

    /** Says how much one part of the planner holds now. A planning's end gives it back. */
    public static void hold(Object part, long bytes) {
        if (CURRENT.isBound()) {
            CURRENT.get().parts.add(part);
        }
        try {
            MemoryAccount.current().hold(part, (bytes - bytes % BYTES_WORTH_COUNTING) / Double.BYTES);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw cancelled();
        }
    }

    public static LarkspurException outOfTime() {
        return new LarkspurException(
                ErrorCode.LIMIT_EXCEEDED,
                "the script could not be planned in %d seconds".formatted(TIME_LIMIT.toSeconds()),
                "Split it into smaller scripts.");
    }

    private boolean isSpent() {
        long now = System.nanoTime();
        if (now - cannotEndBefore < 0) {
            return false;
        }
        long left = limitNanos - (cpuNanos() - cpuAtStart);
        cannotEndBefore = now + left;
        return left <= 0;
    }

    /** That this thread has had. */
    public static long cpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private static LarkspurException cancelled() {
        return new LarkspurException(ErrorCode.CANCELLED, "the job was cancelled", "Submit it again to rerun it.");
    }
}
