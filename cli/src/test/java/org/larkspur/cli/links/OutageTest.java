package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.cli.links.Questions.BUREAU;
import static org.larkspur.cli.links.Questions.LOANS;
import static org.larkspur.cli.links.Questions.scalar;
import static org.larkspur.cli.links.Questions.scoreOf;
import static org.larkspur.cli.links.Simulation.FIRST;
import static org.larkspur.cli.links.Simulation.SECOND;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.SiteChoice;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.coordinator.federation.Availability;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.coordinator.federation.SiteRegister;

/** After 120 s, and not before, the jobs that need an unreachable site fail within 10 s. */
@Timeout(120)
class OutageTest {
    private static final Answer SUM = scalar(TestSite.sum(0, 0));
    private static final String LENDER = "lender-1";

    private Simulation world;

    @BeforeEach
    void build(@TempDir Path root) throws IOException {
        world = new Simulation(root);
    }

    @AfterEach
    void stop() throws IOException {
        world.close();
    }

    @ParameterizedTest(name = "cut {0} s after a beat")
    @ValueSource(doubles = {1, 2.75})
    void jobsThatNeedTheSiteFailOnTimeWhileOthersRun(double phase) throws Exception {
        world.started().advance(phase);
        Federation running = world.open("running", LOANS);
        world.cut(LENDER);
        Future<?> step = world.asking(running, scoreOf(LOANS));
        world.advance(60);
        Future<?> opening = world.opening(FIRST, "opening", LOANS);
        assertThat(world.hub().waitingFor(Questions.attempt("running")).orElseThrow())
                .startsWith("lender-1, last heard 6");
        assertThat(world.ask(world.open("other", BUREAU), scoreOf(BUREAU))).containsExactly(SUM);

        assertFailsBetween(60, 70, step, opening);
        assertUnreachable(world.opening(FIRST, "later", LOANS));

        world.heal(LENDER);
        world.advance(5);
        assertThat(world.ask(world.open("healed", LOANS), scoreOf(LOANS))).containsExactly(SUM, SUM);
    }

    @ParameterizedTest(name = "cut {0} s after a beat")
    @ValueSource(doubles = {0, 0.75, 1.5, 2.75})
    void aCutOfJustUnder120SecondsCostsOnlyTimeEvenIfTheSitePublishes(double phase) throws Exception {
        world.started().advance(phase);
        Federation job = world.open("job", LOANS);
        world.cut(LENDER);
        Future<List<Answer>> step = world.asking(job, scoreOf(LOANS));
        world.lender1.publish(LOANS, 1);
        world.advance(119.75);
        assertThat(world.lender1.versionsAfterUpkeep()).isEqualTo(2);
        world.heal(LENDER);
        world.advance(4.25);
        assertThat(world.finish(step)).containsExactly(SUM, SUM);
    }

    @Test
    void onlyTheDatasetsOfAMissingSiteAreUnavailable() throws Exception {
        assertThat(world.started().hub().hasOutage()).isFalse();
        world.cut(LENDER);
        world.advance(10);
        assertThat(world.hub().hasOutage()).isTrue();
        assertThat(world.hub().availability(Set.of(LOANS, BUREAU))).isEqualTo(Availability.DELAYED);
        assertThat(world.hub().availability(Set.of(BUREAU))).isEqualTo(Availability.AVAILABLE);

        world.advance(120);
        assertThat(world.hub().availability(Set.of(LOANS))).isEqualTo(Availability.UNREACHABLE);
        assertThat(world.hub().among(SiteChoice.only(Set.of(world.lender2.id))).availability(Set.of(LOANS)))
                .isEqualTo(Availability.AVAILABLE);

        world.heal(LENDER);
        world.advance(5);
        assertThat(world.hub().hasOutage()).isFalse();
    }

    @Test
    void aLostSiteCountsOnlyAgainstTheSuspendedJobsThatAreKnownToNeedIt() throws Exception {
        Federation answered = world.started().open("answered", LOANS);
        Federation asking = world.open("asking", LOANS);
        world.ask(answered, scoreOf(LOANS));
        world.ask(asking, scoreOf(LOANS));
        world.cut(LENDER);
        world.asking(asking, scoreOf(LOANS)).cancel(true);

        world.advance(130);

        assertThatCode(answered::requireSites).doesNotThrowAnyException();
        assertThatThrownBy(asking::requireSites).hasMessageContaining(LENDER);
    }

    @Test
    void aSitePausedFor30SecondsIsNotEvenAskedAgain() throws Exception {
        Federation job = world.started().open("job", LOANS);
        world.setPaused(LENDER, true);
        Future<List<Answer>> step = world.asking(job, scoreOf(LOANS));
        world.advance(30);
        world.setPaused(LENDER, false);
        world.advance(1);
        assertThat(world.finish(step)).containsExactly(SUM, SUM);
        assertThat(job.traffic().roundTrips()).isEqualTo(2);
    }

    @Test
    void aPausedCoordinatorDoesNotBlameTheSites() throws Exception {
        Federation job = world.started().open("job", LOANS);
        world.setPaused(FIRST, true);
        Future<List<Answer>> step = world.asking(job, scoreOf(LOANS));
        world.advance(150);
        world.cut(FIRST);
        world.setPaused(FIRST, false);
        world.heal(FIRST);
        world.advance(5);
        assertThat(world.finish(step)).containsExactly(SUM, SUM);
    }

    @Test
    void aCoordinatorWhoseTimerWasLateIsNotJudgedUntilItsSitesCouldReturn() throws Exception {
        world.started().advance(5);
        assertThat(world.hub().keepsUp()).isTrue();
        world.setPaused(FIRST, true);
        world.advance(9);
        world.setPaused(FIRST, false);

        world.advance(14);
        assertThat(world.hub().keepsUp()).isFalse();
        world.advance(2);
        assertThat(world.hub().keepsUp()).isTrue();
    }

    @Test
    void theDeadlineHoldsWhenAFollowerTakesOver() throws Exception {
        world.started().cut(LENDER);
        world.advance(60);
        world.kill(FIRST);
        world.advance(2);
        world.hub(SECOND).lead(2);
        assertFailsBetween(58, 68, world.opening(SECOND, "job", LOANS));
    }

    @ParameterizedTest
    @ValueSource(ints = {-31, 31})
    void theDeadlineHoldsWhenTheNextLeadersClockIsWrong(int days) throws Exception {
        world.started().cut(LENDER);
        world.clockOf(SECOND).moveWallClock(Duration.ofDays(days));
        world.advance(60);
        world.kill(FIRST);
        world.advance(10);
        world.hub(SECOND).lead(2);
        assertFailsBetween(50, 60, world.opening(SECOND, "job", LOANS));
    }

    @Test
    void aJobThatMeetsAnElectionAfterTheDeadlineFailsWithinTenSeconds() throws Exception {
        world.started().cut(LENDER);
        world.advance(138);
        world.kill(FIRST);
        world.advance(6);
        world.hub(SECOND).lead(2);
        assertFailsBetween(2, 4, world.opening(SECOND, "job", LOANS));
    }

    @Test
    void aRestartedCoordinatorKeepsTheDeadlineAndLeavesNoSiteOutOfAMap() throws Exception {
        world.started().cut(LENDER);
        world.advance(60);
        world.kill(FIRST);
        world.advance(10);
        world.restart(FIRST);
        world.hub().lead(2);
        assertThat(world.hub().catalog().map(LOANS).sites()).containsExactly(world.lender1.id, world.lender2.id);
        assertFailsBetween(50, 60, world.opening(FIRST, "job", LOANS));
    }

    @ParameterizedTest(name = "{0} s ahead, after a stop of {1} s")
    @CsvSource({"2678400, 0", "25, 2", "-2678400, 20"})
    void theDeadlineHoldsWhenARestartedLeadersClockIsWrong(int ahead, int stop) throws Exception {
        world.started().cut(LENDER);
        world.advance(60);
        world.kill(FIRST);
        world.advance(stop);
        world.clockOf(FIRST).moveWallClock(Duration.ofSeconds(ahead));
        world.register = withoutAges(world.register);
        world.restart(FIRST);
        world.hub().lead(2);

        assertFailsBetween(60 - stop, 70 - stop, world.opening(FIRST, "job", LOANS));
    }

    /** As a ledger that was read from its database. */
    private static SiteRegister withoutAges(SiteRegister register) {
        SiteRegister copy = new MemoryRegister(() -> Duration.ZERO);
        register.withPrefix("").forEach((key, value) -> copy.put(key, value).join());
        return copy;
    }

    @Test
    void aTimeInWhichNobodyListenedCountsAgainstNoHealthySite() throws Exception {
        world.started().advance(5);
        world.kill(FIRST);
        world.advance(140);
        world.cut(LENDER);
        world.restart(FIRST);
        world.hub().lead(2);
        assertFailsBetween(120, 130, world.opening(FIRST, "job", LOANS));
    }

    @Test
    void aFollowerThatWasCutOffBelievesTheLeaderWhoWasNot() throws Exception {
        world.started().cut(SECOND);
        world.advance(140);
        world.kill(FIRST);
        world.cut(LENDER);
        world.heal(SECOND);
        world.hub(SECOND).lead(2);
        assertFailsBetween(120, 130, world.opening(SECOND, "job", LOANS));
    }

    @Test
    void aSiteThatHasNeverAnnouncedMightHoldAnything() throws Exception {
        world.restart(world.lender1);
        world.restart(world.partner);
        assertThat(world.hub().ready()).isFalse();
        assertFailsBetween(120, 130, world.opening(FIRST, "job", LOANS), world.begin(world.hub()::catalog));
    }

    @Test
    void aSiteThatCannotLogSendsNothingAndHangsNoJob() throws Exception {
        Federation job = world.started().open("job", LOANS);
        world.lender1.log.close();
        int sent = world.sentBy.get(world.lender1.id).size();
        assertFailsBetween(120, 130, world.asking(job, scoreOf(LOANS)));
        assertThat(world.sentBy.get(world.lender1.id)).hasSize(sent);
    }

    private void assertFailsBetween(double notBefore, double notAfter, Future<?>... jobs) {
        world.advance(notBefore);
        assertThat(jobs).noneMatch(Future::isDone);
        world.advance(notAfter - notBefore);
        Stream.of(jobs).forEach(this::assertUnreachable);
    }

    private void assertUnreachable(Future<?> job) {
        assertThatThrownBy(() -> world.finish(job))
                .isInstanceOfSatisfying(
                        LarkspurException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.SITE_UNREACHABLE));
    }
}
