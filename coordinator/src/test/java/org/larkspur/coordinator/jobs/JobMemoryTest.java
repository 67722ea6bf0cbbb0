package org.larkspur.coordinator.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.TransferQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.language.Rounding;
import org.larkspur.language.Speculation;
import org.larkspur.language.machine.Script;
import org.larkspur.language.value.MemoryAccount;

@Timeout(120)
class JobMemoryTest {
    private static final int CELLS = 6400;
    private static final String GREEDY = "greedy";

    private final AtomicLong nanos = new AtomicLong();
    private final JobMemory memory = new JobMemory((long) CELLS * Double.BYTES, Long.MAX_VALUE, nanos::get);
    private final List<LongJob> jobs = new ArrayList<>();

    /** Takes its memory, and then makes a round trip whenever it is told to, until it is ended. */
    private final class LongJob {
        final AtomicInteger priority = new AtomicInteger();
        final AtomicInteger suspensions = new AtomicInteger();
        final TransferQueue<Object> trips = new LinkedTransferQueue<>();
        final JobMemory.Account account;
        final Thread thread;

        LongJob(String analyst, int cells) {
            account = memory.open(new AnalystId(analyst), priority::get);
            thread = Thread.ofPlatform().start(() -> {
                try (account) {
                    account.run(() -> hold(cells), suspensions::incrementAndGet, () -> {});
                } catch (InterruptedException ended) {
                    Thread.currentThread().interrupt();
                }
            });
        }

        private Void hold(int cells) throws InterruptedException {
            while (true) {
                account.hold(this, cells);
                trips.take();
            }
        }

        boolean runs() {
            return account.held() > 0;
        }

        void awaitRest() {
            while (thread.isAlive() && !trips.hasWaitingConsumer() && !account.isWaiting()) {
                LockSupport.parkNanos(50_000);
            }
        }

        void end() throws InterruptedException {
            thread.interrupt();
            thread.join();
            settle();
        }
    }

    @AfterEach
    void endAll() {
        jobs.forEach(job -> job.thread.interrupt());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 40})
    @SuppressWarnings("ThreadPriorityCheck") // The yield only mixes the threads more.
    void jobsThatAllGrowBeyondTheWholeTakeTurnsAndAllEnd(int owners) {
        AtomicLong most = new AtomicLong();
        List<Future<?>> growing = new ArrayList<>();
        JobMemory.Work<Void> grow = () -> {
            for (int cells = 100; cells <= CELLS; cells += 100) {
                MemoryAccount.current().hold(this, cells);
                most.accumulateAndGet(memory.held() / Double.BYTES, Math::max);
                Thread.yield();
            }
            return null;
        };
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (int job = 0; job < 40; job++) {
                AnalystId owner = new AnalystId("analyst-" + job % owners);
                growing.add(threads.submit(() -> {
                    try (JobMemory.Account account = memory.open(owner, () -> 0)) {
                        return account.run(
                                grow, () -> assertThat(account.held()).isZero(), () -> {});
                    }
                }));
            }
        }

        assertThat(growing).allMatch(job -> job.state() == Future.State.SUCCESS);
        assertThat(most.get()).isBetween((long) CELLS, CELLS * 3L / 2);
    }

    @Test
    void aScriptThatLacksRoomIsRunAgainOnceThereIsSome() throws Exception {
        LongJob first = start("ada", CELLS);
        JobMemory.Account account = memory.open(new AnalystId("bob"), () -> 0);
        Script script = Script.compile("write(sum(cos(seq(1, 400000))), 'B')");
        FutureTask<?> job = new FutureTask<>(() -> account.run(
                () -> script.start(Map.of(), new Catalog(List.of()), Rounding.NONE, Speculation.ON)
                        .advance(),
                () -> {},
                () -> {}));
        Thread.ofPlatform().start(job);
        await().atMost(Coordinators.PATIENCE).until(account::isWaiting);

        assertThat(start("cy", CELLS / 5).runs()).isTrue();
        assertThat(job).isNotDone();
        first.end();
        job.get();
    }

    @ParameterizedTest
    @CsvSource({"64, 1600", "320, 1600", "1600, 1600", "320, 64", "64, 64"})
    void oneAnalystsLongJobsMakeRoomForAnothersAtOnceAndTheOldestGoesOn(int cellsOfEach, int cellsOfTheOther) {
        for (int job = 0; job < 110; job++) {
            begin(GREEDY, cellsOfEach);
        }

        assertThat(start("bob", cellsOfTheOther).runs()).isTrue();
        assertThat(jobs.getFirst().suspensions).hasValue(0);
    }

    @Test
    void anAnalystsSmallJobPassesTheirLargeOnes() {
        for (int job = 0; job < 20; job++) {
            begin(GREEDY, CELLS / 12);
        }

        assertThat(start(GREEDY, CELLS / 100).runs()).isTrue();
    }

    @Test
    void oneAnalystsLongJobsMakeRoomForAnothersLargeJob() {
        for (int job = 0; job < 110; job++) {
            begin(GREEDY, CELLS / 20);
        }

        assertThat(start("bob", CELLS).runs()).isTrue();
        assertThat(jobs.getFirst().suspensions).hasValue(0);
    }

    @Test
    void twoJobsThatCannotRunTogetherTakeLongerAndLongerTurns() {
        LongJob first = start("ada", CELLS);
        LongJob second = start("bob", CELLS);
        StringBuilder turns = new StringBuilder();
        for (int turn = 0; turn < 12; turn++) {
            turns.append(first.runs() ? "a" : "").append(second.runs() ? "b" : "");
            pass(JobMemory.FIRST_TURN);
        }

        assertThat(turns).hasToString("ab" + "aaaabbbb" + "aa");
    }

    @Test
    void aStreamOfShortJobsDoesNotKeepALargeOneWaiting() throws InterruptedException {
        LongJob earlier = start("ada", CELLS / 3);
        LongJob large = start("bob", CELLS);
        pass(JobMemory.FIRST_TURN.dividedBy(2));
        LongJob passing = start("cy", CELLS / 3);
        earlier.end();
        pass(JobMemory.FIRST_TURN.dividedBy(2));

        assertThat(passing.runs()).isTrue();
        assertThat(start("dee", CELLS / 3).runs()).isFalse();
        passing.end();
        assertThat(large.runs()).isTrue();
    }

    @Test
    void aHigherPriorityTakesTheRoomAtOnceAndYieldsOnlyOneTurnInTenMinutes() {
        LongJob usual = start("ada", CELLS);
        LongJob urgent = start("bob", CELLS);
        urgent.priority.set(1);

        for (Duration time : List.of(Duration.ofSeconds(1), JobMemory.BETWEEN_PROMOTIONS.minusSeconds(1))) {
            pass(time);
            assertThat(List.of(urgent.runs(), usual.runs())).containsExactly(true, false);
        }
        pass(Duration.ofSeconds(1));
        assertThat(List.of(urgent.runs(), usual.runs())).containsExactly(false, true);
        pass(JobMemory.FIRST_TURN);
        assertThat(List.of(urgent.runs(), usual.runs())).containsExactly(true, false);
    }

    @Test
    void largeJobsGetTheRoomInTheOrderOfAsking() throws InterruptedException {
        for (int job = 0; job < 9; job++) {
            start("analyst-" + job, CELLS);
        }

        for (LongJob next : jobs) {
            assertThat(jobs).filteredOn(LongJob::runs).containsExactly(next);
            next.end();
        }
    }

    @Test
    void theRoomGoesToAnotherAnalystBeforeTheSameOneHasItAgain() throws InterruptedException {
        LongJob first = start(GREEDY, CELLS);
        start(GREEDY, CELLS);
        LongJob other = start("bob", CELLS);

        first.end();

        assertThat(other.runs()).isTrue();
    }

    @Test
    void aCancelIsNotLostOnAJobThatHasJustBeenAskedToGiveWay() {
        JobMemory.Account account = memory.open(new AnalystId("ada"), () -> -1);
        JobMemory.Work<Void> cancelledInARoundTrip = () -> {
            try {
                account.hold(this, CELLS);
                begin("bob", CELLS);
                assertThatThrownBy(account::giveWayIfAsked).isInstanceOf(RuntimeException.class);
                throw new InterruptedException();
            } finally {
                account.hold(this, 0);
                account.hold("a part that it never held", 0);
            }
        };
        JobMemory.Pause never = () -> {
            throw new AssertionError("a cancelled job is to run again");
        };

        assertThatThrownBy(() -> account.run(cancelledInARoundTrip, never, () -> {}))
                .isInstanceOf(InterruptedException.class);
    }

    @Test
    void aSharedPartIsCountedOnceUntilItsLastUserLeaves() {
        List<JobMemory.Account> users = Stream.generate(() -> memory.open(new AnalystId("ada"), () -> 0))
                .limit(40)
                .toList();
        users.forEach(job -> job.share(Map.of("table", CELLS / 4L)));
        users.getLast().share(Map.of("table", CELLS / 4L, "another", 10L));
        for (JobMemory.Account job : users) {
            assertThat(memory.held() / Double.BYTES).isEqualTo(CELLS / 4 + 10);
            job.close();
        }
        assertThat(memory.held()).isZero();
    }

    @Test
    void aJobWaitsForRoomForAPartThatNobodyElseHas() throws Exception {
        LongJob first = start("ada", CELLS);
        JobMemory.Account account = memory.open(new AnalystId("bob"), () -> 0);
        JobMemory.Work<Long> sharing = () -> {
            account.share(Map.of("table", CELLS / 2L));
            return account.held();
        };
        FutureTask<Long> job = new FutureTask<>(() -> account.run(sharing, () -> {}, () -> {}));
        Thread.ofPlatform().start(job);
        await().atMost(Coordinators.PATIENCE).until(account::isWaiting);

        first.end();

        assertThat(job.get() / Double.BYTES).isEqualTo(CELLS / 2);
    }

    private LongJob start(String analyst, int cells) {
        begin(analyst, cells);
        settle();
        return jobs.getLast();
    }

    private void begin(String analyst, int cells) {
        jobs.add(new LongJob(analyst, cells));
        jobs.getLast().awaitRest();
    }

    private void pass(Duration time) {
        nanos.addAndGet(time.toNanos());
        memory.reviewIfDue();
        settle();
    }

    /** Every job that runs makes a round trip, at which it notices if it has been suspended. */
    private void settle() {
        for (LongJob job : jobs) {
            job.awaitRest();
            var _ = job.trips.tryTransfer(this);
            job.awaitRest();
        }
        jobs.forEach(LongJob::awaitRest);
    }
}
