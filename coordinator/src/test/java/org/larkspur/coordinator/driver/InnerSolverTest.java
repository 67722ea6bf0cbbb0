package org.larkspur.coordinator.driver;

import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;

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
}
