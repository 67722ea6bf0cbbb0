package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;

/** A weight that the planner moves out of a product must not change what an infinite one does to a row's score. */
class InfiniteWeightsTest {
    private final Random random = new Random(5);
    private final MemoryConsortium consortium = new MemoryConsortium()
            .atLenders("X", table(10, (_, _) -> random.nextGaussian()))
            .atLenders("P", table(10, (_, _) -> 1 + random.nextDouble()))
            .atLenders("stored", table(1, (row, _) -> row % 4 == 0 ? Double.POSITIVE_INFINITY : 0.5))
            .atLenders("months", table(1, (row, _) -> row % 4));
    private final Scripts scripts = new Scripts(
            consortium, "X = read('X'); P = read('P'); months = read('months'); c = 1 / months; w = seq(1, 10) / 70\n");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "c",
                "log(months)",
                "months ^ -2",
                "months ^ 700",
                "(P %*% seq(1, 10)) ^ 400",
                "read('stored')",
                "1 + read('stored')"
            })
    void termsOfBothSignsGiveNoScore(String weight) {
        String script = "B = sum(tanh((X * (" + weight + ")) %*% w))";

        assertThat(scripts.pooled(script).get(0, 0)).isNaN();
        scripts.assertFails(script, ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @Test
    void termsOfOneSignGiveAnInfiniteScore() throws InterruptedException {
        scripts.assertRight("B = sum(tanh((P * c) %*% w))");
    }
}
