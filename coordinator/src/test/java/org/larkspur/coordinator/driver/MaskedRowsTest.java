package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.fragment.Fragment;

/** Zero times NaN is NaN, although the rows outside a mask are skipped. */
class MaskedRowsTest {
    private static final String DESCENT = "B = matrix(0, 4, 1); for (i in 1:30) { z = X %*% B; B = B - STEP / n / 9 }";

    private final Random random = new Random(3);
    private final MemoryConsortium consortium = new MemoryConsortium()
            .atLenders("X", table(4, (_, _) -> random.nextGaussian()))
            .atLenders("side", table(1, (row, _) -> (row % 3 == 0 ? -1 : 1) * (1 + random.nextDouble())))
            .atLenders("G", table(4, (row, col) -> row == 600 && col == 3 ? Double.NaN : random.nextGaussian()));
    private final Scripts scripts = new Scripts(
            consortium,
            "X = read('X'); G = read('G'); side = read('side'); m = side > 0; y = X[,1]; n = nrow(X); w = seq(1, 4)\n");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = t(G * m) %*% y",
                "B = t(G * m) %*% G",
                "B = t(X) %*% (m * log(side))",
                "B = t(X * m) %*% (y / m)",
                "B = t(G) %*% ifelse(m, y, 0)",
                "B = sum(m * exp(X %*% w - 800 * side))",
                "B = sum(m * exp(X %*% w * (1 - m) * 800))",
                "B = w; for (i in 1:50) { B = B - t(G * m) %*% (G %*% B - y) / n }",
                "v = w * (w < 4); B = w; for (i in 1:50) { B = B + t(X) %*% (G %*% (v * i)) }"
            })
    void whatIsNotFiniteOutsideAMaskSpoilsTheResultAsItDoesPooled(String script) {
        assertThat(Arrays.stream(scripts.pooled(script).values()).anyMatch(Double::isNaN))
                .isTrue();
        scripts.assertFails(script, ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = replace(target = t(G * m) %*% G, pattern = NaN, replacement = 0)",
                "B = t(X) %*% ifelse(m, log(side), 0)",
                "B = t(X) %*% ifelse(m, tanh(G %*% w), 0)",
                "B = t(G[, 1:3] * m) %*% y"
            })
    void aScriptThatCopesGetsThePooledAnswer(String script) throws InterruptedException {
        scripts.assertRight(script);
    }

    @Test
    void aLogisticLoopAsksAboutItsDataOnceAndInNoRoundTripOfItsOwn() throws InterruptedException {
        scripts.assertRight(DESCENT.replace("STEP", "t(X) %*% (m * (1 / (1 + exp(-z)) - y))"));

        assertThat(consortium.roundTrips).isEqualTo(31);
        assertThat(received().filter(fragment -> fragment.cohort().filters().isEmpty()))
                .hasSize(2)
                .allMatch(fragment -> Bound.countedBy(fragment).isPresent());
    }

    @Test
    void aLoopThatCouldOverflowOnTheOtherRowsKeepsThem() throws InterruptedException {
        scripts.assertRight(DESCENT.replace("STEP", "t(X) %*% (m * (exp(z) - abs(y)))"));

        assertThat(consortium.roundTrips).isEqualTo(31);
        assertThat(received().filter(fragment -> fragment.cohort().filters().isEmpty()))
                .hasSizeGreaterThanOrEqualTo(29)
                .filteredOn(fragment -> Bound.countedBy(fragment).isPresent())
                .hasSizeLessThanOrEqualTo(2);
    }

    private Stream<Fragment> received() {
        return consortium.received.get(MemoryConsortium.lender(3)).stream();
    }
}
