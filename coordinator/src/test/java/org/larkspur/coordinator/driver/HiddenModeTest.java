package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.accuracy.RelativeError;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;

/**
 * The two columns are equal at the small lenders. At the largest they differ, but each row has its mirror image, so a
 * model's two coefficients stay equal but for rounding. Whether that rounding grows is decided at the largest lender
 * alone, and nothing in the script's own aggregates shows it until it is too late.
 */
class HiddenModeTest {
    private static final int SMALL_LENDERS_ROWS = 500;
    private static final String LOGISTIC = "t(X) %*% (1 / (1 + exp(-X %*% B)) - y) / n";

    private final MemoryConsortium consortium = new MemoryConsortium().atLenders("W", mirrored());
    private final Scripts scripts = new Scripts(consortium, """
            W = read('W'); n = nrow(W); X = W[, 1:2]; y = W[, 3]; signed = W[, 4]; exposure = W[, 5]
            B = matrix(0.25, 2, 1); B[1, 1] = 0.25 + 2 ^ -54; swap = matrix('0 1 1 0', 2, 2); v = 0 * B; score = X %*% B
            """);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = B - 0.0105 * t(X) %*% (cos(X %*% B) + sin(X %*% B - 2 * signed + 2) - y) / n",
                "B = B - 0.03 * t(X) %*% (signed * (1 / (1 + exp(-X %*% B)) - y)) / n",
                "B = B - 0.03 * swap %*% LOGISTIC",
                "g = LOGISTIC; B = B + 0.03 * (g - 2 * mean(g))",
            })
    void aModeThatGrowsUnseenIsRefused(String step) {
        String script = loop(step);
        Matrix balanced = new Scripts(consortium, scripts.opening().replace(" + 2 ^ -54", "")).pooled(script);
        assertThat(RelativeError.of(balanced, scripts.pooled(script))).isBetween(1e-9, 1e-4);
        scripts.assertFails(script, ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = B - 0.03 * LOGISTIC",
                "B = B + 0.03 * t(X) %*% (y - sigmoid(X %*% B)) / n",
                "v = 0.9 * v - 0.003 * (LOGISTIC + seq(0, 1) * B); B = B + v",
                "z = exp(X %*% B); B = B - t(t(z / (1 + z) - y) %*% X) / n * seq(1, 2) / (20 + i)",
                "s = 2 * y - 1; B = B + 0.03 * (t(X) / n) %*% (s / (1 + exp(s * (X %*% B))))",
                "B = B - 0.03 * t(X * exposure) %*% (exp(X %*% B / 9) - y) / n",
                "r = sigmoid(X %*% B + as.scalar(v[1, 1])) - y; B = B - 0.03 * t(X) %*% r / n; v = v - 0.03 * mean(r)",
                "d = 0.03 * t(X) %*% (1 / (1 + exp(-score)) - y) / n; B = B - d; score = score - X %*% d",
                "print(sum(log(1 + exp(X %*% B)))); B = B - 0.03 * LOGISTIC"
            })
    void aDescentOnAConvexLossIsReturned(String step) throws InterruptedException {
        scripts.assertRight(loop(step));
    }

    @Test
    void aModeThatGrowsInSingleSumsIsRefused() {
        scripts.assertFails("""
                for (i in 1:5) { v = v - 0.03 * t(X) %*% (sigmoid(X %*% v) - y) / n }
                a = as.scalar(B[1, 1]); b = as.scalar(B[2, 1])
                for (i in 1:150) {
                  r = signed * (sigmoid(a * X[, 1] + b * X[, 2]) - y)
                  a = a - 0.03 * mean(X[, 1] * r)
                  b = b - 0.03 * mean(X[, 2] * r)
                }
                B = a
                """, ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @Test
    void thePerturbedRunIsEvaluatedAtTheLargestLender() throws InterruptedException {
        scripts.assertRight(loop("B = B - ifelse(i <= 100, 0.01, -0.01) * LOGISTIC"));
        assertThat(gradientsAt(3)).isGreaterThan(250);
    }

    private long gradientsAt(int lender) {
        return consortium.received.get(MemoryConsortium.lender(lender)).stream()
                .filter(Fragment.Cross.class::isInstance)
                .count();
    }

    private static String loop(String step) {
        return "for (i in 1:150) { " + step.replace("LOGISTIC", LOGISTIC) + " }";
    }

    /** The columns, a label, a weight that is negative at the largest lender, and one that is not. */
    private static Matrix mirrored() {
        return table(5, (row, col) -> {
            SplittableRandom pair = new SplittableRandom(row / 2);
            boolean large = row >= SMALL_LENDERS_ROWS;
            double common = pair.nextDouble(0.9, 1.1) * (large ? 0.5 : 1);
            double apart = large ? pair.nextDouble(3.9, 4.1) : 0;
            return switch (col) {
                case 0, 1 -> common + (row % 2 == col ? apart : -apart);
                case 2 -> pair.nextDouble() < 0.1 ? 1 : 0;
                case 3 -> large ? -1 : 1;
                default -> pair.nextDouble(0.5, 1.5);
            };
        });
    }
}
