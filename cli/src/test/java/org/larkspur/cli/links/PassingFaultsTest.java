package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.larkspur.cli.links.Questions.BUREAU;
import static org.larkspur.cli.links.Questions.LOANS;
import static org.larkspur.cli.links.Questions.scoreOf;
import static org.larkspur.cli.links.Simulation.FIRST;
import static org.larkspur.cli.links.Simulation.SECOND;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.coordinator.federation.PinnedVersionLost;
import org.larkspur.coordinator.federation.Resumption;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.site.store.BlockBuffer;
import org.larkspur.site.store.DiskWatch;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/** A fault that passes costs a job only time, and one that lasts fails it by name. */
@Timeout(120)
class PassingFaultsTest {
    private static final String LENDER = "lender-1";

    private static final Answer SUM = Questions.scalar(TestSite.sum(0, 0));

    private Simulation world;

    @BeforeEach
    void start(@TempDir Path root) throws Exception {
        world = new Simulation(root).started();
    }

    @AfterEach
    void stop() throws IOException {
        world.close();
    }

    @Test
    void aDiskThatStopsAnsweringHangsNoJob() throws Exception {
        world.lender1.timesItsDisk = true;
        world.restart(world.lender1);
        world.advance(1);
        Federation job = world.open("job", LOANS);
        Snapshot sound = world.lender1.store.current();
        StalledTable stalled = new StalledTable(sound.tables().get(LOANS));
        try {
            var _ = world.lender1.evaluator.evaluate(
                    Questions.attempt("earlier"),
                    Questions.SUBMISSION.analyst(),
                    new Snapshot(sound.version(), Map.of(LOANS, stalled)),
                    50,
                    scoreOf(LOANS));
            stalled.reached.get(60, TimeUnit.SECONDS);

            Future<?> step = world.asking(job, scoreOf(LOANS));
            world.advance(120);
            assertThat(step).isNotDone();
            assertThat(world.lender1.fault()).contains("a disk does not answer");
            assertThat(world.ask(world.open("elsewhere", BUREAU), scoreOf(BUREAU)))
                    .containsExactly(SUM);
            world.advance(12);

            assertThat(step).isDone();
            assertThat(catchThrowable(() -> world.finish(step)))
                    .isInstanceOfSatisfying(
                            LarkspurException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.SITE_UNREACHABLE));
        } finally {
            stalled.released.complete(null);
        }

        world.until(() -> world.lender1.evaluator.gauges().consumers() == 0);
        world.advance(3);
        assertThat(world.lender1.fault()).isEmpty();
        assertThat(world.ask(world.open("later", LOANS), scoreOf(LOANS))).containsExactly(SUM, SUM);
    }

    @Test
    void aDiskOnWhichSomeCallIsAlwaysOverdueIsSlowAndNotStalled() throws Exception {
        world.lender1.timesItsDisk = true;
        world.restart(world.lender1);
        world.advance(1);
        DiskWatch disk = world.lender1.evaluator.diskWatch();
        Queue<DiskWatch.Call> calls = new ArrayDeque<>();

        // A call begins every 20 s, and takes 80.
        for (int seconds = 0; seconds < 300; seconds += 20) {
            if (calls.size() == 4) {
                calls.remove().close();
            }
            calls.add(disk.begin());
            world.advance(20);
            if (seconds >= 80) {
                assertThat(world.hub().health().getFirst().silence()).isLessThan(Duration.ofSeconds(20));
                assertThat(world.lender1.fault()).isEmpty();
            }
        }

        assertThat(world.ask(world.open("job", LOANS), scoreOf(LOANS))).containsExactly(SUM, SUM);
    }

    @Test
    void aSiteThatWasGreetedWhileItWaitedForADiskIsAnchoredAgainAfterwards() throws Exception {
        world.lender1.timesItsDisk = true;
        world.restart(world.lender1);
        world.advance(5);
        try (var _ = world.lender1.evaluator.diskWatch().begin()) {
            world.cut(LENDER);
            world.advance(15);
            world.heal(LENDER);
            world.advance(10);
            assertThat(world.hub().health().getFirst().reachable()).isFalse();
        }
        long written = world.lender1.log.head().seq();

        world.advance(5);

        assertThat(world.hub().health().getFirst().anchor().orElseThrow().seq()).isGreaterThanOrEqualTo(written);
    }

    @Test
    void aNewLeaderFindsTheValuesThatTheLastOneKept() throws Exception {
        RowExpr carried = Questions.X.select(0).times(Matrix.scalar(1));
        Federation first = world.open("job", LOANS);
        world.ask(first, Questions.sums(carried.kept(), carried));
        Resumption stored = new Resumption(1, Set.of(LOANS), first.versions(), first.traffic());
        world.kill(FIRST);
        world.hub(SECOND).lead(2, List.of(Questions.attempt("job")));

        Federation second = world.finish(
                world.begin(() -> world.hub(SECOND).resume(Questions.attempt("job"), Questions.SUBMISSION, stored)));

        assertThat(world.ask(second, Questions.sums(carried.recalled(), carried)))
                .containsExactly(SUM, SUM);
    }

    @Test
    void aJobsNewAttemptFreesWhatItsLastOneHeld() throws Exception {
        RowExpr carried = Questions.X.select(0).times(Matrix.scalar(1));
        AttemptId first = Questions.attempt("job");
        world.ask(world.open("job", LOANS), Questions.sums(carried.kept(), carried));
        world.ask(world.open("other", LOANS), Questions.sums(carried.kept(), carried));
        world.kill(FIRST);
        world.hub(SECOND).lead(2, List.of(first, Questions.attempt("other")));

        world.finish(world.begin(
                () -> world.hub(SECOND).open(new AttemptId(first.job(), 2), Questions.SUBMISSION, Set.of(LOANS))));

        assertThat(world.lender1.evaluator.gauges().intermediates())
                .as("only the other job's value")
                .isOne();
    }

    @Test
    void anAttemptThatHadPinnedNothingIsCarriedOnAtTheCurrentVersions() throws Exception {
        Resumption unpinned = new Resumption(1, Set.of(LOANS), Map.of(), new Federation.Traffic(0, 0, 0));

        Federation job = world.finish(
                world.begin(() -> world.hub().resume(Questions.attempt("job"), Questions.SUBMISSION, unpinned)));

        assertThat(world.ask(job, scoreOf(LOANS))).containsExactly(SUM, SUM);
    }

    @Test
    void aPausedCoordinatorCostsAJobAtMostANewAttempt() throws Exception {
        Federation job = world.open("job", LOANS);
        world.lender1.publish(LOANS, 1);

        world.setPaused(FIRST, true);
        world.advance(200);
        world.lender1.versionsAfterUpkeep();
        world.setPaused(FIRST, false);
        world.advance(10);

        assertCostsAtMostANewAttempt(job);
    }

    @Test
    void aSiteThatRestartsWhileAJobWorksElsewherePinsItsVersionAgain() throws Exception {
        Federation job = world.open("job", LOANS);
        world.lender1.publish(LOANS, 1);

        // A test's site has no grace after a start, which in a real one is three minutes.
        world.restart(world.lender1);
        world.advance(200);
        assertThat(world.lender1.versionsAfterUpkeep()).isEqualTo(2);

        assertThat(world.ask(job, scoreOf(LOANS))).containsExactly(SUM, SUM);
        job.close();
        world.advance(0);
        assertThat(world.lender1.versionsAfterUpkeep()).isOne();
    }

    @Test
    void aSiteMayPauseFor20SecondsAfterTheCoordinatorsWereCutOff() {
        world.cut(FIRST);
        world.cut(SECOND);
        world.kill(FIRST);
        world.advance(125);

        world.setPaused(LENDER, true);
        world.heal(SECOND);
        world.hub(SECOND).lead(2);

        assertOutlastsThePause(world.opening(SECOND, "job", LOANS));
    }

    @Test
    void twoShortPausesOfASiteDoNotAddUpWithTheCoordinatorsAbsenceBetweenThem() {
        world.setPaused(LENDER, true);
        world.advance(15);
        world.kill(FIRST);
        world.setPaused(LENDER, false);
        world.advance(115);

        world.setPaused(LENDER, true);
        world.restart(FIRST);
        world.hub().lead(2);

        assertOutlastsThePause(world.opening(FIRST, "job", LOANS));
    }

    @Test
    void aFollowerThatListenedKeepsTheDeadlineThroughALongTimeWithoutALeader() {
        world.cut(LENDER);
        world.advance(10);
        world.kill(FIRST);
        world.advance(100);
        world.hub(SECOND).lead(2);
        Future<?> opening = world.opening(SECOND, "job", LOANS);

        world.advance(10);
        assertThat(opening).isNotDone();
        world.advance(10);
        assertThat(opening).isDone();
    }

    private void assertOutlastsThePause(Future<?> opening) {
        world.advance(20);
        world.setPaused(LENDER, false);
        world.advance(10);

        assertThat(catchThrowable(() -> world.finish(opening))).isNull();
    }

    /** A refusal among the answers fails the job, whereas {@link PinnedVersionLost} starts it again. */
    private void assertCostsAtMostANewAttempt(Federation job) throws Exception {
        try {
            assertThat(world.ask(job, scoreOf(LOANS))).containsOnly(Questions.scalar(TestSite.sum(0, 0)));
        } catch (PinnedVersionLost _) {
            // That costs only time.
        }
    }

    /** Its blocks lie on a disk that does not answer until it is released. */
    private record StalledTable(Table sound, CompletableFuture<Void> reached, CompletableFuture<Void> released)
            implements Table {
        StalledTable(Table sound) {
            this(sound, new CompletableFuture<>(), new CompletableFuture<>());
        }

        @Override
        public MemorySegment read(int index, BlockBuffer buffer) {
            reached.complete(null);
            var _ = released.completeOnTimeout(null, 120, TimeUnit.SECONDS).join();
            return sound.read(index, buffer);
        }

        @Override
        public double[] uncheckedRow(long row, int[] columns) {
            return sound.uncheckedRow(row, columns);
        }

        @Override
        public Holding holding() {
            return sound.holding();
        }

        @Override
        public ColumnStatistics statistics(int column) {
            return sound.statistics(column);
        }
    }
}
