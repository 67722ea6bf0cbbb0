package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;

/** A descent from zero has exact scores in its first turn, and so needs no pass with ranges. */
class UncheckedDescentsTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final MemoryConsortium consortium = new MemoryConsortium()
            .atLenders("D", table(9, (_, col) -> col == 8 ? random.nextInt(2) : 1 + random.nextGaussian()));
    private final Scripts scripts = new Scripts(consortium, """
            D = read('D'); X = D[, 1:8]; y = D[, 9]; n = nrow(X); B = matrix(0, 8, 1); v = B; losses = matrix(0, 6, 1)
            """);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = B - 0.1 * t(X) %*% (1 / (1 + exp(-X %*% B)) - y) / n",
                "z = X %*% B; losses[i, 1] = mean(log(1 + exp(z)) - y * z); B = B - 0.1 * t(X) %*% (sigmoid(z) - y) / n",
                "g = t(X) %*% (1 / (1 + exp(-s)) - y) / n; B = B - 0.1 * g; s = s - 0.1 * (X %*% g)",
                "z = s + 0.5 * (X %*% v); v = 0.5 * v - 0.1 * t(X) %*% (1 / (1 + exp(-z)) - y) / n; B = B + v; s = s + X %*% v"
            })
    void rawOrStandardized(String step) throws InterruptedException {
        for (String columns : new String[] {"", "X = (X - colMeans(X)) / colSds(X);"}) {
            scripts.assertRight(columns + "s = X %*% B; for (i in 1:6) { " + step + " }; B = rbind(B, losses)");
            assertThat(consortium.rangeChecks).as(columns).isZero();
        }
    }

    /** Whether a row's score is zero or NaN then depends on rounding. */
    @Test
    void butZerosDoNotHideAPoleInTheColumns() {
        scripts.assertFails("""
                third = mean(y * 0 + 0.1) * 3; X = cbind(X[, 1:7], 1 / (y * 0.3 - third))
                B = sum(is.nan(X %*% B))
                """, ErrorCode.NUMERICALLY_UNSTABLE);
    }
}
