package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.recovery.RecoveryLog;

/** A leader is lost in the middle of a run, and the next one replays the script over what it stored. */
class ReplayTest {
    private static final RunOptions STEPPED = new RunOptions(RunOptions.DEFAULT_TOLERANCE, Map.of("loops", "step"));
    private static final String DESCENT =
            "for (i in 1:40) { B = B - 0.3 * t(X) %*% (1 / (1 + exp(-X %*% B)) - y) / nrow(X) }\n";
    private static final String CARRIED =
            "v = y; for (i in 1:40) { B = B + t(X) %*% v / nrow(X); v = tanh(v - X %*% B / 10) }\n";
    private static final String WIDE_TABLE =
            "W = read('W'); for (i in 1:5) { u = t(W) %*% (W %*% matrix(sum(B) + i, 100, 1)); B = B + u[1:8, ] / 1e5 }\n";

    private static final class LeaderLost extends RuntimeException {}

    private final Random random = new Random(7);
    private final MemoryConsortium consortium = new MemoryConsortium()
            .atLenders("X", table(8, (_, _) -> random.nextGaussian()))
            .atLenders("W", table(100, (_, _) -> random.nextGaussian()))
            .atLenders("y", table(1, (_, _) -> random.nextInt(2)));
    private final Scripts scripts = new Scripts(consortium, "X = read('X'); y = read('y'); B = matrix(0, 8, 1)\n");
    private final List<byte[]> pieces = new ArrayList<>();

    @Test
    void theSitesAreAskedOnlyForWhatWasNotStored() throws Exception {
        Matrix undisturbed = scripts.run(DESCENT, STEPPED);
        int trips = consortium.roundTrips;

        loseTheLeader(DESCENT, new RecoveryLog(), 12);
        loseTheLeader(DESCENT, resumed(-1), 18);

        assertThat(run(DESCENT, resumed(-1))).isEqualTo(undisturbed);
        assertThat(consortium.roundTrips).isEqualTo(trips - 30);
    }

    @Test
    void theNextLeaderDrawsTheSameRandomNumbersThoughTheScriptGivesNoSeed() throws Exception {
        String noisy = "for (i in 1:20) B = B + t(X) %*% (y - tanh(X %*% B)) / 1e4 + rand(rows = 8, cols = 1) / 100\n";
        Matrix undisturbed = scripts.run(noisy, STEPPED);
        int trips = consortium.roundTrips;

        loseTheLeader(noisy, new RecoveryLog(), 12);

        assertThat(run(noisy, resumed(-1))).isEqualTo(undisturbed);
        assertThat(consortium.roundTrips).isEqualTo(trips - 12);
    }

    @Test
    void aCarriedVectorIsRebuiltOnceFromItsRecipe() throws Exception {
        Matrix undisturbed = scripts.run(CARRIED, STEPPED);
        int trips = consortium.roundTrips;

        loseTheLeader(CARRIED, new RecoveryLog(), 30);

        assertThat(run(CARRIED, resumed(-1))).isEqualTo(undisturbed);
        assertThat(consortium.roundTrips).isBetween(trips - 30, trips - 29);
    }

    @Test
    void theReplayKeepsThePlanThoughTheConditionsHaveChanged() throws Exception {
        consortium.rates = new SiteRates(1e-6, 1e3, 1e12, 1e12, 64L << 20, 0);
        Matrix undisturbed = scripts.run(WIDE_TABLE + DESCENT, STEPPED);
        int trips = consortium.roundTrips;
        loseTheLeader(WIDE_TABLE + DESCENT, new RecoveryLog(), 30);

        consortium.rates = SiteRates.ASSUMED;
        consortium.sharesTables = true;

        assertThat(run(WIDE_TABLE + DESCENT, resumed(-1))).isEqualTo(undisturbed);
        assertThat(consortium.roundTrips).isEqualTo(trips - 30);
        scripts.run(WIDE_TABLE + DESCENT, STEPPED);
        assertThat(consortium.roundTrips)
                .as("round trips of the plan for the new conditions")
                .isLessThan(trips);
    }

    @Test
    void aLargeTableIsAskedForAgainAndTheReplayGoesOnAfterIt() throws Exception {
        consortium.sharesTables = true;
        Matrix undisturbed = scripts.run(WIDE_TABLE + DESCENT, STEPPED);
        int trips = consortium.roundTrips;

        loseTheLeader(WIDE_TABLE + DESCENT, new RecoveryLog(), 30);

        assertThat(pieces.stream().mapToInt(piece -> piece.length).sum()).isLessThan(100 * 100 * Double.BYTES / 2);
        assertThat(run(WIDE_TABLE + DESCENT, resumed(-1))).isEqualTo(undisturbed);
        assertThat(consortium.roundTrips).isEqualTo(trips - 29);
    }

    @Test
    void newtonsLargeTablesAreNotAskedForAgainOnceTheyAreStored() throws Exception {
        String newton = """
                W = read('W'); b = matrix(0.01, 100, 1)
                for (i in 1:5) { p = 1 / (1 + exp(-W %*% b)); b = b - solve(t(W) %*% (W * (p * (1 - p))) + diag(matrix(50, 100, 1)), t(W) %*% (p - y) + 50 * b) }
                B = b
                """;
        Matrix undisturbed = scripts.run(newton, STEPPED);
        int trips = consortium.roundTrips;
        RecoveryLog log = new RecoveryLog();
        log.storeLargeReplies();

        loseTheLeader(newton, log, 3);

        assertThat(run(newton, resumed(-1))).isEqualTo(undisturbed);
        assertThat(consortium.roundTrips).isEqualTo(trips - 3);
    }

    @Test
    void aLostPieceCostsOnlyTime() throws Exception {
        Matrix undisturbed = scripts.run(CARRIED, STEPPED);

        loseTheLeader(CARRIED, new RecoveryLog(), 30);

        assertThat(run(CARRIED, resumed(10))).isEqualTo(undisturbed);
    }

    @Test
    void onlyLeadersThatStoreNoReplyCountAgainstTheJob() {
        loseTheLeader(DESCENT, new RecoveryLog(), 5);
        loseTheLeader(DESCENT, resumed(-1), 0);
        RecoveryLog third = resumed(-1);
        assertThat(third.idleResumptions()).isEqualTo(2);

        loseTheLeader(DESCENT, third, 1);

        assertThat(resumed(-1).idleResumptions()).isOne();
    }

    private void loseTheLeader(String script, RecoveryLog log, int afterTrips) {
        consortium.beforeEachTrip = () -> {
            do {
                log.takePiece(true).ifPresent(pieces::add);
            } while (log.hasSlices());
            if (consortium.roundTrips > afterTrips) {
                throw new LeaderLost();
            }
        };
        assertThatThrownBy(() -> run(script, log)).isInstanceOf(LeaderLost.class);
        consortium.beforeEachTrip = () -> {};
    }

    private RecoveryLog resumed(int damagedPiece) {
        RecoveryLog log = RecoveryLog.resuming(pieces.size(), index -> {
                    if (index == damagedPiece) {
                        throw new IOException("damaged");
                    }
                    return pieces.get(index);
                })
                .orElseThrow();
        pieces.add(log.takePiece(false).orElseThrow());
        return log;
    }

    private Matrix run(String script, RecoveryLog log) throws InterruptedException {
        try (log) {
            return new Driver(consortium)
                    .run(new AttemptId(new JobId("job"), 1), scripts.submission(script), STEPPED, log)
                    .outputs()
                    .getFirst()
                    .value();
        }
    }
}
