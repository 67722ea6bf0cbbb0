package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.catalog.MaskedTerms;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.LogitGradient;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.id.Stamp;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.coordinator.federation.Availability;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.coordinator.federation.Hub;
import org.larkspur.coordinator.federation.PinnedVersionLost;
import org.larkspur.gate.Declined;
import org.larkspur.gate.Verdict;
import org.larkspur.gate.joint.AdditiveShare;
import org.larkspur.protocol.Wire;
import org.larkspur.site.boundary.Purpose;
import org.larkspur.site.gateway.MaskedExchange;
import org.larkspur.site.gateway.PeerLost;
import org.larkspur.testing.KnownIssue;

/** How a coordinator tries a masked product again. The gateways are real, and the exchange between the sites is not. */
@Timeout(120)
class MaskedTriesTest {
    private static final DatasetName CARDS = new DatasetName("cards");
    private static final DatasetName SCORES = new DatasetName("scores");
    private static final SiteId SILENT_DEALER = new SiteId("dealer-1");
    private static final Set<SiteId> DEALERS = Set.of(SILENT_DEALER, new SiteId("dealer-2"));

    /** Only the gate can make a share, so this is the outcome of a try that both sites ran. */
    private static final Refusal MET = Refusal.KEYS_INTERLEAVE;

    private static final VirtualThreadSchedulerMXBean VIRTUAL_THREADS =
            ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);

    private final RoomForOne lender = new RoomForOne(false);
    private final RoomForOne partner = new RoomForOne(true);
    private final List<CompletableFuture<AdditiveShare>> slowFailures = new CopyOnWriteArrayList<>();
    private volatile boolean linkIsDown;
    private volatile boolean failsSlowly;
    private Simulation world;

    @BeforeEach
    void start(@TempDir Path root) throws Exception {
        world = new Simulation(root);
        world.lender1.joins = Optional.of(lender);
        world.partner.joins = Optional.of(partner);
        world.started();
        world.lender1.publish(CARDS, 0);
        world.partner.publishWithTheKeysOf(world.lender1, SCORES);
        world.advance(1);
    }

    @AfterEach
    void stop() throws IOException {
        world.close();
    }

    @Test
    void twoSitesWithRoomForOneProductAreNotBusyByTurns() throws Exception {
        partner.fullFor = 1;

        Future<List<Answer>> product = askForTheProduct(world.hub());
        while (!product.isDone() && lender.tries < 30) {
            tick();
        }

        assertThat(product).as("after %d tries", lender.tries).isDone();
        assertThat(world.finish(product)).contains(MET);
    }

    @Test
    void anOutageBetweenTwoSitesIsTimedAcrossLeaders() throws Exception {
        linkIsDown = true;
        var _ = askForTheProduct(world.hub());
        pass(100);

        world.kill(Simulation.FIRST);
        world.hub(Simulation.SECOND).lead(2);
        Future<List<Answer>> resumed = askForTheProduct(world.hub(Simulation.SECOND));
        pass(40);

        assertThat(resumed).as("140 s into the outage").isDone();
    }

    /** These tries fail at once. The clock stops half a pause after the deadline, so a job that paused would never end. */
    @Test
    void noPauseFollowsTheDecidingTry() throws Exception {
        linkIsDown = true;
        Future<List<Answer>> product = askForTheProduct(world.hub());
        world.until(() -> !lender.builds.isEmpty());
        pass(120);
        tick();
        tick();

        world.until(product::isDone);
    }

    @Test
    void anOutageIsTimedWhileItsOnlyJobIsSuspended() throws Exception {
        linkIsDown = true;
        Future<List<Answer>> product = askForTheProduct(world.hub());
        pass(10);
        product.cancel(true);

        pass(105);
        assertThat(world.hub().availability(Set.of(CARDS, SCORES))).isEqualTo(Availability.DELAYED);
        pass(8);
        assertThat(world.hub().availability(Set.of(CARDS, SCORES))).isEqualTo(Availability.UNREACHABLE);

        Future<List<Answer>> again = askForTheProduct(world.hub(), "again", RowExpr.source(CARDS, TestSite.COLS));
        pass(5);
        assertThat(again).isDone();
    }

    @Test
    void aNewLeaderDoesNotGiveAPairUpEarly() throws Exception {
        linkIsDown = true;
        var _ = askForTheProduct(world.hub());
        pass(60);

        world.kill(Simulation.FIRST);
        world.hub(Simulation.SECOND).lead(2);
        Future<List<Answer>> resumed = askForTheProduct(world.hub(Simulation.SECOND));
        pass(40);
        linkIsDown = false;
        while (!resumed.isDone()) {
            tick();
        }

        assertThat(world.finish(resumed)).contains(MET);
    }

    @Test
    void aTryThatBeganBeforeTheLinkHealedFailsNoJobThatCameAfter() throws Exception {
        linkIsDown = true;
        Future<List<Answer>> givenUp = askForTheProduct(world.hub());
        while (!givenUp.isDone()) {
            tick();
        }
        // A job that came in the very instant of the deciding try would fail with it.
        tick();
        failsSlowly = true;
        RowExpr cards = RowExpr.source(CARDS, TestSite.COLS);
        var _ = askForTheProduct(world.hub(), "early", cards);
        while (slowFailures.size() < 2) {
            tick();
        }

        linkIsDown = false;
        tick();
        Future<List<Answer>> same = askForTheProduct(world.hub(), "same", cards);
        Future<List<Answer>> other = askForTheProduct(world.hub(), "other", cards.map(UnaryOp.ABS));
        pass(3);
        slowFailures.forEach(share -> share.completeExceptionally(new PeerLost(Optional.empty())));
        while (!same.isDone() || !other.isDone()) {
            tick();
        }

        assertThat(world.finish(same)).contains(MET);
        assertThat(world.finish(other)).contains(MET);
    }

    @Test
    void laterProductsDoNotTakeTheMemoryThatAWideOneWaitsFor() throws Exception {
        partner.fullForTheFirstBuild = true;
        Future<List<Answer>> wide = askForTheProduct(world.hub());
        while (partner.tries < 8) {
            tick();
        }

        Future<List<Answer>> narrow = askForTheProduct(
                world.hub(), "later", RowExpr.source(CARDS, TestSite.COLS).map(UnaryOp.ABS));
        pass(30);
        assertThat(partner.builds).as("the builds that have asked for memory").hasSize(1);

        partner.fullForTheFirstBuild = false;
        while (!wide.isDone() || !narrow.isDone()) {
            tick();
        }
        assertThat(world.finish(wide)).contains(MET);
        assertThat(world.finish(narrow)).contains(MET);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anErasureEndsTheProductWhoseTryItCutsShort(boolean atThePartner) throws Exception {
        linkIsDown = true;
        failsSlowly = true;
        Future<List<Answer>> product = askForTheProduct(world.hub());
        while (slowFailures.size() < 2) {
            tick();
        }
        List<Connection> links = List.copyOf(world.connections);

        (atThePartner ? world.partner : world.lender1).eraseAllBut(1);
        failsSlowly = false;
        slowFailures.forEach(share -> share.completeExceptionally(new PeerLost(Optional.empty())));
        pass(5);

        assertThat(product).isDone();
        assertThatThrownBy(() -> world.finish(product)).isInstanceOf(PinnedVersionLost.class);
        assertThat(world.connections).isEqualTo(links);
    }

    @Test
    void aProductThatMeetsALostVersionLetsItsJobStartAgain() throws Exception {
        linkIsDown = true;
        failsSlowly = true;
        Future<List<Answer>> product = askForTheProduct(world.hub());
        while (slowFailures.size() < 2) {
            tick();
        }

        slowFailures.forEach(share -> share.completeExceptionally(Declined.because(Refusal.VERSION_GONE)));
        pass(5);

        assertThatThrownBy(() -> world.finish(product)).isInstanceOf(PinnedVersionLost.class);
    }

    @Test
    @KnownIssue(
            value = "HA24: each joined job waits for a dealer that is known to be silent",
            symptom = "the second job")
    void aJoinedJobBeginsAtTheDealerThatAnswered() throws Exception {
        List<List<String>> dealersOfEachJob = new ArrayList<>();
        for (String name : List.of("first", "second")) {
            lender.dealers.clear();
            Federation job = world.finish(world.begin(
                    () -> world.hub().open(Questions.attempt(name), Questions.SUBMISSION, Set.of(CARDS, SCORES))));
            RowExpr cards = RowExpr.source(CARDS, TestSite.COLS);
            RowExpr columns = RowExpr.concat(List.of(
                    cards.select(0), RowExpr.source(SCORES, TestSite.COLS).select(0)));
            LogitGradient gradient =
                    new LogitGradient(Cohort.allOf(CARDS), columns, Matrix.column(0, 0), cards.select(1));
            Future<List<Answer>> sum = world.asking(job, new Work(List.of(gradient.fragment()), Set.of()));
            while (!sum.isDone()) {
                tick();
            }
            assertThat(world.finish(sum)).contains(MET);
            dealersOfEachJob.add(List.copyOf(lender.dealers));
        }

        assertThat(dealersOfEachJob.getFirst()).contains(SILENT_DEALER.name());
        assertThat(dealersOfEachJob.getLast()).as("the second job's dealers").doesNotContain(SILENT_DEALER.name());
    }

    private Future<List<Answer>> askForTheProduct(Hub hub) throws Exception {
        return askForTheProduct(hub, "job", RowExpr.source(CARDS, TestSite.COLS));
    }

    private Future<List<Answer>> askForTheProduct(Hub hub, String name, RowExpr lenders) throws Exception {
        Federation job = world.finish(
                world.begin(() -> hub.open(Questions.attempt(name), Questions.SUBMISSION, Set.of(CARDS, SCORES))));
        Fragment product =
                new Fragment.Moments(Cohort.allOf(CARDS), lenders, RowExpr.source(SCORES, TestSite.COLS), RowExpr.ONE);
        return world.asking(job, new Work(List.of(product), Set.of()));
    }

    private void pass(int seconds) throws InterruptedException {
        for (int tick = 0; tick < 4 * seconds; tick++) {
            tick();
        }
    }

    /** A build has a virtual thread of its own, which the simulation does not wait for. The clock must not outrun it. */
    private void tick() throws InterruptedException {
        do {
            Thread.sleep(2);
        } while (VIRTUAL_THREADS.getQueuedVirtualThreadCount() + VIRTUAL_THREADS.getMountedVirtualThreadCount() > 0);
        world.advance(0.25);
        lender.dropIfUnwanted();
        partner.dropIfUnwanted();
        if (lender.held.isPresent() && lender.held.map(Try::stamp).equals(partner.held.map(Try::stamp))) {
            lender.end(Declined.because(MET));
            partner.end(Declined.because(MET));
        }
    }

    private record Try(Stamp stamp, BooleanSupplier wanted, CompletableFuture<AdditiveShare> share) {}

    /** Like a real site, it frees a try's memory a moment after the try has ceased to be wanted. */
    private final class RoomForOne implements MaskedExchange {
        private final boolean listens;
        volatile Optional<Try> held = Optional.empty();
        final List<AttemptId> builds = new CopyOnWriteArrayList<>();
        final List<String> dealers = new CopyOnWriteArrayList<>();
        volatile boolean fullForTheFirstBuild;
        int fullFor;
        int tries;

        RoomForOne(boolean listens) {
            this.listens = listens;
        }

        void dropIfUnwanted() {
            if (held.isPresent() && !held.get().wanted().getAsBoolean()) {
                end(new PeerLost(Optional.empty()));
            }
        }

        void end(Throwable why) {
            Try over = held.orElseThrow();
            held = Optional.empty();
            over.share().completeExceptionally(why);
        }

        @Override
        public CompletableFuture<AdditiveShare> multiply(
                Wire.Deal deal, Purpose purpose, Work work, CompletableFuture<Verdict> gate, BooleanSupplier wanted) {
            AttemptId build = purpose.stamp().attempt();
            if (!builds.contains(build)) {
                builds.add(build);
            }
            dealers.add(deal.getJoined().getDealer());
            if (linkIsDown && failsSlowly) {
                slowFailures.add(new CompletableFuture<>());
                return slowFailures.getLast();
            } else if (linkIsDown || deal.getJoined().getDealer().equals(SILENT_DEALER.name())) {
                return CompletableFuture.failedFuture(new PeerLost(Optional.empty()));
            } else if (++tries <= fullFor || held.isPresent() || (fullForTheFirstBuild && builds.indexOf(build) == 0)) {
                return CompletableFuture.failedFuture(new CancellationException());
            }
            held = Optional.of(new Try(purpose.stamp(), wanted, new CompletableFuture<>()));
            return held.get().share();
        }

        @Override
        public void keepWhile(AttemptId attempt, BooleanSupplier isOpen) {}

        @Override
        public Optional<MaskedTerms> terms() {
            return Optional.of(new MaskedTerms(Set.of("*"), listens, 50, DEALERS));
        }

        @Override
        public Optional<Refusal> objectionTo(Wire.Deal deal, Purpose purpose, Work work) {
            return Optional.empty();
        }

        @Override
        public Optional<Refusal> objectionTo(Wire.Reuse reuse) {
            return Optional.empty();
        }

        @Override
        public void close() {}
    }
}
