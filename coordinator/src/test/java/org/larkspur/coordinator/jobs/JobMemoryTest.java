package org.larkspur.coordinator.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.language.Rounding;
import org.larkspur.language.Speculation;
import org.larkspur.language.machine.Script;
import org.larkspur.language.value.MemoryAccount;

@Timeout(60)
class JobMemoryTest {
    private static final int CELLS = 6400;

    private final JobMemory memory = new JobMemory((long) CELLS * Double.BYTES);

    @Test
    @SuppressWarnings("ThreadPriorityCheck") // The yield only mixes the threads more.
    void jobsThatAllGrowBeyondTheWholeTakeTurnsAndAllEnd() throws Exception {
        AtomicLong held = new AtomicLong();
        AtomicLong most = new AtomicLong();
        List<Future<?>> jobs = new ArrayList<>();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (int job = 0; job < 40; job++) {
                jobs.add(threads.submit(() -> {
                    try (JobMemory.Account account = memory.open()) {
                        for (int cells = 100; cells <= CELLS; cells += 100) {
                            account.hold(this, cells);
                            most.accumulateAndGet(held.addAndGet(100), Math::max);
                            Thread.yield();
                        }
                        held.addAndGet(-CELLS);
                    }
                    return null;
                }));
            }
        }

        assertThat(jobs).allMatch(job -> job.state() == Future.State.SUCCESS);
        assertThat(most.get()).isBetween((long) CELLS, 2L * CELLS);
    }

    @Test
    void aJobGivesUpWhatTheOverdrawnOneNeedsBeforeItWaits() throws Exception {
        JobMemory.Account overdrawn = memory.open();
        overdrawn.hold(this, 2 * CELLS);
        memory.open().hold(this, CELLS / 2);
        JobMemory.Account other = memory.open();
        Semaphore core = new Semaphore(0);
        other.beforeWaiting(core::release);
        other.hold(this, 1);
        assertThat(core.availablePermits()).isZero();
        FutureTask<Void> growth = new FutureTask<>(() -> {
            other.hold(this, CELLS);
            return null;
        });
        Thread.ofPlatform().start(growth);

        core.acquire();
        overdrawn.close();
        growth.get();
    }

    @Test
    void theOverdraftGoesRoundInTheOrderOfAsking() throws Exception {
        JobMemory.Account overdrawn = memory.open();
        overdrawn.hold(this, CELLS);
        List<Integer> served = new CopyOnWriteArrayList<>();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (int job = 0; job < 8; job++) {
                int number = job;
                JobMemory.Account account = memory.open();
                var _ = threads.submit(() -> {
                    try (account) {
                        account.hold(this, CELLS);
                        return served.add(number);
                    }
                });
                await().pollDelay(Duration.ZERO).atMost(Coordinators.PATIENCE).until(account::isWaiting);
            }
            overdrawn.close();
        }

        assertThat(served).containsExactly(0, 1, 2, 3, 4, 5, 6, 7);
    }

    @Test
    void aLargeJobWaitsWhileASmallOneGoesAhead() throws Exception {
        JobMemory.Account first = memory.open();
        JobMemory.Account third = memory.open();
        first.hold(this, CELLS * 2 / 3);
        JobMemory.Account overdrawn = memory.open();
        overdrawn.hold(this, CELLS);

        Script script = Script.compile("write(sum(cos(seq(1, 400000))), 'B')");
        FutureTask<?> job = new FutureTask<>(() -> ScopedValue.where(MemoryAccount.OF_JOB, third)
                .call(() -> script.start(Map.of(), new Catalog(List.of()), Rounding.NONE, Speculation.ON)
                        .advance()));
        Thread.ofPlatform().start(job);
        await().atMost(Coordinators.PATIENCE).until(third::isWaiting);
        memory.open().hold(this, CELLS / 100);

        assertThat(job).isNotDone();
        first.close();
        overdrawn.close();
        job.get();
    }
}
