package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.Scripts.table;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;

/** A sum that is infinite in every perturbed run may be finite in an engine whose rounding leaves exactly zero. */
class OverflowedRoundingTest {
    private final Scripts scripts = new Scripts(
            new MemoryConsortium().atLenders("X", table(2, (row, col) -> 1 + Math.sin(row + 7.0 * col) / 2)),
            "X = read('X'); x = X[, 1]; m = mean(1e280 * X[, 2])\n");

    @ParameterizedTest
    @ValueSource(strings = {"t(v) %*% v", "as.matrix(sum(v * v))", "t(v) %*% (1e200 * x)", "as.matrix(max(v * v))"})
    void roundingThatOverflowsIsRefused(String aggregate) {
        double mean = scripts.pooled("B = as.matrix(m)").get(0, 0);
        // So many last places apart that no perturbed run meets it, and near enough for another engine to.
        String remainder = "v = (x + m) - " + (mean - 40 * Math.ulp(mean)) + "\n";

        scripts.assertFails(
                remainder + "S = " + aggregate + "; B = ifelse(abs(S) < Inf, 2, 1)", ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @Test
    void anOverflowThatEveryEngineHasIsReturned() throws InterruptedException {
        assertThat(scripts.run("v = x + m; B = ifelse(t(v) %*% v < Inf, 2, 1)").get(0, 0))
                .isOne();
    }
}
