package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;

/** Ranges go into loops, to a partner's columns, and to sums that only came out whole. */
class ReachOfRangesTest {
    /** The value {@code d} is zero but for rounding, and no perturbed run is likely to make it {@code tie}. */
    private static final String OPENING = """
            X = read('X'); x = X[, 1]; p = exp(X[, 2]); quarter = X[, 3]; tiny = X[, 4]; Z = read('Z')
            d = mean(p * 7) / mean(p) / 7 - 1; tie = 11 * 2 ^ (-52)
            """;

    private final Random random = new Random(5);
    private final MemoryConsortium consortium = new MemoryConsortium()
            .atLenders("X", table(4, (row, col) -> switch (col) {
                case 2 -> 0.25;
                case 3 -> row % 50 == 20 ? Math.nextUp(0.5) : 0.5;
                default -> random.nextGaussian();
            }))
            .atPartner("Z", table(2, (_, _) -> 1 + random.nextDouble()))
            .optingIn();
    final Scripts scripts = new Scripts(consortium, OPENING);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = 1; for (i in 1:2) { if (d == tie) B = 2 }",
                "for (i in 1:2) e = mean(p * 7 * i) / mean(p) / 7 / i - 1; B = 2 + (e == tie)",
                "B = 0; for (i in 1:9) B = B + mean(p * (d + (i - 9) * p / p != tie))",
                "B = 0; for (i in 1:140) B = B + mean(p * (d + (i - 140) * p / p != tie))",
                "k = 1; for (i in 1:5) k = mean(atan(k + x)); B = 2 + (mean(k * (x - mean(x))) == 3e-16)",
                "e = 1; for (i in 1:4) e = e - (d + 1) / 4; B = 2 + (e == tie)",
                "for (i in 1:7) d = 2 * d - d; B = 2 + (d == tie)",
                "for (i in 1:7) d = (1 + d) - 1; B = 2 + (d == tie)",
                "k = 1; for (i in 1:9) { k = mean(atan(k + x)); B = mean(p * (k * d * p / p != k * tie)) }",
                "k = 1; for (i in 1:9) { k = mean(atan(k + x)); B = mean(p + 0 / (k * (d - tie) * p)) }",
                "k = 1; for (i in 1:9) { k = mean(atan(k + x)); B = 2 + (mean(k * (x - mean(x))) == 3e-16) }",
                "k = 1; for (i in 1:9) { k = mean(atan(k + x)); B = mean(p + 0 / (k * (d - tie) * p)); print(B) }",
                "k = 1; for (i in 1:9) { k = mean(atan(k + x)); B = 2 + (mean(k * (x - mean(x))) == 3e-16); print(B) }",
                "B = nrow(seq(0, 0.75 - abs(d - tie), 0.25))",
                "B = 2 + sum(seq(1 + d, 3.5) == 1 + tie)",
                "B = t(p * (d * p / p != tie)) %*% Z",
                "B = t(p) %*% (Z * (d * Z / Z != tie))",
                "B = colSums(d * cbind(p, Z) / cbind(p, Z) != tie)"
            })
    void oneParticularRoundingIsRefused(String script) {
        scripts.assertFails(script, ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = 0; for (i in 1:9) { if (mean(p) > i / 4) B = B + mean(p > i * mean(p)) }",
                "z = x - mean(x); b = 0; for (i in 1:300) b = b - (b - mean(z)) / 2; B = 1 + b",
                "z = x - mean(x); b = 0; w = 0; for (i in 1:40) { r = w * z + b - 2 * z; b = b - mean(r) / 2;"
                        + " w = w - mean(r * z) / 2 }; B = mean(w * z + b > 0.3)",
                "low = -9; high = 9; for (i in 1:60) { m = (low + high) / 2;"
                        + " if (mean(sigmoid(x + m)) > 0.3) high = m else low = m }; B = m",
                "s = sd(x); B = seq(-s, s, s / 2) + sum(seq(0, mean(p), 0.25))",
                "B = t(max(x - mean(x), 0)) %*% (Z > colMeans(Z))",
                "B = colSums(abs(cbind(x, Z) - colMeans(cbind(x, Z))))",
                "B = 2 + (sum(quarter) == nrow(X) / 4) + mean(quarter > mean(quarter))"
            })
    void whatRoundingDoesNotDecideIsReturned(String script) throws InterruptedException {
        scripts.assertRight(script);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "gap = p * (1 + d) / p - 1 - tie; B = mean(p + 0 / gap)",
                "gap = p * (1 + d) / p - 1 - tie; B = mean(p + sign(abs(gap)))",
                "gap = p * (1 + d) / p - 1 - tie; B = mean(p + (gap > 1e-16 & gap < 3e-16))",
                "gap = p * (1 + d) / p - 1 - tie; B = mean(p + ifelse(gap, 0, 1))",
                "gap = p * (1 + d) / p - 1 - tie; B = mean(p + is.infinite(log(abs(gap))))",
                "gap = p * (1 + d) / p - 1 - tie; B = mean(p + min(1e19 * abs(gap), 1))",
                "gap = p * (1 + d) / p - 1 - tie; B = mean(p + 1 / cosh(1e19 * gap))",
                "gap = p * (1 + d) / p - 1 - tie; B = mean(p + (gap * gap < 1e-34))"
            })
    void soIsAWindowOfAFewRoundingsInTheRows(String script) {
        scripts.assertFails(script, ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @Test
    void anEmptyGroupAcrossSitesHasATotalOfExactlyZero() throws InterruptedException {
        scripts.assertRight("totals = t(p * (x > 2.2)) %*% cbind(Z[, 1] < 1.5, Z[, 1] > 1.995); B = 1 + (totals > 0)");
        assertThat(scripts.run("B = t(p * (x > 2.2)) %*% (Z[, 1] > 1.995)").values())
                .containsExactly(0);
    }

    /** The terms' last bits are lost in each site's sum. */
    @Test
    void aSumThatIsWholeAtEverySiteIsExactOnlyIfItsTermsAre() throws InterruptedException {
        assertThat(scripts.run("B = sum(tiny)").get(0, 0)).isEqualTo(MemoryConsortium.ROWS / 2);
        scripts.assertFails("B = 2 + (sum(tiny) == nrow(X) / 2)", ErrorCode.NUMERICALLY_UNSTABLE);
        scripts.assertFails("B = 2 + 1e7 * (sum(tiny) - nrow(X) / 2)", ErrorCode.NUMERICALLY_UNSTABLE);
        scripts.assertFails("B = 2 + mean(1e12 * p * (sum(tiny) - nrow(X) / 2))", ErrorCode.NUMERICALLY_UNSTABLE);
        scripts.assertRight("B = 2 + 1e7 * (sum(quarter) - nrow(X) / 4)");
        scripts.assertFails("B = 2 + mean(tiny > mean(tiny))", ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @Test
    void soIsACellOfATableThatHasAPartnersFractionsInOthers() throws InterruptedException {
        String table =
                "A = cbind(%s, Z[, 1], matrix(1, nrow(X), 1)); G = t(A) %%*%% A; B = 2 + (G[1, 3] == nrow(X) / %d)";

        scripts.assertRight(table.formatted("quarter", 4));
        scripts.assertFails(table.formatted("tiny", 2), ErrorCode.NUMERICALLY_UNSTABLE);
    }
}
