package org.larkspur.coordinator.jobs;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.coordinator.driver.Engine;
import org.larkspur.planner.Explanation;
import org.larkspur.planner.budget.PlanningBudget;

/** Runs {@link Engine#explain}, which is all arithmetic, on a few threads with room for deep scripts. */
final class Explainer implements AutoCloseable {
    private final Engine engine;
    private final ExecutorService workers = Executors.newCachedThreadPool(Thread.ofPlatform()
            .name("explain-", 1)
            .stackSize(Attempt.STACK_BYTES)
            .daemon()
            .factory());
    /** Not the running jobs' memory, for which a submission might wait for hours. */
    private final JobMemory memory = new JobMemory(Runtime.getRuntime().maxMemory() / 16);

    private final PlanningQueue queue =
            new PlanningQueue(Math.max(2, Runtime.getRuntime().availableProcessors()), System::nanoTime);

    Explainer(Engine engine) {
        this.engine = engine;
    }

    /** @throws LarkspurException if the engine refuses the script */
    Explanation explain(JobRequest request) throws InterruptedException {
        try (PlanningQueue.Turn turn =
                queue.join(request.submission().analyst(), request.submission().script())) {
            turn.await();
            return run(request, turn);
        }
    }

    boolean hasBacklog() {
        return queue.hasBacklog();
    }

    @Override
    public void close() {
        workers.shutdownNow();
    }

    private Future<Explanation> begin(JobRequest request, PlanningQueue.Turn turn, Semaphore working) {
        try {
            return workers.submit(() -> {
                long began = PlanningBudget.cpuNanos();
                try (Permit _ = Permit.await(working);
                        JobMemory.Account account =
                                memory.open(request.submission().analyst(), () -> 0)) {
                    return account.run(
                            () -> engine.explain(request.submission(), request.options()), () -> {}, () -> {});
                } finally {
                    turn.took(PlanningBudget.cpuNanos() - began);
                }
            });
        } catch (OutOfMemoryError _) {
            throw new Overloaded("the coordinator can start no more threads just now");
        }
    }

    private Explanation run(JobRequest request, PlanningQueue.Turn turn) throws InterruptedException {
        Semaphore working = new Semaphore(1);
        Future<Explanation> plan = begin(request, turn, working);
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
