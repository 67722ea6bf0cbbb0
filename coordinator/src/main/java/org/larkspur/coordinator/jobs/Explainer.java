package org.larkspur.coordinator.jobs;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.coordinator.driver.Engine;
import org.larkspur.planner.Explanation;
import org.larkspur.planner.budget.PlanningBudget;

/** Runs {@link Engine#explain}, which is all arithmetic, on a few threads with room for deep scripts. */
final class Explainer implements AutoCloseable {
    private static final int MAX_PENDING = 4000;

    private final Engine engine;
    private final int threads = Math.max(2, Runtime.getRuntime().availableProcessors());
    private final ExecutorService workers = Executors.newCachedThreadPool(Thread.ofPlatform()
            .name("explain-", 1)
            .stackSize(Attempt.STACK_BYTES)
            .daemon()
            .factory());
    /** Not the running jobs' memory, for which a submission might wait for hours. */
    private final JobMemory memory = new JobMemory(Runtime.getRuntime().maxMemory() / 16);

    private final Semaphore places = new Semaphore(MAX_PENDING);
    private final Semaphore turns = new Semaphore(threads, true);
    /** One analyst can take half the threads at most, and so never stands between the others and their turn. */
    private final Map<AnalystId, Semaphore> shares = new ConcurrentHashMap<>();

    Explainer(Engine engine) {
        this.engine = engine;
    }

    /** @throws LarkspurException if the engine refuses the script */
    Explanation explain(JobRequest request) throws InterruptedException {
        Semaphore share = shares.computeIfAbsent(request.submission().analyst(), _ -> new Semaphore(threads / 2, true));
        try (Permit _ = Permit.ifFree(places);
                Permit _ = Permit.await(share);
                Permit _ = Permit.await(turns)) {
            return run(request);
        }
    }

    @Override
    public void close() {
        workers.shutdownNow();
    }

    private Future<Explanation> begin(JobRequest request, Semaphore working) {
        try {
            return workers.submit(() -> {
                try (Permit _ = Permit.await(working);
                        JobMemory.Account account =
                                memory.open(request.submission().analyst(), () -> 0)) {
                    return account.run(
                            () -> engine.explain(request.submission(), request.options()), () -> {}, () -> {});
                }
            });
        } catch (OutOfMemoryError _) {
            throw new Overloaded("the coordinator can start no more threads just now");
        }
    }

    private Explanation run(JobRequest request) throws InterruptedException {
        Semaphore working = new Semaphore(1);
        Future<Explanation> plan = begin(request, working);
        try {
            // A second at a time, so that a pause of the whole process is not held against the script.
            for (long second = 0; second < PlanningBudget.TIME_LIMIT.toSeconds(); second++) {
                try {
                    return plan.get(1, TimeUnit.SECONDS);
                } catch (TimeoutException _) {
                    // Still planning.
                }
            }
            throw PlanningBudget.outOfTime();
        } catch (ExecutionException e) {
            throw switch (e.getCause()) {
                case LarkspurException refusal -> refusal;
                case OutOfMemoryError _ -> new Overloaded("the coordinator ran out of memory while planning");
                case null, default -> new IllegalStateException("planning failed", e.getCause());
            };
        } finally {
            plan.cancel(true);
            // The turn lasts until the thread has stopped, or an analyst could leave one more behind every minute.
            working.acquireUninterruptibly();
        }
    }

    private record Permit(Semaphore from) implements AutoCloseable {
        static Permit ifFree(Semaphore semaphore) {
            if (!semaphore.tryAcquire()) {
                throw new Overloaded("too many scripts are waiting to be checked");
            }
            return new Permit(semaphore);
        }

        static Permit await(Semaphore semaphore) throws InterruptedException {
            semaphore.acquire();
            return new Permit(semaphore);
        }

        @Override
        public void close() {
            from.release();
        }
    }
}
