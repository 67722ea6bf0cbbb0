package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;

/** The perturbed runs refuse each of these scripts, and rightly. The ranges must not overrule them. */
class FalseProofsTest {
    /** Both {@code d} and {@code e} are exactly zero here, and need not be in another engine. */
    private static final String OPENING = """
            X = read('X'); x = X[, 1]; p = exp(X[, 2]); g = X[, 3]; n = nrow(X)
            d = mean(p / mean(p)) - 1; e = mean(x ^ 2 / mean(x ^ 2)) - 1; u = 1 + d
            v = rbind(as.matrix(d), as.matrix(e)); A = cbind(v, matrix(d, 2, 1))
            """;

    private final Random random = new Random(1);
    private final Scripts scripts = new Scripts(
            new MemoryConsortium()
                    .atLenders("X", table(3, (_, col) -> col < 2 ? random.nextGaussian() : 1 + random.nextInt(3))),
            OPENING);

    @BeforeEach
    void bothAreZero() {
        assertThat(scripts.pooled("B = v").isZero()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "k = 0; for (i in 1:12) if (d > 0) k = k + 1; B = 1 + (k >= 6)",
                "k = 0; for (i in 1:12) if (d != 0) k = k + 1; B = 1 + (k == 12)"
            })
    void noPathIsLeftOut(String script) {
        assertRefused(script);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = 1 + 1e12 * sum(abs(rev(v) - matrix(v, 2, 1)))",
                "C = v; C[1, 1] = e; E = v; E[2, 1] = e; B = 1 + 1e12 * (sum(C) - sum(E))",
                "B = 1 + 1e12 * sum(lower.tri(target = A, values = TRUE) - upper.tri(target = A, values = TRUE))",
                "B = 1 + 1e12 * (median(v) - quantile(v, 0.5))",
                "B = 1 + 1e12 * (pnorm(d) - pnorm(d, lower.tail = FALSE))",
                "B = 1 + 1e12 * (pnorm(d) - pnorm(d, sd = 0.01))"
            })
    void twoStepsThatGiveTheSameBitsAreNotOne(String script) {
        assertRefused(script);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = 1 + 1e12 * mean((p %*% matrix(u, 1, 3)) * X - p * X)",
                "Z = removeEmpty(target = X, margin = 'rows', select = g >= 2)\n"
                        + "B = sum(removeEmpty(target = Z, margin = 'rows', select = Z[, 3] >= 2 * u))",
                "K = matrix(1, n, 2) * cbind(as.matrix(1e12 * d), as.matrix(1e-12 * d)); B = mean(p + cbind(p, K)[, 2])"
            })
    void aRangeIsNotLostOnItsWayToTheSites(String script) {
        assertRefused(script);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = ifelse(d <= 0, as.matrix(1), solve(as.matrix(0 * mean(g)), as.matrix(1)))",
                "B = mean(ifelse(d <= 0, p, p * solve(as.matrix(0 * mean(g)), as.matrix(1))))",
                "B = 1 + (d <= 0 | as.scalar(solve(as.matrix(0 * mean(g)), as.matrix(1))) > 0)"
            })
    void aTestThatHidesAFailureKeepsItsRange(String script) {
        assertRefused(script);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = 2 + atan(1 / (0 * d))",
                "B = mean(2 + atan(p / (0 * d)))",
                "B = mean(2 + atan(1 / (0 * (p * d))))"
            })
    void aZeroMayHaveEitherSign(String script) {
        assertRefused(script);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = 2 + atan(1 / ceil(tan(min(d, 0))))",
                "B = 2 + atan(1 / (d %/% 1e308 %/% Inf))",
                "B = 2 + atan(1 %/% (0 * d))",
                "B = mean(2 + atan(p %/% (0 * (p * d))))",
                "B = 1 + (1 / -min(d, 0) > 1e13)"
            })
    void anyStepMayLoseTheSignOfAZero(String script) {
        assertRefused(script);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = 1 + is.nan(NaN ^ d)",
                "B = 1 + is.nan(matrix('1 NaN', 2, 1) ^ v)",
                "B = 1 + is.nan(matrix('1 Inf', 2, 1) * v)",
                "B = 1 + is.nan(ifelse(v, NaN, 1))",
                "B = mean(p + is.nan((p * NaN) ^ d))",
                "B = 1 + is.nan(t(v) %*% matrix('Inf 1', 2, 1))",
                "B = mean(p + is.nan(cbind(p * d, g) %*% matrix('Inf 1', 2, 1)))"
            })
    void anInfinityOrNaNIsNotSureBesideARoundedValue(String script) {
        assertRefused(script);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[L, V] = eigen(diag(rbind(v, as.matrix(0)))); B = 2 + V[, 1]",
                "[L, V] = eigen(diag(rbind(as.matrix(d), as.matrix(0), as.matrix(d)))); B = 2 + V[, 1]"
            })
    void aMatrixThatIsOnlyRoundingHasNoVectors(String script) {
        assertRefused(script);
    }

    private void assertRefused(String script) {
        scripts.assertFails(script, ErrorCode.NUMERICALLY_UNSTABLE);
    }
}
