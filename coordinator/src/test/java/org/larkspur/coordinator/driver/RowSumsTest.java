package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.fragment.Fragment;

/** The order of its terms decides whether a sum of stored decimals is above a threshold that it ties with. */
class RowSumsTest {
    private final Random random = new Random(5);
    private final MemoryConsortium consortium = new MemoryConsortium()
            .atLenders("X", table(4, (_, _) -> random.nextGaussian()))
            .atLenders("codes", table(4, (_, _) -> random.nextInt(8)))
            .atLenders("tenths", table(4, (_, _) -> random.nextInt(8) / 10.0));
    private final Scripts scripts =
            new Scripts(consortium, "X = read('X'); codes = read('codes'); tenths = read('tenths'); w = seq(1, 4)\n");

    @ParameterizedTest
    @ValueSource(strings = {"B = sum(rowSums(tenths) > 1.4)", "B = sum(tenths %*% w > 3.5)"})
    void aTieOfDecimalsIsRefused(String script) {
        scripts.assertFails(script, ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = sum(rowSums(codes) > 14)",
                "B = sum(codes %*% w > 35)",
                "B = sum(tenths %*% w > 3.55)",
                "B = sum(X %*% w > 0)",
                "s = X %*% w; B = w; for (i in 1:60) { B = t(X) %*% (s > 0) / nrow(X); s = s + X %*% B }",
                "s = rowSums(X); for (i in 1:60) { s = 0.9 * s + (s > 0) * X[, 1] }; B = t(X) %*% s"
            })
    void whatNoOrderCouldChangeIsReturned(String script) throws InterruptedException {
        scripts.assertRight(script);
    }

    @Test
    void whatEveryEngineRoundsAlikeCostsNoFurtherQuestion() throws InterruptedException {
        scripts.assertRight("B = sum(rowSums(X > 0) > 2) + sum(tenths[, 1] > 0.3) + sum(abs(X[, 1]) / 3 + X[, 2] ^ 2)");

        assertThat(consortium.received.get(MemoryConsortium.lender(3)).stream().map(Fragment::lineage))
                .hasSize(3);
    }
}
