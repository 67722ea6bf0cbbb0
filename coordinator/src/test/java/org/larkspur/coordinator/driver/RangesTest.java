package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;

/** What no number of perturbed runs is sure to see: a jump, a pole, an edge or a clamp within rounding of a value. */
class RangesTest {
    private static final int TABLES = 6;

    /** The three values are zero but for rounding: two at the centre, and one in every row. */
    private static final String OPENING = """
            X = read('X'); x = X[, 1]; p = exp(X[, 2]); fee = X[, 3]
            d = mean(p / mean(p)) - 1; e = mean(3 * p) / 3 - mean(p); z = fee - mean(fee)
            """;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = 2 + d / d",
                "B = 2 + abs(d) ^ tanh(abs(e))",
                "B = 2 + (d == 2 ^ (-51))",
                "B = 2 + (d > 3e-16 & d < 5e-16)",
                "B = 2; if (d == 2 ^ (-51)) B = 3",
                "B = 2 + max(1e16 * d - 1e19 * abs(e) - 1e19 * abs(d - e), -0.5)",
                "B = 2 + nrow(seq(1, 2 + (d == 2 ^ (-51))))",
                "B = mean(p * (2 + (z / abs(z)) ^ 2))",
                "B = mean(p * (2 + (z == 2 ^ (-50))))",
                "B = mean(p * (2 + (p * d > 3e-16 * p & p * d < 5e-16 * p)))",
                "B = t(x) %*% (2 + (z == 2 ^ (-50)))",
                "B = max(2 + (z == 2 ^ (-50)))",
                "B = sum(removeEmpty(target = p, margin = 'rows', select = z != 2 ^ (-50)))",
                "B = 0; for (i in 1:3) B = B + mean(p * (i + (z == 2 ^ (-50))))"
            })
    void whatRoundingDecidesIsRefused(String script) {
        for (int seed = 0; seed < TABLES; seed++) {
            on(seed).assertFails(script, ErrorCode.NUMERICALLY_UNSTABLE);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = 2 + d * sign(d) + max(e, 0) + (abs(d) < 1e-9) + round(3 + d)",
                "B = mean(p * (2 + abs(z) + ifelse(z > 0, z, 0) + (abs(z) < 1e-9)))",
                "B = 2 + sd(fee)",
                "B = 2 + (mean(p) == mean(p)) + sign(sum(x) - sum(x))",
                "print(d / d); print(sum(z == 2 ^ (-50))); B = mean(p)",
                "S = softmax(X * mean(p)); B = mean(x > mean(x)) + sum(S[, 1] > 0.5)"
            })
    void whatItDoesNotDecideIsReturned(String script) throws InterruptedException {
        for (int seed = 0; seed < TABLES; seed++) {
            on(seed).assertRight(script);
        }
    }

    /** Another engine may have 0 / 0. */
    @Test
    void whatIsOnlyRoundingIsNotDividedByItself() {
        Random random = new Random(7);
        MemoryConsortium consortium = new MemoryConsortium().atLenders("X", table(8, (_, _) -> random.nextGaussian()));
        Scripts scripts = new Scripts(consortium, "X = read('X')\n");
        for (int cents = 101; cents < 3000; cents += 73) {
            double fee = cents / 100.0;
            consortium.atLenders("fee" + cents, table(1, (_, _) -> fee));
            scripts.assertFails(
                    "fee = read('fee%d'); p = fee + abs(X[, 1]); d = mean(p / mean(p)) - 1; B = d / d".formatted(cents),
                    ErrorCode.NUMERICALLY_UNSTABLE);
        }
    }

    /** The last singular value is only rounding, but it is never negative. */
    @Test
    void aRankIsCountedWithAMargin() throws InterruptedException {
        on(0).assertRight("[U, S, V] = svd(cbind(x, p, x + p)); B = sum(diag(S) > 1e-4 * max(S))");
    }

    /** That of residuals, or of a column that was centred, is nothing but rounding. */
    @Test
    void aNormalDistributionMayHaveAMeanOfZero() throws InterruptedException {
        on(0).assertRight("r = x - mean(x); B = pnorm(1.5, mean = mean(r), sd = sd(r)) + qnorm(0.99, mean(r), sd(r))");
    }

    @Test
    void aBoundOfRandomNumbersMayBeZeroButForRounding() {
        String script = "r = x - mean(x); B = rand(rows = 3, cols = 1, min = mean(r), max = 1, seed = 7)";
        assertThatCode(() -> on(0).assertRight(script)).doesNotThrowAnyException();
    }

    @Test
    void aBoundThatMayBeZeroGivesItsRangeToTheCells() throws InterruptedException {
        on(0).assertRight("r = x - mean(x); B = seq(mean(r), 1, 0.3) + seq(-1, mean(r), 0.3)");
        for (String script : List.of(
                "B = 2 + (rand(rows = 3, cols = 1, min = d, max = 1e-30, seed = 7) > 1e-15)",
                "B = 2 + (rand(rows = 3, cols = 1, min = 0, max = d, seed = 7) == 1e-16)",
                "B = 2 + (seq(d, 1, 0.3) == 2 ^ (-49))",
                "B = nrow(seq(-1, d - 2 ^ (-49), 0.25))")) {
            on(0).assertFails(script, ErrorCode.NUMERICALLY_UNSTABLE);
        }
    }

    /** The residual is then only rounding, but it is not zero in all its cells at once. */
    @Test
    void conjugateGradientMayRunPastConvergence() throws InterruptedException {
        for (int seed = 0; seed < TABLES; seed++) {
            on(seed).assertRight("""
                    G = t(X) %*% X; r = t(X) %*% p; B = 0 * r; way = r; norm = sum(r ^ 2)
                    for (i in 1:8) {
                      q = G %*% way; step = norm / sum(way * q); B = B + step * way; r = r - step * q
                      old = norm; norm = sum(r ^ 2); way = r + norm / old * way
                    }
                    """);
        }
    }

    /** Perturbed runs disturb a whole sum whose terms might have had fractions. The sites can tell that they had none. */
    @ParameterizedTest
    @ValueSource(strings = {"v = x * mean(p); B = sd(ifelse(v, 1, v))", "B = cov(x, (p * 0.1) ^ 0)"})
    void anExactResultThatOnlyLooksRoundedIsProved(String script) throws InterruptedException {
        assertThat(on(0).run(script).isZero()).isTrue();
    }

    /** The perturbed runs refuse it for their margin alone. */
    @Test
    void aMissingCellBesideRoundedOnesDoesNotEndAProof() throws InterruptedException {
        on(0).assertRight("""
                m = tanh(cbind(as.matrix(mean(p)), as.matrix(NaN))); m = ifelse(is.nan(m), 1, m)
                B = m + 1e6 * (exp(0.3) - 1.3498588075760032)
                """);
    }

    @Test
    void sumsAndProductsAloneNeedNoCheckAtTheSites() throws InterruptedException {
        Scripts scripts = new Scripts(on(0).consortium(), "D = read('X'); X = D[, 1:2]\n");
        scripts.run("Z = (X - colMeans(X)) / colSds(X); B = solve(t(Z) %*% Z, t(Z) %*% X[, 1])");
        assertThat(scripts.consortium().rangeChecks).isZero();
    }

    static Scripts on(int seed) {
        Random random = new Random(seed);
        double fee = 1.1037 + seed * 0.371;
        return new Scripts(
                new MemoryConsortium().atLenders("X", table(3, (_, col) -> col == 2 ? fee : random.nextGaussian())),
                OPENING);
    }
}
