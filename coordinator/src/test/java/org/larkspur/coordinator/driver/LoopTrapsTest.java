package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.larkspur.accuracy.RelativeError;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;

/** Scripts whose outputs a descent's small error decides. None may be returned from a guessed path, unless it is right. */
class LoopTrapsTest {
    private final MemoryConsortium consortium = new MemoryConsortium().atLenders("D", DescentsTest.loans());
    private final Scripts scripts = new Scripts(consortium, """
            D = read('D'); X = D[, 1:8]; y = D[, 9]; n = nrow(X); w = matrix(0, 8, 1); v = w; B = w
            step = 0.3; momentum = 0; ridge = 0; least = 9
            """);

    @ParameterizedTest(name = "{0}")
    @CsvSource(
            delimiter = '|',
            value = {
                "the best of losses that tie | step = 2; ridge = 0.05 | l = mean(log(1 + exp(z)) - y * z); if (l < least) { least = l; B = w + i } | ",
                "a step along a gradient that is only rounding | step = 1.5; ridge = 0.1 | | B = w - 1e-5 * g / sqrt(sum(g ^ 2))",
                "one huge coefficient | X = cbind(X[, 1:7], X[, 8] / 5e9); w[8, 1] = 5e9 | | B = w[1:7, ]",
                "no signal | y = 0.5 + 0.3 * (y - X %*% solve(t(X) %*% X, t(X) %*% y)) + 1e-13 * X[, 3] | | B = w",
                "residuals that vanish | X = cbind(X[, 1], 0.3 * X[, 3:8], X[, 1]); y = 0 * y; momentum = 0.99; step = 1 | | B = g",
                "the edge of a domain | | | B = sqrt(abs(w - before) - abs(step * g) + 1e-13)",
                "collinear columns | X = cbind(X[, 1:7], X[, 7] + X[, 8] / 1e5); w[7, 1] = 1e5; w[8, 1] = -1e5 | | B = w[7, 1] + w[8, 1]",
                "the last gradient | step = 1.5; ridge = 0.05 | | B = g",
                "the last move | step = 1.5; ridge = 0.05 | | B = w - before",
                "an exact zero | X = cbind(X[, 1:7], 0 * y) | | B = sum(w != 0)",
                "a spike on the way | step = 0.02 | B = B + exp(-(999 * (w + 0.1)) ^ 2) | ",
                "raw years | X = cbind(X[, 1:7], 2015 + 5 * X[, 8]); step = 1e-6 | | B = w[1, 1]",
                "chaos | step = 30 | | B = w",
            })
    void isRightOrNotFromAGuess(String trap, String before, String inside, String after) throws InterruptedException {
        assertRightOrNotFromAGuess(descent(before, inside, after));
    }

    /** The jump lies between the result of the guessed path and that of the pooled run. */
    @Test
    void aJumpWithinTheErrorIsNotDecidedByTheGuess() throws InterruptedException {
        double cut = between(descent("", "", "B = w[3, 1]"));
        assertRightOrNotFromAGuess(descent("", "", "B = floor(w[3, 1] - " + cut + ") + 10"));
        assertRightOrNotFromAGuess(descent("", "", "B = w[3, 1] - " + cut + " + 1e-7"));
    }

    @Test
    void aStoppingTestWithinTheErrorIsNotDecidedByTheGuess() throws InterruptedException {
        double cut = between(descent("", "if (i == 150) { B = matrix(sum(g ^ 2), 1, 1) + 0.01 }", "")) - 0.01;
        assertRightOrNotFromAGuess(descent("", "if (sum(g ^ 2) < " + cut + ") { i = 999 }", "B = w"));
    }

    @Test
    void aSmallChangeInAMeanProbabilityIsNotTakenFromTheGuess() throws InterruptedException {
        String mean = "B = mean(sigmoid(X %*% w))";
        double earlier = (1 - 1e-6) * scripts.pooled(descent("", "", mean)).get(0, 0);
        assertRightOrNotFromAGuess(descent("", "", mean + " - " + earlier));
    }

    private double between(String script) throws InterruptedException {
        JobResult guessed = scripts.result(script, Scripts.PREDICTED);
        assertThat(guessed.prediction().iterations()).isPositive();
        return (guessed.outputs().getFirst().value().get(0, 0)
                        + scripts.pooled(script).get(0, 0))
                / 2;
    }

    private void assertRightOrNotFromAGuess(String script) throws InterruptedException {
        try {
            JobResult result = scripts.result(script, Scripts.PREDICTED);
            JobResult.Output output = result.outputs().getFirst();
            double error = RelativeError.of(scripts.pooled(script), output.value());
            assertThat(error)
                    .isLessThanOrEqualTo(result.prediction().iterations() > 0 ? output.estimatedError() : 1e-9);
        } catch (LarkspurException failure) {
            assertThat(failure.code()).as(failure.getMessage()).isEqualTo(ErrorCode.NUMERICALLY_UNSTABLE);
        }
    }

    private static String descent(String before, String inside, String after) {
        return """
                %s
                i = 1
                while (i <= 300) {
                  z = X %%*%% w; g = t(X) %%*%% (sigmoid(z) - y) / n + ridge * w
                  %s
                  before = w; v = momentum * v - step * g; w = w + v; i = i + 1
                }
                %s
                """.formatted(Objects.toString(before, ""), Objects.toString(inside, ""), Objects.toString(after, ""));
    }
}
