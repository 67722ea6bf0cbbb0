package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.recovery.RecoveryLog;

/** The library's ridge on two times since 1970, which use nearly all the digits of a double. */
class WholeRelationsTest {
    @Test
    void timesInMicrosecondsThatDifferByOneAreNotTakenForEqual() throws IOException, InterruptedException {
        assertFollowsTheDelayOrIsRefused(1);
    }

    @Test
    void norAreTimesInSecondsThatDifferByAMicrosecond() throws IOException, InterruptedException {
        assertFollowsTheDelayOrIsRefused(1e-6);
    }

    @Test
    void aDifferenceOfOneLastPlaceIsNoRoundingIfItForetellsTheLabel() {
        assertThatThrownBy(() -> slopes(1e-6, Math.ulp(1.7e9), 1)).hasMessageContaining("do not determine");
    }

    @Test
    void aMicrosecondIsNoRoundingEvenIfItForetellsNothing() {
        assertThatThrownBy(() -> slopes(1e-6, 1e-6, 0)).hasMessageContaining("rounding alone");
    }

    /** The label is larger by 1 in the delayed rows, which the slopes of exact arithmetic show. */
    private static void assertFollowsTheDelayOrIsRefused(double microsecond) throws IOException, InterruptedException {
        double pull = MemoryConsortium.ROWS / 4.0 * microsecond;
        double expected = pull / (pull * microsecond + 2);
        try {
            assertThat(slopes(microsecond, microsecond, 1).get(1, 0) / expected).isBetween(0.8, 1.2);
        } catch (LarkspurException refusal) {
            assertThat(refusal.code()).isEqualTo(ErrorCode.NUMERICALLY_UNSTABLE);
        }
    }

    @Test
    void equalTimesShareTheirSlope() throws IOException, InterruptedException {
        Matrix slopes = slopes(1, 0, 1);
        assertThat(slopes.get(0, 0) / slopes.get(1, 0)).isBetween(1 - 1e-9, 1 + 1e-9);
    }

    private static Matrix slopes(double microsecond, double delay, int effect)
            throws IOException, InterruptedException {
        Random random = new Random(1);
        double[] days = random.doubles(MemoryConsortium.ROWS).toArray();
        MemoryConsortium consortium = new MemoryConsortium()
                .atLenders(
                        "X",
                        table(
                                2,
                                (row, col) ->
                                        microsecond * Math.rint(1.7e15 + 1e13 * days[row]) + col * delay * (row % 2)))
                .atLenders("Y", table(1, (row, _) -> effect * (row % 2) + days[row] + random.nextGaussian()));
        try (InputStream glm = Matrix.class.getResourceAsStream("library/parts/glm.dml");
                RecoveryLog log = new RecoveryLog()) {
            Submission ridge = new Submission(
                    new AnalystId("analyst"),
                    new String(glm.readAllBytes(), StandardCharsets.UTF_8),
                    new TreeMap<>(Map.of("X", "X", "Y", "Y", "l2", 1.0, "family", "gaussian", "link", "identity")));
            return new Driver(consortium)
                    .run(new AttemptId(new JobId("job"), 1), ridge, Scripts.STEPPED, log)
                    .outputs()
                    .getLast()
                    .value();
        }
    }
}
