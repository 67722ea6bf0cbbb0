package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.coordinator.driver.MemoryConsortium.lender;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.coordinator.jobs.JobLimits;
import org.larkspur.coordinator.recovery.RecoveryLog;
import org.larkspur.planner.Question;
import org.larkspur.planner.kept.KeptValueTracker;
import org.larkspur.planner.kept.LiveValue;
import org.larkspur.planner.kept.MaterializationPolicy;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.WorkEncoder;

/** The limits on trying again count only what the job itself may have caused. */
class RetryLimitsTest {
    private static final List<SiteId> SITES = List.of(lender(0), lender(1), lender(2));
    private static final String CARRIED = """
            v = X[, 1]; B = matrix(0, 4, 1)
            for (i in 1:40) { v = tanh(v - X %*% B / 10); B = B + t(X) %*% v / nrow(X) }
            """;

    private static final class LeaderLost extends RuntimeException {}

    private final Random random = new Random(7);
    private final MemoryConsortium consortium =
            new MemoryConsortium().atLenders("X", table(4, (_, _) -> random.nextGaussian()));
    private final Scripts scripts = new Scripts(consortium, "X = read('X')\n");

    @Test
    void aLongRecipeSurvivesARollingRestart() {
        assertThatCode(() -> askForALongRecipe(new RestartingSites(SITES, true)))
                .doesNotThrowAnyException();
    }

    @Test
    void aLongRecipeSurvivesASiteThatRestartsDuringEveryRebuild() {
        assertThatCode(() -> askForALongRecipe(new RestartingSites(Collections.nCopies(22, lender(0)), true)))
                .doesNotThrowAnyException();
    }

    @Test
    void aSiteThatCannotKeepALongRecipesValuesFailsItByName() {
        assertThatThrownBy(() -> askForALongRecipe(new RestartingSites(Collections.nCopies(22, lender(0)), false)))
                .isInstanceOf(LarkspurException.class)
                .hasMessageContaining(lender(0) + " kept losing");
    }

    private static void askForALongRecipe(Federation sites) throws InterruptedException {
        DatasetName wide = new DatasetName("wide");
        RowExpr rows = RowExpr.source(wide, 2048);
        KeptValueTracker keeping = new KeptValueTracker();
        RowExpr carried = rows.select(0);
        Fragment last = null;
        Fragment asSent = null;
        // Each iteration adds 256 KiB to the recipe, and a step may weigh 32 MiB.
        for (int iteration = 1; iteration <= 140; iteration++) {
            RowExpr next = rows.times(Matrix.filled(2048, 16, 1.0 / iteration))
                    .zip(BinaryOp.ADD, carried)
                    .map(UnaryOp.TANH);
            carried = next;
            last = new Fragment.Sums(Cohort.allOf(wide), next);
            asSent = keeping.apply(
                            List.of(last), () -> List.of(new LiveValue(1, MaterializationPolicy.KEEP, _ -> next)))
                    .getFirst();
        }
        Fragment marked = asSent;
        RoundTrip trip = new RoundTrip(List.of(new Question(last, SITES, null)), sites, keeping);

        trip.make(_ -> marked);
    }

    @Test
    void leadersThatDieWhileTheJobWaitsForTheSitesAreNotHeldAgainstIt() {
        List<byte[]> pieces = new ArrayList<>();
        loseTheLeader(new RecoveryLog(), 20, pieces);

        for (int leader = 0; leader < JobLimits.STANDARD.attempts(); leader++) {
            loseTheLeader(resumed(pieces), 0, pieces);
        }

        assertThat(resumed(pieces).idleResumptions())
                .as("leaders held against the job, which fails beyond the limit")
                .isLessThanOrEqualTo(JobLimits.STANDARD.attempts());
    }

    @Test
    void everyLeaderIsHeldAgainstAJobThatKillsItAsSoonAsAReplyComes() {
        assertThat(afterKillingLeaders(5).idleResumptions()).isEqualTo(5);
    }

    /** A kill from the kernel looks like a restart, so such a job gets as many leaders as any other, and no more. */
    @Test
    void suchAJobFailsOnceItHasUsedUpItsLeaders() {
        int most = JobLimits.STANDARD.attempts();

        assertThat(afterKillingLeaders(most).idleResumptions()).isLessThanOrEqualTo(most);
        assertThat(afterKillingLeaders(most + 1).idleResumptions())
                .as("leaders held against the job, which fails beyond the limit")
                .isGreaterThan(most);
    }

    @Test
    void aJobThatKillsItsLeadersWhileItWaitsForTheSitesIsNotTriedWithoutEnd() {
        List<byte[]> pieces = new ArrayList<>();
        loseTheLeader(new RecoveryLog(), 20, pieces);
        for (int leader = 0; leader < 5; leader++) {
            loseTheLeader(resumed(pieces), 0, pieces);
        }

        assertThat(resumed(pieces).fruitlessLeaders()).isEqualTo(6);
    }

    /** The log that the next finds. */
    private RecoveryLog afterKillingLeaders(int leaders) {
        List<byte[]> pieces = new ArrayList<>();
        loseTheLeader(new RecoveryLog(), 20, pieces);

        for (int leader = 1; leader <= leaders; leader++) {
            RecoveryLog log = resumed(pieces);
            int before = pieces.size();
            log.storeIn(() -> {
                log.takePiece(false).ifPresent(pieces::add);
                if (pieces.size() > before + 1) {
                    throw new LeaderLost();
                }
            });
            consortium.beforeEachTrip = () -> {
                log.takePiece(false).ifPresent(pieces::add);
                if (consortium.roundTrips > 5) {
                    throw new LeaderLost();
                }
            };
            assertLosesTheLeader(log);
        }
        return resumed(pieces);
    }

    @Test
    void leadersThatDieDuringTheReplayAreCountedApart() {
        List<byte[]> pieces = new ArrayList<>();
        loseTheLeader(new RecoveryLog(), 20, pieces);
        for (int leader = 1; leader < 30; leader++) {
            resumed(pieces);
        }

        RecoveryLog last = resumed(pieces);
        assertThat(last.idleResumptions()).isEqualTo(2);
        assertThat(last.fruitlessLeaders()).isEqualTo(30);
        loseTheLeader(last, 5, pieces);
        assertThat(resumed(pieces).fruitlessLeaders()).isOne();
    }

    @Test
    void anAttemptThatWaitsToPinCanBeCarriedOnAndStoresItsPinsBeforeItsFirstStep() throws IOException {
        RecoveryLog first = new RecoveryLog();
        first.recordBeforePinning();
        List<byte[]> pieces = new ArrayList<>(List.of(first.takePiece(true).orElseThrow()));
        RecoveryLog second = resumed(pieces);
        second.storeIn(() -> second.takePiece(true).ifPresent(pieces::add));
        consortium.beforeEachTrip = () -> {
            throw new LeaderLost();
        };

        assertLosesTheLeader(second);

        assertThat(Wire.RecoveryPiece.parseFrom(pieces.getLast()).getState().getUnpinned())
                .isFalse();
    }

    private void loseTheLeader(RecoveryLog log, int afterTrips, List<byte[]> pieces) {
        consortium.beforeEachTrip = () -> {
            log.takePiece(true).ifPresent(pieces::add);
            if (consortium.roundTrips > afterTrips) {
                throw new LeaderLost();
            }
        };
        assertLosesTheLeader(log);
    }

    private void assertLosesTheLeader(RecoveryLog log) {
        AttemptId attempt = new AttemptId(new JobId("job"), 1);
        assertThatThrownBy(() -> new Driver(consortium).run(attempt, scripts.submission(CARRIED), Scripts.STEPPED, log))
                .isInstanceOf(LeaderLost.class);
        log.close();
    }

    private static RecoveryLog resumed(List<byte[]> pieces) {
        RecoveryLog log = RecoveryLog.resuming(pieces.size(), pieces::get).orElseThrow();
        pieces.add(log.takePiece(false).orElseThrow());
        return log;
    }

    /** Each time that all the sites are asked, the next one has restarted. Steps are encoded as for the wire. */
    private static final class RestartingSites implements Federation {
        private final Queue<SiteId> yetToRestart;
        private final boolean linksBreak;
        private final Map<SiteId, Long> sessions = new HashMap<>();

        RestartingSites(List<SiteId> inTurn, boolean linksBreak) {
            this.yetToRestart = new ArrayDeque<>(inTurn);
            this.linksBreak = linksBreak;
        }

        @Override
        public long sessionsOf(SiteId site) {
            return sessions.getOrDefault(site, 0L);
        }

        @Override
        public Map<SiteId, List<Answer>> exchange(Map<SiteId, Work> work) {
            var _ = new WorkEncoder().encode(work);
            SiteId restarted = work.size() == SITES.size() ? yetToRestart.poll() : null;
            if (restarted != null && linksBreak) {
                sessions.merge(restarted, 1L, Long::sum);
            }
            Map<SiteId, List<Answer>> answers = new HashMap<>();
            work.forEach((site, own) -> answers.put(
                    site,
                    Collections.nCopies(
                            own.fragments().size(),
                            site.equals(restarted) ? new Answer.Forgotten() : new Cells(Matrix.filled(1, 16, 1)))));
            return answers;
        }

        @Override
        public Catalog catalog() {
            return new Catalog(List.of());
        }

        @Override
        public Map<SiteId, DataVersion> versions() {
            return Map.of();
        }

        @Override
        public Traffic traffic() {
            return new Traffic(0, 0, 0);
        }

        @Override
        public void close() {}
    }
}
