package org.larkspur.coordinator.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.coordinator.federation.Availability;
import org.larkspur.language.Rounding;
import org.larkspur.language.Speculation;
import org.larkspur.language.machine.Script;
import org.larkspur.language.value.MemoryAccount;
import org.larkspur.testing.KnownIssue;

@Timeout(60)
class JobMemoryTest {
    private static final int CELLS = 6400;
    private static final AnalystId GREEDY = new AnalystId("greedy");

    private final JobMemory memory = new JobMemory((long) CELLS * Double.BYTES);
    private final AtomicLong analysts = new AtomicLong();
    private final List<Thread> askers = new ArrayList<>();

    @AfterEach
    void cancelThoseThatWait() {
        askers.forEach(Thread::interrupt);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 40})
    @SuppressWarnings("ThreadPriorityCheck") // The yield only mixes the threads more.
    void jobsThatAllGrowBeyondTheWholeTakeTurnsAndAllEnd(int owners) throws Exception {
        AtomicLong held = new AtomicLong();
        AtomicLong most = new AtomicLong();
        List<Future<?>> jobs = new ArrayList<>();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (int job = 0; job < 40; job++) {
                AnalystId owner = new AnalystId("analyst-" + job % owners);
                jobs.add(threads.submit(() -> {
                    try (JobMemory.Account account = memory.open(owner)) {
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
        JobMemory.Account overdrawn = ofAnyone();
        overdrawn.hold(this, 2 * CELLS);
        ofAnyone().hold(this, CELLS / 2);
        JobMemory.Account other = ofAnyone();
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
        JobMemory.Account overdrawn = ofAnyone();
        overdrawn.hold(this, CELLS);
        List<Integer> served = new CopyOnWriteArrayList<>();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (int job = 0; job < 8; job++) {
                int number = job;
                JobMemory.Account account = ofAnyone();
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
        JobMemory.Account first = ofAnyone();
        JobMemory.Account third = ofAnyone();
        first.hold(this, CELLS * 2 / 3);
        JobMemory.Account overdrawn = ofAnyone();
        overdrawn.hold(this, CELLS);

        Script script = Script.compile("write(sum(cos(seq(1, 400000))), 'B')");
        FutureTask<?> job = new FutureTask<>(() -> ScopedValue.where(MemoryAccount.OF_JOB, third)
                .call(() -> script.start(Map.of(), new Catalog(List.of()), Rounding.NONE, Speculation.ON)
                        .advance()));
        Thread.ofPlatform().start(job);
        await().atMost(Coordinators.PATIENCE).until(third::isWaiting);
        ofAnyone().hold(this, CELLS / 100);

        assertThat(job).isNotDone();
        first.close();
        overdrawn.close();
        job.get();
    }

    @ParameterizedTest
    @ValueSource(ints = {CELLS / 100, CELLS / 20, CELLS / 4})
    void oneAnalystsLongJobsLeaveRoomForAnothersJob(int cellsOfEach) {
        for (int job = 0; job < 110; job++) {
            startGreedy(cellsOfEach);
        }

        assertThat(goesAhead(ofAnyone(), CELLS / 4)).isTrue();
    }

    @Test
    void anAnalystWhoseOneJobFillsTheRoomLeavesTheOverdraft() {
        startGreedy(CELLS * 2 / 3);
        startGreedy(CELLS);

        assertThat(goesAhead(ofAnyone(), CELLS)).isTrue();
    }

    @Test
    void anAnalystsSmallJobPassesTheirLargeOnes() {
        for (int job = 0; job < 20; job++) {
            startGreedy(CELLS / 12);
        }

        assertThat(goesAhead(memory.open(GREEDY), CELLS / 100)).isTrue();
    }

    @Test
    void theOverdraftGoesToAnotherAnalystBeforeTheSameOneHasItAgain() throws Exception {
        JobMemory.Account overdrawn = memory.open(GREEDY);
        overdrawn.hold(this, CELLS);
        startGreedy(CELLS);
        JobMemory.Account other = ofAnyone();
        assertThat(goesAhead(other, CELLS)).isFalse();

        overdrawn.close();

        askers.getLast().join();
        assertThat(other.isWaiting()).isFalse();
    }

    @Test
    void oneAnalystsLongJobsLeaveRoomForAnothersLargeJob() {
        for (int job = 0; job < 110; job++) {
            startGreedy(CELLS / 20);
        }

        assertThat(goesAhead(ofAnyone(), CELLS / 2)).isTrue();
    }

    @Test
    void aJobThatGaveUpTheOverdraftGoesOnWhileTheHeapHasRoom() {
        startGreedy(CELLS / 4);
        JobMemory.Account beyondItsShare = memory.open(GREEDY);
        assertThat(goesAhead(beyondItsShare, CELLS / 10)).isTrue();
        assertThat(goesAhead(ofAnyone(), CELLS)).isTrue();

        assertThat(goesAhead(beyondItsShare, CELLS / 5)).isTrue();
        assertThat(goesAhead(memory.open(GREEDY), CELLS / 10)).isFalse();
        assertThat(goesAhead(beyondItsShare, CELLS / 2)).isFalse();
    }

    @Test
    void theOverdraftIsNotTakenFromAJobThatHasYetToWakeUp() throws Exception {
        JobMemory.Account first = ofAnyone();
        first.hold(this, CELLS);
        JobMemory.Account next = ofAnyone();
        next.hold(this, CELLS / 10);
        assertThat(goesAhead(next, CELLS)).isFalse();
        JobMemory.Account later = ofAnyone();
        later.beforeWaiting(() -> Thread.currentThread().interrupt());

        // Under the lock no waiting thread can wake. Each call ends where it would wait.
        synchronized (memory) {
            first.close();
            assertThatThrownBy(() -> later.hold(this, CELLS)).isInstanceOf(InterruptedException.class);
            assertThatThrownBy(() -> later.hold(this, CELLS)).isInstanceOf(InterruptedException.class);
        }

        askers.getLast().join();
    }

    @Test
    @KnownIssue("H18: a job that needs more than is free waits while another's is overdrawn, however long that runs")
    void aLargeJobGoesAheadOfOneThatHasOverdrawnForLong() {
        startGreedy(CELLS);

        assertThat(goesAhead(ofAnyone(), CELLS)).isTrue();
    }

    @Test
    void aFewSmallJobsGoAheadWhileJobsThatWaitForASiteHoldEverything() {
        int small = CELLS / 64;
        Map<JobMemory.Account, Availability> sites = new HashMap<>();
        for (int job = 0; job < 65; job++) {
            JobMemory.Account delayed = job < 4 ? memory.open(GREEDY) : ofAnyone();
            assertThat(goesAhead(delayed, small)).isTrue();
            sites.put(delayed, Availability.DELAYED);
        }
        JobMemory.Account alsoDelayed = ofAnyone();
        sites.put(alsoDelayed, Availability.DELAYED);
        List<JobMemory.Account> others = new ArrayList<>();
        for (int job = 0; job < 10; job++) {
            others.add(job < 5 ? memory.open(GREEDY) : ofAnyone());
            sites.put(others.getLast(), Availability.AVAILABLE);
        }
        memory.note(sites);

        assertThat(goesAhead(alsoDelayed, small)).isFalse();
        assertThat(others.stream().map(other -> goesAhead(other, small)).toList())
                .as("four for one analyst, and eight in all")
                .containsExactly(true, true, true, true, false, true, true, true, true, false);
    }

    @Test
    @KnownIssue("H18: a large job waits for memory that is held by jobs which wait for a missing site")
    void aLargeJobGoesAheadOfOneThatWaitsForASite() {
        JobMemory.Account delayed = ofAnyone();
        JobMemory.Account other = ofAnyone();
        var _ = goesAhead(delayed, CELLS);
        memory.note(Map.of(delayed, Availability.DELAYED, other, Availability.AVAILABLE));

        assertThat(goesAhead(other, CELLS)).isTrue();
    }

    private void startGreedy(int cells) {
        var _ = goesAhead(memory.open(GREEDY), cells);
    }

    /** The job keeps what it gets, and otherwise goes on waiting. */
    private boolean goesAhead(JobMemory.Account account, int cells) {
        CompletableFuture<Boolean> goes = new CompletableFuture<>();
        account.beforeWaiting(() -> goes.complete(false));
        askers.add(Thread.ofPlatform().start(() -> {
            try {
                account.hold(this, cells);
                goes.complete(true);
            } catch (InterruptedException _) {
                account.close();
            }
        }));
        return goes.join();
    }

    private JobMemory.Account ofAnyone() {
        return memory.open(new AnalystId("analyst-" + analysts.incrementAndGet()));
    }
}
