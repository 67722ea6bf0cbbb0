package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.accuracy.RelativeError;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/** Loops of 200 iterations, spelled in many ways. */
class DescentsTest {
    private static final String DESCENT = "B = B - 0.2 * t(X) %*% (sigmoid(X %*% B) - y) / n";

    private final MemoryConsortium consortium = new MemoryConsortium().atLenders("D", loans());
    private final Scripts scripts = new Scripts(consortium, """
            D = read('D'); X = D[, 1:8]; y = D[, 9]; counts = D[, 10]; weight = D[, 11]; amount = D[, 12]; grade = D[, 13]
            n = nrow(X); B = matrix(0, 8, 1); v = B; u = B; b = 0; score = X %*% B; losses = matrix(0, 200, 1)
            """);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = B - 0.2 * t(X) %*% (1 / (1 + exp(-X %*% B)) - y) / n",
                "B = B - 0.2 * t(colMeans(X * (sigmoid(X %*% B) - y)))",
                "B = B - 0.2 * t(t(sigmoid(X %*% B) - y) %*% X) / n",
                "B = B - 0.2 * (t(X) %*% sigmoid(X %*% B) - t(X) %*% y) / n",
                "B = B - 0.2 * t(X) %*% (sigmoid(rowSums(X * t(B))) - y) / n",
                "B = B - 0.2 * t(X) %*% (sigmoid(t(t(B) %*% t(X))) - y) / n",
                "B = B - 0.2 * t(X) %*% (0.5 + 0.5 * tanh(X %*% B / 2) - y) / n",
                "s = 2 * y - 1; B = B + 0.2 * t(X * s) %*% (1 / (1 + exp((X * s) %*% B))) / n",
                "p = min(max(sigmoid(X %*% B), 1e-12), 1 - 1e-12); B = B - 0.2 * t(X) %*% (p - y) / n",
                "z = min(max(X %*% B, -30), 30); B = B - 0.2 * t(X) %*% (sigmoid(z) - y) / n",
                "z = X %*% B; p = ifelse(z > 0, 1 / (1 + exp(-z)), exp(z) / (1 + exp(z))); B = B - 0.2 * t(X) %*% (p - y) / n",
                "r = sigmoid(X %*% B + b) - y; B = B - 0.2 * t(X) %*% r / n; b = b - 0.2 * mean(r)",
                "d = 0.2 * t(X) %*% (sigmoid(score) - y) / n; B = B - d; score = score - X %*% d",
                "B = B - 0.2 * t(X) %*% (weight * (sigmoid(X %*% B) - y)) / n",
                "B = B - 0.2 * t(X * weight) %*% (sigmoid(X %*% B) - y) / n",
                "B = B - 0.2 * t(X) %*% ((1 + 2.5 * y) * (sigmoid(X %*% B) - y)) / n",
                "B = B - 0.2 * t(X) %*% ((weight > 0.8) * (sigmoid(X %*% B) - y)) / n",
                "B = B - 0.05 * t(X) %*% (exp(X %*% B) - counts) / n",
                "B = B - 0.05 * t(X) %*% (exp(X %*% B + log(weight)) - counts) / n",
                "B = B - 0.05 * t(X) %*% ((weight > 0.8) * (exp(X %*% B) - counts)) / n",
                "B = B - 0.05 * t(X) %*% (1 - exp(amount / 4) * exp(-X %*% B)) / n",
                "e = exp(X %*% B); B = B + 0.05 * t(X) %*% (y * e / (exp(e) - 1) - (1 - y) * e) / n",
                "B = B - 0.1 * t(X) %*% tanh(X %*% B - amount) / n",
                "v = 0.9 * v - 0.05 * (t(X) %*% (sigmoid(X %*% (B + 0.9 * v)) - y) / n + 0.01 * B); B = B + v",
                "v = 0.9 * v - 0.05 * t(X) %*% (sigmoid(X %*% B) - y) / n; B = B + v",
                "v = 0.8 * v + t(X) %*% (sigmoid(X %*% B) - y) / n; B = B - 0.1 / (1 + 0.01 * i) * v",
                "v = 0.8 * v - 0.01 * t(X) %*% (exp(X %*% B) - counts) / n; B = B + v",
                "v = 0.7 * v - 0.05 * t(X) %*% tanh(X %*% B - amount) / n; B = B + v",
                "r = sigmoid(X %*% B + b) - y; v = 0.8 * v - 0.1 * t(X) %*% r / n; B = B + v;"
                        + " u = 0.8 * u - 0.1 * mean(r); b = b + as.scalar(u[1, 1])",
                "p = sigmoid(X %*% B); losses[i, 1] = -mean(y * log(p) + (1 - y) * log(1 - p)); B = B - 0.2 * t(X) %*% (p - y) / n",
                "z = X %*% B; losses[i, 1] = mean(max(z, 0) + log(1 + exp(-abs(z))) - y * z); B = B - 0.2 * t(X) %*% (sigmoid(z) - y) / n",
                "z = X %*% B; losses[i, 1] = mean(log(1 + exp(z))) - mean(y * z); B = B - 0.2 * t(X) %*% (sigmoid(z) - y) / n",
                "B = B - 0.2 * t(X) %*% (sigmoid(X %*% B) - y) / n; z = X %*% B; losses[i, 1] = mean(log(1 + exp(z)) - y * z)",
                "z = X %*% B; B = B - 0.2 * t(X) %*% (sigmoid(z) - y) / n; if (i %% 20 == 0) { losses[i, 1] = mean(log(1 + exp(z)) - y * z) }",
                "z = X %*% B; m = weight > 0.8; losses[i, 1] = sum((1 - m) * (log(1 + exp(z)) - y * z)); B = B - 0.2 * t(X) %*% (m * (sigmoid(z) - y)) / n",
                "g = t(X) %*% (sigmoid(X %*% B) - y) / n; B = B - 0.2 * g; if (sqrt(sum(g ^ 2)) < 1e-3) { i = 999 }",
                "z = X %*% B; l = mean(log(1 + exp(z)) - y * z); B = B - 0.2 * t(X) %*% (sigmoid(z) - y) / n; if (abs(l - b) < 1e-6) { i = 999 }; b = l",
                "B = B - 0.2 * (t(X) %*% (sigmoid(X %*% B) - y) / n + 0.1 ^ (1 + i %/% 50) * B)",
            })
    void aSmoothLoopIsRight(String step) throws InterruptedException {
        assertRight(loop(step));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "m = weight > 0.5 + 0.2 * (i %% 2); B = B - 0.2 * t(X) %*% (m * (sigmoid(X %*% B) - y)) / n",
                "r = X %*% B - amount; B = B - 0.1 * t(X) %*% (r / sqrt(1 + r ^ 2)) / n",
                "p = sigmoid(X %*% B); B = B - 0.5 * t(X) %*% ((p - y) * p * (1 - p)) / n",
                "B = B + 0.1 * t(X) %*% ((2 * y - 1) * max(1 - (2 * y - 1) * (X %*% B), 0)) / n",
                "B = B - 0.1 * t(X) %*% min(max(X %*% B - amount, -1), 1) / n",
                "z = X %*% B; B = B - 0.2 * t(X) %*% (sigmoid(z) + 1e-6 * abs(z) - y) / n",
                "z = X %*% B; B = B - 0.2 * t(X) %*% (sigmoid(z) + 1e-3 * exp(-(1e4 * (z - 2.9)) ^ 2) - y) / n",
                "z = X %*% B; B = B - 0.2 * t(X) %*% (sigmoid(z) + 0.1 * (z > 2.9) * (z < 2.901) - y) / n",
                "B = B - 0.2 * t(X) %*% (sigmoid(X %*% B) - y + 0.01 * (i == 117) * amount) / n",
                "score = 0.9 * score + tanh(X %*% B - score); B = B - 0.01 * t(X) %*% (score - amount) / n"
            })
    void aLoopWithKinksOrAChangingCohortIsRight(String step) throws InterruptedException {
        assertRight(loop(step));
    }

    /** Another sum steers these, or their steps are not scalars. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = B - 0.2 * t(X) %*% (sigmoid(X %*% B) - y) / n; B = sign(B) * max(abs(B) - 0.002, 0)",
                "g = t(X) %*% (sigmoid(X %*% B) - y) / n; u = u + g ^ 2; B = B - 0.05 * g / sqrt(u + 1e-8)",
                "g = t(X) %*% (sigmoid(X %*% B) - y) / n; v = 0.9 * v + 0.1 * g; u = 0.999 * u + 0.001 * g ^ 2;"
                        + " B = B - 0.01 * (v / (1 - 0.9 ^ i)) / (sqrt(u / (1 - 0.999 ^ i)) + 1e-8)",
                "g = t(X) %*% (sigmoid(X %*% B) - y) / n; g[8, 1] = g[8, 1] + 0.01 * g[7, 1]; B = B - 0.2 * g",
                "z = X %*% B; B = B - 0.3 * mean(log(1 + exp(z)) - y * z) * t(X) %*% (sigmoid(z) - y) / n",
                "z = X %*% B; s = sum(0 * tanh(z)); B = B - 0.2 * t(X) %*% (sigmoid(z) - y) / n + s",
                "g = t(X) %*% (sigmoid(X %*% B) - y); s = mean(sigmoid(X %*% v)); B = B - 0.2 * g / n; v = v - 0.01 * (s - 0.3)",
                "z = X %*% B + b; g = t(X) %*% (sigmoid(z) - y); b = b - 0.2 * mean(sigmoid(z - 1) - y); B = B - 0.2 * g / n",
                "z = X %*% B + b; g = t(X) %*% (sigmoid(z) - y); b = b - 0.1 * mean(tanh(z) - y); B = B - 0.2 * g / n"
            })
    void aLoopWithOtherFeedbackIsRight(String step) throws InterruptedException {
        assertRight(loop(step));
        assertThat(consortium.roundTrips).as(step).isGreaterThanOrEqualTo(200);
    }

    @Test
    void stepsFromStableToChaoticAreRightOrRefused() throws InterruptedException {
        List<ErrorCode> failures = new ArrayList<>();
        for (double step = 0.5; step < 50; step *= 1.4) {
            try {
                assertRight(loop("B = B - %s * t(X) %%*%% sin(X %%*%% B - amount) / n".formatted(step) + " - 0.1 * B"));
            } catch (LarkspurException failure) {
                failures.add(failure.code());
            }
        }
        assertThat(failures).hasSizeBetween(1, 10).containsOnly(ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "while (size > 1e-3) { STEP }",
                "i = 0; while (i < 1000 & size > 1e-3) { STEP; i = i + 1 }",
                "done = FALSE; while (!done) { STEP; done = size < 1e-3 }",
                "for (i in 1:1000) { if (size > 1e-3) { STEP } }",
                "for (i in 1:(n / 4 + round(mean(y)))) { STEP }",
                "for (k in 1:3) { for (i in 1:100) { STEP; B = B * (1 - 0.001 / k) } }",
                "for (k in 1:3) { B = u; v = u; for (i in 1:100) { last = B; STEP; B = B + 0.2 * k * v; v = B - last } }"
            })
    void aLongLoopOfUnknownLengthIsRight(String loop) throws InterruptedException {
        String step = "g = t(X) %*% (sigmoid(X %*% B) - y) / n; B = B - 0.1 * g; size = sqrt(sum(g ^ 2))";
        String script = "size = 1; " + loop.replace("STEP", step);
        assertThat(RelativeError.of(scripts.pooled(script), scripts.run(script, RunOptions.DEFAULT)))
                .isLessThan(1e-10);
    }

    /** Every fixed curvature damps these errors, and so do Gaussian rows. The rare categories' own curvature does not. */
    @ParameterizedTest
    @CsvSource({"1.99, 1.12, 513", "2.2, 1.19, 650"})
    void momentumThatSwingsIntoChaosIsRefused(double step, double frequency, int iterations) {
        Matrix rare = table(4, (row, col) -> switch (col) {
            case 0 -> 1;
            case 3 -> row % 2;
            default -> row / 4 % 100 == col ? 1 : 0;
        });
        MemoryConsortium slow = new MemoryConsortium().atLenders("D", rare);
        slow.rates = new SiteRates(0.08, 125e6, 1e6, 1e6, 64L << 20, 0);
        new Scripts(slow, "D = read('D'); X = D[, 1:3]; y = D[, 4]\n")
                .assertFails("""
                        B = matrix("0 3 -2", 3, 1); v = 0 * B; sizes = t(colSums(X))
                        for (i in 1:%s) {
                          v = 0.995 * v - %s * (1 + 0.3 * cos(%s * i)) * (t(X) %%*%% (sigmoid(X %%*%% B) - y)) / sizes
                          B = B + v
                        }
                        """.formatted(iterations, step, frequency), ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @Test
    void aSecondLoopIsRightToo() throws InterruptedException {
        assertRight(loop(DESCENT) + "; B = B[1:8, ]\n" + loop("B = B - 0.05 * t(X) %*% (exp(X %*% B) - counts) / n"));
    }

    /** Gaussian rows would damp these steps. The rare categories, whose scores are where the link is steep, do not. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "parfor (k in 1:2) { w = start; for (i in 1:300) { w = w - (23 * k - 22) * FIT }; B[, k] = w }",
                "for (i in 1:300) { a = FIT; b = t(X) %*% sigmoid(X %*% w - 8) / sizes; w = w - 24 * (a - b) }; B = w",
                "for (i in 1:300) { a = FIT; b = t(H) %*% sigmoid(H %*% w - 8) / sizes; w = w - 24 * (a - b) }; B = w"
            })
    void aSecondGradientCannotHideChaos(String loop) {
        Matrix rare = table(5, (row, col) -> switch (col) {
            case 0 -> 1;
            case 3 -> row / 4 % 100 < 3 && row % 4 == 0 ? 1 : 0;
            case 4 -> row % 97;
            default -> row / 4 % 100 == col ? 1 : 0;
        });
        MemoryConsortium slow = new MemoryConsortium().atLenders("D", rare);
        slow.rates = new SiteRates(0.08, 125e6, 1e6, 1e6, 64L << 20, 0);
        new Scripts(slow, """
                D = read('D'); X = D[, 1:3]; y = D[, 4]; H = removeEmpty(target = X, margin = 'rows', select = D[, 5])
                sizes = t(colSums(X)); start = matrix('-5 3 4', 3, 1); w = start; B = matrix(0, 3, 2)
                """)
                .assertFails(
                        loop.replace("FIT", "(t(X) %*% (sigmoid(X %*% w) - y) / sizes)"),
                        ErrorCode.NUMERICALLY_UNSTABLE);
    }

    /** No curvature and the greatest both damp errors here. That of the rows, which lies between them, does not. */
    @Test
    void aStartNearAnUnstableRestIsRefused() {
        String loop = "for (i in 1:280) { B = B - P %*% (t(X) %*% sigmoid(X %*% B) - rest) / sizes }";
        Matrix rare = table(2, (row, col) -> row / 4 % 100 == col ? 1 : 0);
        MemoryConsortium slow = new MemoryConsortium().atLenders("D", rare);
        slow.rates = new SiteRates(0.08, 125e6, 1e6, 1e6, 64L << 20, 0);
        new Scripts(slow, """
                X = read('D'); sizes = t(colSums(X))
                B = matrix('0 -4', 2, 1); rest = sizes * sigmoid(B); B = B + 1e-11; P = matrix('-0.5 1 -1 1.5', 2, 2)
                """).assertFails(loop, ErrorCode.NUMERICALLY_UNSTABLE);
    }

    /** As above, while a third coefficient that is still on its way hides the growth from anyone who watches the path. */
    @Test
    void anUnstableRestBesideAMovingCoefficientIsRefused() {
        Matrix rare = table(3, (row, col) -> Math.min(2, row / 4 % 100) == col ? 1 : 0);
        Scripts skewed = new Scripts(new MemoryConsortium().atLenders("D", rare), """
                X = read('D'); sizes = t(colSums(X)); B = matrix('0 -4 -1', 3, 1); rest = sizes * sigmoid(B)
                B = B + matrix('1e-11 1e-11 1', 3, 1); P = matrix('-0.5 1 0 -1 1.5 0 0 0 0.1', 3, 3)
                """);
        String loop = "for (i in 1:280) { B = B - P %*% ((t(X) %*% sigmoid(X %*% B) - rest) / sizes) }";
        assertThatExceptionOfType(LarkspurException.class)
                .isThrownBy(() -> skewed.run(loop))
                .matches(failure -> failure.code() == ErrorCode.NUMERICALLY_UNSTABLE);
    }

    /** A rare category without defaults keeps the error in its start. Gaussian rows would damp that away. */
    @Test
    void anInexactStartIsNotForgotten() {
        Matrix rare = table(4, (row, col) -> switch (col) {
            case 0 -> 1;
            case 1 -> row / 4 % 25 == 0 ? 1 : 0;
            case 2 -> row / 4 % 25 != 0 && row % 4 == 0 ? 1 : 0;
            default -> 2000 + new SplittableRandom(row).nextGaussian();
        });
        MemoryConsortium slow = new MemoryConsortium().atLenders("D", rare);
        slow.rates = new SiteRates(0.08, 125e6, 1e6, 1e6, 64L << 20, 0);
        Scripts started = new Scripts(slow, """
                D = read('D'); X = D[, 1:2]; y = D[, 3]; v = D[, 4]
                B = matrix(-1, 2, 1); B[2, 1] = -7 * (mean(v * v) - mean(v) ^ 2)
                """);
        String loop = "for (i in 1:600) { B = B - 6 * t(X) %*% (sigmoid(X %*% B) - y) / nrow(X) }";
        assertThatExceptionOfType(LarkspurException.class)
                .isThrownBy(() -> started.run(loop))
                .matches(failure -> failure.code() == ErrorCode.NUMERICALLY_UNSTABLE);
    }

    /** The constant's error is the same in every step, so over many short steps it adds up and does not average out. */
    @ParameterizedTest
    @ValueSource(doubles = {350, 400, 500})
    void anInexactConstantInTheRowsIsNotAveragedAway(double mean) {
        Matrix offset = table(3, (row, col) -> switch (col) {
            case 0 -> 1 + row % 5 / 4.0;
            case 1 -> row % 4 == 0 ? 1 : 0;
            default -> mean + new SplittableRandom(row).nextGaussian();
        });
        MemoryConsortium slow = new MemoryConsortium().atLenders("D", offset);
        slow.rates = new SiteRates(0.08, 125e6, 1e6, 1e6, 64L << 20, 0);
        Scripts scaled = new Scripts(slow, """
                D = read('D'); v = D[, 3]; X = D[, 1] / (mean(v * v) - mean(v) ^ 2); y = D[, 2]; B = matrix(0, 1, 1)
                """);
        String loop = "for (i in 1:1500) { B = B - 0.0002 * t(X) %*% (sigmoid(X %*% B) - y) / nrow(X) }";
        assertThatExceptionOfType(LarkspurException.class)
                .isThrownBy(() -> scaled.run(loop))
                .matches(failure -> failure.code() == ErrorCode.NUMERICALLY_UNSTABLE);
    }

    /** The centre sees only the scores' spread, which is small. Those of a rare category swing far in every step. */
    @ParameterizedTest
    @ValueSource(doubles = {0.02, 0.05})
    void momentumIsRightIfAFewScoresMoveFast(double push) throws InterruptedException {
        Matrix rare = table(3, (row, col) -> switch (col) {
            case 0 -> row / 4 % 100 == 0 ? 10 : 0;
            case 1 -> 0;
            default -> row % 4 == 0 ? 1 : 0;
        });
        MemoryConsortium sites = new MemoryConsortium().atLenders("D", rare);
        Scripts pushed = new Scripts(sites, "D = read('D'); X = D[, 1:2]; y = D[, 3]; B = matrix(0, 2, 1); v = B\n");
        String loop = """
                for (i in 1:300) {
                  v = 0.9 * v - 0.1 * (t(X) %*% (sigmoid(X %*% B) - y) / nrow(X) + 0.1 * B) + PUSH * cos(0.7 * i)
                  B = B + v
                }
                """.replace("PUSH", Double.toString(push));
        assertThat(RelativeError.of(pushed.pooled(loop), pushed.run(loop))).isLessThan(1e-10);
    }

    /** A rare category's score peaks in the middle of the path. */
    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "1; sigmoid(min(z, CAP))",
                "2; sigmoid(min(z, CAP))",
                "3; sigmoid(min(z, CAP))",
                "4; sigmoid(min(z, CAP))",
                "0; sigmoid(z) + 1e-3 / (1 + 1e16 * (z - CAP) ^ 2)",
                "1; sigmoid(z) + 1e-3 / (1 + 1e18 * (z - CAP) ^ 2)"
            })
    void aKinkOrPoleThatFewIteratesReachIsNotMissed(int iterates, String link) throws InterruptedException {
        Matrix peaking = table(3, (row, col) -> switch (col) {
            case 0 -> row / 4 % 100 == 0 ? 6 : row % 2 * 2 - 1;
            case 1 -> row / 4 % 100 == 0 ? 1 : 0;
            default -> (row / 4 % 100 == 0 ? row % 4 > 0 : row / 2 % 10 < 3 + 4 * (row % 2)) ? 1 : 0;
        });
        Scripts clipped = new Scripts(new MemoryConsortium().atLenders("D", peaking), """
                D = read('D'); X = D[, 1:2]; y = D[, 3]; peaks = matrix(0, 300, 1); B = matrix(0, 2, 1)
                """);
        String descent = """
                for (i in 1:300) {
                  peaks[i, 1] = 6 * B[1, 1] + B[2, 1]
                  z = X %*% B; B = B - matrix('0.1 3', 2, 1) * t(X) %*% (LINK - y) / nrow(X)
                }
                """.replace("LINK", link);
        double[] peaks =
                clipped.pooled(descent.replace("CAP", "99") + "B = peaks").values();
        double cap = Arrays.stream(peaks).sorted().toArray()[peaks.length - 1 - iterates];
        clipped.assertRight(descent.replace("CAP", Double.toString(cap)));
    }

    @Test
    void aStepThatTheGateRefusesFailsTheJob() {
        consortium.refuses = fragment -> fragment instanceof Fragment.LogisticPath path
                ? path.points().basis().get(0, 0) < -0.5
                : RowExpr.inputsFirst(fragment.roots()).stream()
                        .anyMatch(node -> node.op() instanceof RowOp.Product(Matrix factor) && factor.get(0, 0) < -0.5);
        scripts.assertFails(loop(DESCENT), ErrorCode.TOO_FEW_ROWS);
    }

    private void assertRight(String script) throws InterruptedException {
        assertThat(RelativeError.of(scripts.pooled(script), scripts.run(script)))
                .as(script)
                .isLessThan(1e-10);
    }

    private static String loop(String step) {
        return "i = 1; while (i <= 200) { " + step + "; i = i + 1 }\nB = rbind(B, losses)";
    }

    /** Eight columns of which one is an intercept and one skewed, a label, counts, a weight, an amount and a grade. */
    static Matrix loans() {
        return table(13, (row, col) -> {
            SplittableRandom random = new SplittableRandom(row);
            double common = random.nextGaussian();
            double[] x = new double[8];
            Arrays.setAll(x, j -> j == 0 ? 1 : j == 1 ? random.nextExponential() : random.nextGaussian() + common / 2);
            double score = -0.8 + 0.3 * x[1] + 0.5 * x[2] - 0.4 * x[3];
            return switch (col) {
                case 8 -> random.nextDouble() < 1 / (1 + Math.exp(-score)) ? 1 : 0;
                case 9 -> Math.floor(2 * Math.exp(score / 2) * random.nextExponential());
                case 10 -> 0.5 + random.nextDouble();
                case 11 -> score + random.nextGaussian();
                case 12 -> 1 + Math.clamp(Math.round(score + 1 + random.nextGaussian()), 0, 2);
                default -> x[col];
            };
        });
    }
}
