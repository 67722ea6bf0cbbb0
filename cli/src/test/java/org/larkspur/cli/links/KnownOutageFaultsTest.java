package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.larkspur.cli.links.Questions.LOANS;
import static org.larkspur.cli.links.Questions.scoreOf;
import static org.larkspur.cli.links.Simulation.FIRST;
import static org.larkspur.cli.links.Simulation.SECOND;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.coordinator.federation.PinnedVersionLost;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.site.store.BlockBuffer;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;
import org.larkspur.testing.KnownIssue;

/** Outages that fail a job which should only wait, or hang one which should fail. */
@Timeout(120)
class KnownOutageFaultsTest {
    private static final String LENDER = "lender-1";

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
    @KnownIssue("H6: a site whose scan is stuck on its disk goes on sending heartbeats")
    void aDiskThatStopsAnsweringHangsNoJob() throws Exception {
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
            world.advance(300);

            assertThat(step.isDone()).as("the step has ended after 300 s").isTrue();
        } finally {
            stalled.released.complete(null);
        }
    }

    @Test
    @KnownIssue("H8: a site lets the version go while its only coordinator is paused, and the job is refused")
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
    @KnownIssue("H8: a restarted site does not pin a version again until the job sends it a step")
    void aSiteThatRestartsWhileAJobWorksElsewhereCostsItAtMostANewAttempt() throws Exception {
        Federation job = world.open("job", LOANS);
        world.lender1.publish(LOANS, 1);

        // A test's site has no grace after a start, which in a real one is three minutes.
        world.restart(world.lender1);
        world.advance(200);
        world.lender1.versionsAfterUpkeep();

        assertCostsAtMostANewAttempt(job);
    }

    @Test
    @KnownIssue("H9: a new leader holds the time in which it was itself cut off against every site")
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
    @KnownIssue("H9: the time without a leader is added to a site's short silence before it")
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
        public MemorySegment uncheckedRow(long row) {
            return sound.uncheckedRow(row);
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
