package org.larkspur.coordinator.driver;

import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;

/** A long script has one perturbed run, which alone tells the range of an aggregate that is only rounding. */
class LoneRunRangesTest {
    private static final String OPENING = """
            D = read('D'); X = D[, 1:3]; x = D[, 1]; y = D[, 4]
            k = 0.5; for (i in 1:24) k = mean(tanh(x * k + y))
            d = mean(x * (y - X %*% solve(t(X) %*% X, t(X) %*% y)))
            """;

    @ParameterizedTest
    @ValueSource(ints = {8, 15, 25})
    void theRunMayHaveItsAnswerBeforeTheScriptAsks(int seed) throws InterruptedException {
        assertHasNoSign(seed);
    }

    @ParameterizedTest
    @ValueSource(ints = {156, 170, 284})
    void theRunsErrorsMayNearlyCancel(int seed) throws InterruptedException {
        assertHasNoSign(seed);
    }

    @Test
    void theRunsErrorsMayCancelExactly() throws InterruptedException {
        assertHasNoSign(137);
    }

    private static void assertHasNoSign(int seed) throws InterruptedException {
        Random random = new Random(seed);
        Scripts scripts = new Scripts(
                new MemoryConsortium().atLenders("D", table(4, (_, _) -> 1 + random.nextGaussian())), OPENING);

        scripts.assertRight("B = k + (abs(d) < 1e-11) + abs(d)");
        scripts.assertFails("B = k + max(min(1 / d, 2), -2)", ErrorCode.NUMERICALLY_UNSTABLE);
    }
}
