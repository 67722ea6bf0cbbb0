package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.accuracy.RelativeError;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.Matrix;
import org.larkspur.testing.KnownIssue;

/** Newton's method may hand its inner loop a gradient that is only rounding. */
class InnerSolverTest {
    private static final String NEWTON = """
            B = matrix(0, 4, 1); last = 0
            for (outer in 1:9) {
              p = sigmoid(X %*% B); w = p * (1 - p); r = t(X) %*% (y - p) - B
              x = 0 * B; d = r; rr = sum(r * r); target = rr * 1e-20; i = 0
              while (i < 10 & rr > target) {
                q = t(X) %*% (w * (X %*% d)) + d; alpha = rr / sum(d * q)
                if (i == 0) { last = FIRST }
                x = x + alpha * d; r = r - alpha * q; previous = rr; rr = sum(r * r)
                d = r + (rr / previous) * d; i = i + 1
              }
              B = B + x
            }
            """;

    private final Random random = new Random(6304);
    private final Scripts scripts = new Scripts(
            new MemoryConsortium()
                    .atLenders("X", table(4, (_, _) -> random.nextGaussian()))
                    .atLenders("y", table(1, (_, _) -> random.nextDouble() < 0.3 ? 1 : 0)),
            "X = read('X'); y = read('y')\n");

    @Test
    void aStepAtThatGradientChangesNothing() throws InterruptedException {
        scripts.assertRight(NEWTON.replace("FIRST", "0"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"alpha", "sign(sum(d))", "1 / rr"})
    void butWhatThatRoundingDecidesIsRefused(String first) {
        scripts.assertFails(NEWTON.replace("FIRST", first) + "B = B + last", ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @Test
    @KnownIssue(value = "E82: Newton-CG that stops early is refused though it has one answer", symptom = "a drift of")
    void aLooseInnerLoopIsReturnedIfTheOrderOfTheRowsDoesNotMatter() {
        String script = """
                D = read('D'); X = D[, 1:24]; X = (X - colMeans(X)) / colSds(X); y = D[, 25]; n = nrow(X)
                X = cbind(X, matrix(1, n, 1)); B = matrix(0, 25, 1); first = 1
                while (first > 1e-12) {
                  p = sigmoid(X %*% B); w = p * (1 - p); r = t(X) %*% (y - p) / n - 0.003 * B
                  x = 0 * B; d = r; rr = sum(r * r); first = rr
                  while (rr > first * min(0.25, sqrt(first))) {
                    q = t(X) %*% (w * (X %*% d)) / n + 0.003 * d; alpha = rr / sum(d * q)
                    x = x + alpha * d; r = r - alpha * q; previous = rr; rr = sum(r * r)
                    d = r + (rr / previous) * d
                  }
                  B = B + x
                }
                """;
        for (int seed = 2; seed < 30; seed++) {
            Matrix loans = relatedLoans(new Random(seed));
            Matrix reversed = table(loans.cols(), (row, col) -> loans.get(loans.rows() - 1 - row, col));
            Matrix expected = on(loans).pooled(script);
            if (RelativeError.of(expected, on(reversed).pooled(script)) < 1e-11) {
                assertThatCode(() -> assertThat(
                                        RelativeError.of(expected, on(loans).run(script)))
                                .isLessThan(1e-9))
                        .doesNotThrowAnyException();
            }
        }
    }

    private static Scripts on(Matrix loans) {
        return new Scripts(new MemoryConsortium().atLenders("D", loans), "");
    }

    /** Scores that share three factors, and a default flag. */
    private static Matrix relatedLoans(Random random) {
        Matrix factors = table(3, (_, _) -> random.nextGaussian());
        double[] loadings = random.doubles(3 * 24, -1, 1).toArray();
        return table(25, (row, col) -> {
            if (col == 24) {
                return factors.get(row, 0) + 1.5 * random.nextGaussian() > 1.5 ? 1 : 0;
            }
            double score = Math.pow(10, -col / 24.0) * random.nextGaussian();
            for (int factor = 0; factor < 3; factor++) {
                score += loadings[3 * col + factor] * factors.get(row, factor);
            }
            return score;
        });
    }
}
