package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.accuracy.RelativeError;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.Matrix;

/** A difference of exactly zero is either a value less itself, or all that rounding has left of two values. */
class CancellationTest {
    private static final String MANY_PASSES =
            "b = matrix(0.1, 3, 1); for (i in 1:22) { b = 0.1 + t(X) %*% sin(X %*% b) / n / 99 }\n";

    private final Random random = new Random(5);
    private final MemoryConsortium consortium =
            new MemoryConsortium().atLenders("X", table(3, (_, _) -> random.nextGaussian()));
    private final Scripts scripts = new Scripts(consortium, "X = read('X'); x = X[,1]; n = nrow(X)\n");

    @ParameterizedTest
    @ValueSource(strings = {"", MANY_PASSES})
    void aVarianceThatCancelsEntirelyIsRefused(String before) {
        for (int job = 0; job < 60; job++) {
            String variance = "v = x + " + random.nextDouble(1e9, 1e10) + "; B = mean(v ^ 2) - mean(v) ^ 2";
            scripts.assertFails(
                    before + variance + " + 0 * sum(" + (before.isEmpty() ? "1" : "b") + ")",
                    ErrorCode.NUMERICALLY_UNSTABLE);
        }
    }

    @Test
    void twoSumsThatDifferOnlyBelowTheirLastPlaceAreNotTakenForOne() {
        scripts.assertFails("v = abs(x); B = sum(v + 1e-17 * X[,2] ^ 2) - sum(v)", ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @Test
    void aConstantColumnHasNoVarianceToReturn() {
        for (int job = 0; job < 30; job++) {
            double constant = random.nextDouble();
            consortium.atLenders("c" + job, table(1, (_, _) -> constant));
            scripts.assertFails("B = var(read('c" + job + "'))", ErrorCode.NUMERICALLY_UNSTABLE);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "s = sum(x); B = s - s",
                "B = sum(x) - sum(x)",
                "A = t(X) %*% X; B = A - t(A)",
                "s = colMeans(X); B = sqrt(s - min(s))",
                "s = colMeans(X); B = sign(outer(t(s), s, '-'))",
                "B = 0.1 - 0.1 + 0 * sum(x)",
                "B = mean(x ^ 2); old = 0; for (i in 1:99) { if (B - old != 0) { old = B; B = B + (2 - B) / 2 } }",
                "B = 1; old = 0; i = 0; while (i < 500 & B - old != 0) { i = i + 1; old = B; B = 5 + mean(tanh(x + B)) / 99 }"
            })
    void aValueLessItselfIsZero(String script) throws InterruptedException {
        scripts.assertRight(script);
    }

    @Test
    void aZeroThatDoesNotMatterCostsNoSecondRun() throws InterruptedException {
        scripts.assertRight("A = t(X) %*% X; B = A - diag(diag(A))");
        assertThat(consortium.roundTrips).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"X + 1e12 - 1e12", "X + 1e12 * x - 1e12 * x", "X %*% diag(seq(1, 3) * i) + 1e12 - 1e12"})
    void theRoundingOfALargeOffsetIsTheScriptsOwn(String shifted) throws InterruptedException {
        String script = "B = 0; for (i in 1:3) { B = B + t(X) %*% (" + shifted + ") }";
        Matrix central = scripts.run(script, new RunOptions(1e-9, Map.of("gram", "centre")));
        assertThat(RelativeError.of(scripts.pooled(script), central)).isLessThan(1e-11);
    }
}
