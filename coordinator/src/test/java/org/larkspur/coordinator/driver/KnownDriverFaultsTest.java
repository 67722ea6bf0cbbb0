package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.coordinator.driver.MemoryConsortium.lender;
import static org.larkspur.coordinator.driver.Scripts.table;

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
import org.larkspur.protocol.codec.WorkEncoder;
import org.larkspur.testing.KnownIssue;

/** Faults that should cost a job only time. */
class KnownDriverFaultsTest {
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
    @KnownIssue("H10: the third site to restart uses up the replays, and the whole recipe is too large to send")
    void aLongRecipeSurvivesARollingRestart() {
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
        RoundTrip trip = new RoundTrip(List.of(new Question(last, SITES, null)), new RestartingSites(), keeping);

        assertThatCode(() -> trip.make(_ -> marked)).doesNotThrowAnyException();
    }

    @Test
    @KnownIssue("H11: a leader that dies while the sites rebuild a vector counts against the job")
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

    private void loseTheLeader(RecoveryLog log, int afterTrips, List<byte[]> pieces) {
        consortium.beforeEachTrip = () -> {
            log.takePiece(true).ifPresent(pieces::add);
            if (consortium.roundTrips > afterTrips) {
                throw new LeaderLost();
            }
        };
        AttemptId attempt = new AttemptId(new JobId("job"), 1);
        assertThatThrownBy(() -> new Driver(consortium).run(attempt, scripts.submission(CARRIED), Scripts.STEPPED, log))
                .isInstanceOf(LeaderLost.class);
    }

    private static RecoveryLog resumed(List<byte[]> pieces) {
        RecoveryLog log = RecoveryLog.resuming(pieces.size(), pieces::get).orElseThrow();
        pieces.add(log.takePiece(false).orElseThrow());
        return log;
    }

    /** Each time that all the sites are asked, the next one has restarted. Steps are encoded as for the wire. */
    private static final class RestartingSites implements Federation {
        private final Queue<SiteId> yetToRestart = new ArrayDeque<>(SITES);

        @Override
        public Map<SiteId, List<Answer>> exchange(Map<SiteId, Work> work) {
            var _ = new WorkEncoder().encode(work);
            SiteId restarted = work.size() == SITES.size() ? yetToRestart.poll() : null;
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
