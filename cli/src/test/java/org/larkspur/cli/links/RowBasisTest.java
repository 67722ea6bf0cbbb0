package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.cli.links.Questions.BUREAU;
import static org.larkspur.cli.links.Questions.LOANS;
import static org.larkspur.cli.links.Questions.SUBMISSION;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.Repeat;
import org.larkspur.algebra.SiteChoice;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.catalog.RowAlignment;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.coordinator.federation.PinnedVersionLost;
import org.larkspur.ingest.RowSource;
import org.larkspur.protocol.LinkWire;
import org.larkspur.site.store.LenderVersions;
import org.larkspur.site.store.People;
import org.larkspur.site.store.Pin;

/** The jobs here read only the partner's linked dataset, so no lender is asked. The test carries the links. */
@Timeout(240)
class RowBasisTest {
    private static final Work SUM =
            Questions.sums(RowExpr.source(BUREAU, TestSite.COLS + 1).select(0));
    private static final LinkWire.Terms ANY_JOB = LinkWire.Terms.newBuilder()
            .addAnalysts("*")
            .addDatasets("*")
            .setMayBeSingledOut(true)
            .build();
    private static final String SHARES = "\"shares_borrowers_with\": {\"*\": \"open\"}";

    private Simulation world;
    private int jobs;

    @BeforeEach
    void start(@TempDir Path root) throws Exception {
        world = new Simulation(root);
        adopt(world.lender1, SHARES);
        adopt(world.lender2, SHARES);
        adopt(world.partner, "\"links\": {\"bureau\": \"loans\"}");
        world.started();
        world.partner.store.publish(Map.of(
                BUREAU, RowSource.of(world.lender1.rows(0).schema(), sink -> {
                    world.lender1.rows(0).sendTo(sink);
                    world.lender2.rows(0).sendTo(sink);
                })));
        link(world.lender1);
    }

    @AfterEach
    void stop() throws IOException {
        world.close();
    }

    @Test
    void aJobWaitsForALendersRangeAndDoesNotGoWithoutIt() throws Exception {
        Future<Federation> job = world.opening(Simulation.FIRST, "waits", BUREAU);
        world.advance(100);
        assertThat(job).isNotDone();

        link(world.lender2);
        assertThat(world.ask(world.finish(job), SUM)).containsExactly(Questions.scalar(2 * TestSite.sum(0, 0)));
    }

    @Test
    void aJobWaitsForThePartnerAndThenForTheLinkAfterAnErasure() throws Exception {
        link(world.lender2);
        world.kill(world.partner);
        world.advance(20);
        Future<Federation> first = world.opening(Simulation.FIRST, "waits", BUREAU);
        DataVersion erased = world.lender1.store.erase(Map.of(LOANS, world.lender1.rows(1)));
        world.restart(world.partner);
        world.advance(20);
        assertThatThrownBy(() -> world.finish(first)).isInstanceOf(PinnedVersionLost.class);

        Future<Federation> next = world.opening(Simulation.FIRST, "starts-again", BUREAU);
        world.advance(20);
        link(world.lender1);
        assertThat(rangesOf(world.finish(next))).containsEntry(world.lender1.id, erased);
    }

    @Test
    void itGivesUpOnALinkAsOnASilentSite() throws Exception {
        Future<Federation> job = world.opening(Simulation.FIRST, "waits", BUREAU);
        world.advance(125);
        assertThatThrownBy(() -> world.finish(job)).hasMessageContainingAll("lender-2", "not yet linked");
    }

    @Test
    void aLendersWithdrawalEndsARunningJobAndRefusesTheNext() throws Exception {
        Federation job = linkAndOpen();
        adopt(world.lender1, "\"shares_borrowers_with\": {}");
        world.advance(3);

        assertThatThrownBy(() -> world.ask(job, SUM)).hasMessageContainingAll("lender-1", "does not share");
        assertThatThrownBy(this::open).hasMessageContainingAll("lender-1", "does not share");
    }

    @Test
    void aJobOnTheRangeOfARemovedLenderCannotBeRepeated() throws Exception {
        world.admit(List.of(world.lender1.id, world.lender2.id, world.partner.id));
        DataVersion version = linkAndOpen().versions().get(world.partner.id);
        Repeat first = new Repeat(
                "job0", new TreeMap<>(Map.of(world.partner.id.name(), version.name())), List.of(BUREAU.name()));
        Submission repeat =
                new Submission(SUBMISSION.analyst(), SUBMISSION.script(), SUBMISSION.args(), SiteChoice.ALL, first);
        world.remove(world.lender1);
        world.restart(Simulation.FIRST, List.of(world.lender2.id, world.partner.id));
        world.hub().lead(2);
        world.advance(20);

        assertThatThrownBy(() -> world.finish(
                        world.begin(() -> world.hub().open(Questions.attempt("again"), repeat, Set.of(BUREAU)))))
                .isInstanceOf(PinnedVersionLost.class)
                .hasMessageContaining("lender-1");
    }

    @Test
    void aLedgerThatHasForgottenALenderRunsNoJobWithoutItsRange() throws Exception {
        link(world.lender2);
        world.register = new MemoryRegister(() -> Duration.ZERO);
        world.restart(Simulation.FIRST, List.of(world.lender1.id, world.partner.id));
        world.hub().lead(2);
        world.advance(20);

        assertThatThrownBy(this::open).hasMessageContaining("lender-2");
    }

    @Test
    void aJobThatHasFinishedWithASiteDoesNotCompleteAfterItsErasure() throws Exception {
        Federation job = world.open("done", LOANS);
        world.ask(job, Questions.firstColumnOf(LOANS));
        world.lender1.store.erase(Map.of(LOANS, world.lender1.rows(1)));
        world.advance(1);

        Map<SiteId, Work> elsewhere = Map.of(world.lender2.id, Questions.scoreOf(LOANS));
        assertThatThrownBy(() -> world.finish(world.begin(() -> job.exchange(elsewhere))))
                .isInstanceOf(PinnedVersionLost.class);
        assertThatThrownBy(job::requireNoErasure).isInstanceOf(PinnedVersionLost.class);
    }

    @Test
    void thePartnerObeysALendersThresholdAndScripts() throws Exception {
        Federation job = linkAndOpen();
        world.partner
                .store
                .linking()
                .adopt(world.lender1.id, ANY_JOB.toBuilder().setThreshold(500).build());
        assertThat(world.ask(job, SUM)).containsExactly(Refusal.SMALL_DATASET);

        world.partner
                .store
                .linking()
                .adopt(
                        world.lender1.id,
                        ANY_JOB.toBuilder().setNeedsApprovals(true).build());
        assertThatThrownBy(this::open).hasMessageContaining("does not admit this script");
    }

    /** Jobs pin and finish at drawn moments, between the lenders' publications and erasures, which the partner hears of late. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aJobIsAnsweredJustIfNoLenderHasErasedSinceItsRange(int seed) throws Exception {
        Random random = new Random(seed);
        List<TestSite> lenders = List.of(world.lender1, world.lender2);
        List<Federation> running = new ArrayList<>(List.of(linkAndOpen()));
        for (int edition = 1; edition <= 8; edition++) {
            TestSite lender = lenders.get(random.nextInt(2));
            if (random.nextBoolean()) {
                lender.store.erase(Map.of(LOANS, lender.rows(edition)));
            } else {
                lender.publish(LOANS, edition);
            }
            world.advance(1);
            Federation job = running.removeFirst();
            Map<SiteId, DataVersion> ranges = rangesOf(job);
            if (lenders.stream()
                    .allMatch(each -> ranges.get(each.id).erasures()
                            == each.store.current().version().erasures())) {
                List<Answer> answers = world.ask(job, SUM);
                assertThat(answers).containsExactly(Questions.scalar(2 * TestSite.sum(0, 0)));
            } else {
                assertThatThrownBy(() -> world.ask(job, SUM)).isInstanceOf(PinnedVersionLost.class);
            }
            job.close();
            Future<Federation> next = world.opening(Simulation.FIRST, "job" + jobs++, BUREAU);
            world.advance(random.nextInt(3));
            link(lender);
            // The job asks again on the clock, and the sites answer on threads of their own.
            while (!next.isDone()) {
                Thread.sleep(250);
                world.advance(1);
            }
            running.add(world.finish(next));
            assertThat(rangesOf(running.getLast()))
                    .containsEntry(lender.id, lender.store.current().version());
        }
    }

    private static Map<SiteId, DataVersion> rangesOf(Federation job) {
        Map<SiteId, DataVersion> ranges = new HashMap<>();
        for (RowAlignment.Linked range :
                job.catalog().map(BUREAU).holdings().getFirst().links()) {
            ranges.put(range.caller(), range.version());
        }
        return ranges;
    }

    private Federation linkAndOpen() throws Exception {
        link(world.lender2);
        return open();
    }

    private Federation open() throws Exception {
        return world.open("job" + jobs++, BUREAU);
    }

    private void link(TestSite lender) throws IOException {
        try (Pin lent = lender.store.pinCurrent()) {
            DataVersion version = lent.snapshot().version();
            world.partner.store.linking().adopt(lender.id, ANY_JOB);
            world.partner
                    .store
                    .linking()
                    .link(
                            BUREAU,
                            new People.Lent(
                                    lender.id,
                                    LOANS,
                                    version,
                                    lent.snapshot()
                                            .tables()
                                            .get(LOANS)
                                            .holding()
                                            .keys(),
                                    ""),
                            lender.store.linking().borrowersOf(lent, LOANS),
                            LenderVersions.only(version));
        }
        world.advance(2);
    }

    private static void adopt(TestSite site, String terms) throws IOException {
        Path draft = Files.writeString(site.root.resolve("draft.json"), """
                {"threshold": 50, "analysts": ["*"], "datasets": ["*"], "scripts": ["*"], "masked_joins_with": [], %s}
                """.formatted(terms));
        Files.move(draft, site.policyFile(), StandardCopyOption.ATOMIC_MOVE);
    }
}
