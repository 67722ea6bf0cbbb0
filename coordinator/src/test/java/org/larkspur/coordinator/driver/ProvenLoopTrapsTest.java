package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.accuracy.RelativeError;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.testing.KnownIssue;

/** Scripts that tempt a try at a proof to return a wrong result, or to fail a job that is fine when stepped. */
class ProvenLoopTrapsTest {
    private static final String FIT = "for (i in 1:40) { B = B - 0.2 * t(X) %*% (sigmoid(X %*% B) - y) / n }\n";
    private static final String LOSS = "(log(1 + exp(X %*% B)) - y * (X %*% B))";

    private final MemoryConsortium consortium = new MemoryConsortium()
            .atLenders("D", DescentsTest.loans())
            .atLenders("E", Scripts.table(2, (row, col) -> col == 0 ? (row % 3 == 2 ? 1 : 0) : 0.1));
    private final Scripts scripts = new Scripts(consortium, """
            D = read('D'); X = D[, 1:8]; y = D[, 9]; weight = D[, 11]; m = weight > 0.8; n = nrow(X); B = matrix(0, 8, 1)
            """);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "X = X * m; y = y * m; FIT B = mean(LOSS)",
                "X = X * m; FIT B = sum(LOSS * m) / sum(LOSS)",
                "X = X * m; for (i in 1:40) { e = exp(X %*% B - weight); B = B - 0.2 * t(X) %*% (e / (1 + e) - y) / n }\n"
                        + "z = X %*% B - weight; l = log(1 + exp(z)) - y * z; B = sum(l * m) / sum(l)",
            })
    void aLossCountsRowsThatAMaskHasZeroed(String script) throws InterruptedException {
        assertRight(script);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "y = 0 * y + 0.5; FIT B = B + 1",
                "FIT if (max(abs(B)) < 10) { X = X[, 1:3]; B = B[1:3, ]; B = mean(LOSS) }",
            })
    void aPathThatTheTraceDidNotForeseeFailsNoJob(String script) throws InterruptedException {
        assertRight(script);
    }

    /** A guess takes the first loss for log(2), and so the other arm. No output rests on the point that it misses. */
    @Test
    void nothingIsPrintedFromAPointThatTheGuessDidNotForesee() throws InterruptedException {
        String script =
                inFull("B = B + 0.5; FIT fit = B; if (mean(LOSS) > 0.55) { B = B / 2; print(mean(LOSS)) }; B = fit");

        assertThat(printedBy(script, Scripts.PREDICTED)).isCloseTo(printedBy(script, Scripts.STEPPED), within(1e-9));
    }

    private double printedBy(String script, RunOptions options) throws InterruptedException {
        return Double.parseDouble(scripts.result(script, options).printed().getFirst());
    }

    @Test
    void aLossMayBeginWithALabelFromAnotherDataset() throws InterruptedException {
        String script = "E = read('E'); y = E[, 1];" + FIT
                + "p = sigmoid(X %*% B); B = -mean(y * log(p) + (1 - y) * log(1 - p))";
        assertThat(scripts.result(script, Scripts.PREDICTED).prediction().iterations())
                .isEqualTo(40);
    }

    @Test
    void aWholeSumOfFractionsIsNotTakenForExact() {
        scripts.assertFails(
                FIT + "E = read('E'); gap = sum(E[, 2]) - n / 10; B = mean(weight * (3 + gap * 1e9))",
                ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @Test
    @KnownIssue(
            value = "K13: a bound leaves out the digits that all engines lose alike",
            symptom = "from exact arithmetic")
    void aLossAtLargeScoresIsWithinItsBoundOfExactArithmetic() throws InterruptedException {
        String scores = FIT + "z = X %*% B / 1e6 + 24\n";
        JobResult.Output loss = scripts.result(scores + "B = mean(log(1 - (1 - 1 / (1 + exp(z)))))", Scripts.PREDICTED)
                .outputs()
                .getFirst();

        assertThat(RelativeError.of(scripts.pooled(scores + "B = -mean(log(1 + exp(z)))"), loss.value()))
                .as("the distance from exact arithmetic")
                .isLessThanOrEqualTo(loss.estimatedError());
    }

    /** Made-up values can keep a loop from ever ending. */
    @Test
    void aTryHasFewOperationsToSpend() throws InterruptedException {
        String script = FIT + "k = 0; while (k < 200000) { k = k + 1 }; B = B * k";
        assertThat(scripts.result(script, Scripts.PREDICTED).prediction().iterations())
                .isZero();
    }

    private static String inFull(String sketch) {
        return sketch.replace("FIT", FIT).replace("LOSS", LOSS);
    }

    private void assertRight(String sketch) throws InterruptedException {
        String script = inFull(sketch);
        assertThat(RelativeError.of(scripts.pooled(script), scripts.run(script, Scripts.PREDICTED)))
                .isLessThan(1e-10);
    }
}
