package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.cli.links.Questions.LOANS;
import static org.larkspur.cli.links.Questions.scalar;
import static org.larkspur.cli.links.Questions.scoreOf;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.driver.Driver;
import org.larkspur.coordinator.driver.JobResult;
import org.larkspur.coordinator.driver.RunOptions;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.coordinator.federation.PinnedVersionLost;
import org.larkspur.coordinator.federation.Resumption;
import org.larkspur.coordinator.recovery.RecoveryLog;

/** A new leader carries an attempt on at its pinned versions, although the first lender has published since. */
@Timeout(120)
class ResumptionTest {
    private static final Answer SUM = scalar(TestSite.sum(0, 0));
    private static final AttemptId ATTEMPT = Questions.attempt("job");

    private Simulation world;
    private Federation first;
    private Resumption stored;

    @BeforeEach
    void start(@TempDir Path root) throws Exception {
        world = new Simulation(root).started();
        first = world.open("job", LOANS);
        world.ask(first, scoreOf(LOANS));
        stored = new Resumption(1, Set.of(LOANS), first.versions(), first.traffic());
        world.lender1.publish(LOANS, 1);
    }

    @AfterEach
    void stop() throws IOException {
        world.close();
    }

    @Test
    void stepsAndTrafficGoOnFromWhatTheSitesSawAndNoStampIsUsedTwice() throws Exception {
        world.ask(first, scoreOf(LOANS));
        world.kill(Simulation.FIRST);
        world.hub(Simulation.SECOND).lead(2, List.of(ATTEMPT));
        world.advance(10);
        assertThat(world.lender1.versionsAfterUpkeep()).isEqualTo(2);

        Federation second = resume();

        assertThat(world.ask(second, scoreOf(LOANS))).containsExactly(SUM, SUM);
        assertThat(world.lender1.lines("partial"))
                .map(line -> line.get("step") + "." + line.get("try"))
                .containsExactly("1.1", "2.1", "3.100001");
        assertThat(second.traffic().roundTrips()).isEqualTo(5);
        assertThat(second.traffic().bytesFromSites())
                .isGreaterThan(stored.traffic().bytesFromSites());
    }

    @Test
    void stepsGoOnThoughTheLastLeaderHadClosedTheAttempt() throws Exception {
        Federation job = world.open("closed", LOANS);
        Resumption early = new Resumption(1, Set.of(LOANS), job.versions(), job.traffic());
        world.ask(job, scoreOf(LOANS));
        job.close();
        world.advance(1);
        world.kill(Simulation.FIRST);
        AttemptId attempt = Questions.attempt("closed");
        world.hub(Simulation.SECOND).lead(2, List.of(attempt));

        Federation second = world.finish(
                world.begin(() -> world.hub(Simulation.SECOND).resume(attempt, Questions.SUBMISSION, early)));
        world.ask(second, scoreOf(LOANS));

        assertThat(world.lender1.lines("partial").getLast().get("step").asInt()).isEqualTo(2);
    }

    @Test
    void theCatalogOfAnOlderVersionCrossesALinkOnceHoweverManyJobsResumeAtIt() throws Exception {
        List<String> jobs = List.of("a", "b", "c");
        Federation last = null;
        for (String job : jobs) {
            last = world.open(job, LOANS);
        }
        Resumption later = new Resumption(1, Set.of(LOANS), last.versions(), last.traffic());
        world.lender1.publish(LOANS, 2);
        world.kill(Simulation.FIRST);
        world.hub(Simulation.SECOND).lead(2);
        AtomicInteger catalogs = new AtomicInteger();
        world.tamper = (_, message) -> {
            catalogs.addAndGet(message.getReply().getOpened().hasPinned() ? 1 : 0);
            return List.of(message);
        };

        for (String job : jobs) {
            Federation resumed = world.finish(world.begin(
                    () -> world.hub(Simulation.SECOND).resume(Questions.attempt(job), Questions.SUBMISSION, later)));
            assertThat(resumed.versions()).isEqualTo(later.versions());
            assertThat(resumed.catalog().map(LOANS))
                    .usingRecursiveComparison()
                    .ignoringFields("holdings.freshness.superseded")
                    .isEqualTo(last.catalog().map(LOANS));
            assertThat(resumed.catalog().map(LOANS).holdings())
                    .extracting(holding -> holding.freshness().superseded())
                    .containsExactly(true, false);
        }
        assertThat(world.ask(resume(), scoreOf(LOANS))).containsExactly(SUM, SUM);

        assertThat(catalogs).hasValue(2);
    }

    @Test
    void theDeposedLeaderIsAnsweredNoMoreAndCannotCloseTheAttempt() throws Exception {
        world.hub(Simulation.SECOND).lead(2, List.of(ATTEMPT));
        Federation second = resume();

        Future<List<Answer>> late = world.asking(first, scoreOf(LOANS));
        world.advance(2);
        first.close();
        world.advance(1);

        assertThat(late).isNotDone();
        assertThat(world.lender1.versionsAfterUpkeep()).isEqualTo(2);
        assertThat(world.ask(second, scoreOf(LOANS))).containsExactly(SUM, SUM);
    }

    @Test
    void anAttemptThatNoLeaderResumesLosesItsPinAndCannotBeResumedLater() {
        world.kill(Simulation.FIRST);
        world.hub(Simulation.SECOND).lead(2, List.of(ATTEMPT));
        world.advance(65);

        assertThat(world.lender1.versionsAfterUpkeep()).isOne();
        assertThatThrownBy(this::resume).isInstanceOf(PinnedVersionLost.class);
    }

    @Test
    void butOneWhoseJobStillWaitsItsTurnKeepsIt() throws Exception {
        world.kill(Simulation.FIRST);
        world.hub(Simulation.SECOND).keepVersionsWhile(ATTEMPT::equals);
        world.hub(Simulation.SECOND).lead(2, List.of(ATTEMPT));
        world.advance(65);

        assertThat(world.lender1.versionsAfterUpkeep()).isEqualTo(2);
        assertThat(world.ask(resume(), scoreOf(LOANS))).containsExactly(SUM, SUM);
    }

    @Test
    void aRunWhoseResultWasNeverStoredCanStillBeResumedAtItsVersion() throws Exception {
        AttemptId attempt = Questions.attempt("ended");
        RecoveryLog log = new RecoveryLog();
        JobResult unstored = run(Simulation.FIRST, attempt, log);
        byte[] pins = log.takePiece(false).orElseThrow();
        world.lender1.publish(LOANS, 2);
        world.advance(5);
        world.lender1.versionsAfterUpkeep();
        world.kill(Simulation.FIRST);
        world.hub(Simulation.SECOND).lead(2, List.of(attempt));

        JobResult again = run(
                Simulation.SECOND, attempt, RecoveryLog.resuming(1, _ -> pins).orElseThrow());

        assertThat(again.outputs().getFirst().value().values())
                .containsExactly(unstored.outputs().getFirst().value().values());
    }

    @Test
    void aJobThatIsSuspendedWhileItIsPinnedAgainKeepsItsVersionsThroughTheOutage() throws Exception {
        world.cut("lender-2");
        world.kill(Simulation.FIRST);
        world.hub(Simulation.SECOND).lead(2, List.of(ATTEMPT));
        Future<?> pinning =
                world.begin(() -> world.hub(Simulation.SECOND).resume(ATTEMPT, Questions.SUBMISSION, stored));
        world.advance(10);

        pinning.cancel(true);
        world.until(() -> world.hub(Simulation.SECOND).waitingFor(ATTEMPT).isEmpty());
        world.advance(100);
        world.heal("lender-2");
        world.advance(5);

        assertThat(world.lender1.versionsAfterUpkeep()).isEqualTo(2);
        assertThat(world.ask(resume(), scoreOf(LOANS))).containsExactly(SUM, SUM);
    }

    @Test
    void aHeldVersionOutlastsItsAttemptACutAndANewLeaderUntilItIsLetGo() throws Exception {
        AtomicReference<Map<SiteId, Set<DataVersion>>> held = new AtomicReference<>(
                Map.of(world.lender1.id, Set.of(stored.versions().get(world.lender1.id))));
        world.hub().holdVersions(() -> Optional.of(held.get()));
        world.advance(3);
        first.close();
        world.cut("lender-1");
        world.advance(600);
        world.kill(Simulation.FIRST);
        world.hub(Simulation.SECOND).holdVersions(Optional::empty);
        world.hub(Simulation.SECOND).lead(2);
        world.heal("lender-1");
        world.advance(40);
        assertThat(world.lender1.versionsAfterUpkeep()).isEqualTo(2);
        world.hub(Simulation.SECOND).holdVersions(() -> Optional.of(held.get()));
        world.advance(40);
        assertThat(world.lender1.versionsAfterUpkeep()).isEqualTo(2);

        Federation second = resume();
        assertThat(world.ask(second, scoreOf(LOANS))).containsExactly(SUM, SUM);
        second.close();
        held.set(Map.of());
        world.advance(3);

        assertThat(world.lender1.versionsAfterUpkeep()).isOne();
    }

    @Test
    void butNotAnErasure() throws Exception {
        world.hub()
                .holdVersions(() -> Optional.of(
                        Map.of(world.lender1.id, Set.of(stored.versions().get(world.lender1.id)))));
        first.close();
        world.advance(3);
        assertThat(world.lender1.versionsAfterUpkeep()).isEqualTo(2);

        world.lender1.eraseAllBut(2);
        world.advance(3);

        assertThat(world.lender1.store.versions()).hasSize(1);
        assertThatThrownBy(() ->
                        world.finish(world.begin(() -> world.hub().resume(ATTEMPT, Questions.SUBMISSION, stored))))
                .isInstanceOf(PinnedVersionLost.class);
    }

    private JobResult run(String leader, AttemptId attempt, RecoveryLog log) throws Exception {
        Submission total = new Submission(new AnalystId("ada"), "write(sum(read('loans')), 'total')", new TreeMap<>());
        Driver driver = new Driver(world.hub(leader));
        return world.finish(world.begin(() -> driver.run(attempt, total, RunOptions.DEFAULT, log)));
    }

    private Federation resume() throws Exception {
        return world.finish(
                world.begin(() -> world.hub(Simulation.SECOND).resume(ATTEMPT, Questions.SUBMISSION, stored)));
    }
}
