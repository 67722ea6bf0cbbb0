package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;

/** Results that are decided by how a library function, or a sum of several terms, is rounded within each row. */
class RowRoundingTest {
    private static final String MANY_PASSES =
            "b = matrix(0.1, 3, 1); for (i in 1:22) { b = 0.1 + t(X) %*% sin(X %*% b) / nrow(X) / 99 }\n";

    private final Random random = new Random(5);
    private final MemoryConsortium consortium = new MemoryConsortium()
            .atLenders("X", table(3, (_, _) -> random.nextGaussian()))
            .atLenders("codes", table(1, (_, _) -> 1 + random.nextInt(5)))
            .atLenders("same", table(1, (_, _) -> 0.137));
    private final Scripts scripts = new Scripts(
            consortium,
            "X = read('X'); x = X[, 1]; amount = abs(x) + 0.1; code = read('codes'); same = read('same')\n");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = mean((amount ^ 1e-9 - 1) / 1e-9)",
                "B = mean(exp(amount * 1e-10) - 1)",
                "B = mean(log(amount * (1 + 1e-11)) - log(amount))",
                "B = mean(1 - cos(amount * 1e-5))",
                "B = mean(1 - tanh(amount + 12))",
                "B = mean(sigmoid(amount * 1e-9) - 0.5)",
                "B = mean(tan(2 * atan(1 + amount * 1e-10)))",
                "B = mean(sin(exp(amount + 25)))",
                "B = mean(exp(amount + 25) %% 1)",
                "B = sum(floor(exp(log(code))))",
                "B = sum(log(code * 3) - log(3) >= log(code))",
                "B = mean(rowSums(cbind(x * 1e9, amount, -x * 1e9)))  + 0 * sum(code)",
                "B = mean(abs(cbind(x + 1e9, amount + 1e9) %*% matrix('0.3 -0.3', 2, 1)))",
                "B = mean(rowProds(cbind(amount, 3 + x, 1 / amount)) - (3 + x)) * 1e16",
                "V = cbind(x, (exp(amount * 1e-10) - 1) * 1e10); B = t(V) %*% V",
                "B = colSums(removeEmpty(target = X, margin = 'rows', select = exp(log(code)) >= 3))",
                "for (i in 1:11) { h = 10 ^ -i; B = mean((exp(amount * h) - 1) / h) }"
            })
    void aResultThatItDecidesIsRefused(String script) {
        scripts.assertFails(script, ErrorCode.NUMERICALLY_UNSTABLE);
    }

    /** All rows round alike, so a perturbed run's two errors are equal now and then. */
    @Test
    void aDifferenceOfLibraryResultsIsRefusedOnAConstantColumnToo() {
        for (int step = 1; step <= 30; step++) {
            scripts.assertFails(
                    MANY_PASSES + "B = mean(exp(same + " + step + "e-11) - exp(same)) + 0 * sum(b)",
                    ErrorCode.NUMERICALLY_UNSTABLE);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = mean((amount ^ 0.01 - 1) / 0.01)",
                "B = sum(code ^ 3 >= 27) + sum(2 ^ code == 8) + sum(log(code) > 0) + sum(exp(code - 1) == 1)",
                "B = sum(log(code) == log(code))",
                "v = log(code); B = sum(v < max(v))",
                "B = mean(acos(cos(x * 0 + code - 1)) > 5) + mean(sqrt(1 - tanh(40 + x) ^ 2)) + 1",
                "B = mean(x + 1e12 - 1e12)"
            })
    void whatEveryEngineAgreesOnIsReturned(String script) throws InterruptedException {
        scripts.assertRight(script);
    }

    /** The loop has one perturbed run, and the tie comes only in its last iteration. */
    @ParameterizedTest
    @ValueSource(strings = {">", ">=", "<", "<="})
    void aTieThatALoopMeetsLateIsRefused(String test) {
        scripts.assertFails("""
                B = 0; C = cbind(code, same, 0 * code + 1)
                for (i in 1:30) {
                  w = matrix(B * 1e-300 + 0.1234567 * i, 3, 1)
                  B = B + sum(C %*% w TEST ifelse(i == 30, 0.1234567 * 30 * 4.137, 1))
                }
                """.replace("TEST", test), ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 52, 54})
    void aSearchThatStopsJustShortOfItsTieIsRefused(int steps) {
        for (int wanted = 200; wanted < 1000; wanted += 150) {
            scripts.assertFails(
                    """
                    s = log(code + 0.3); low = 0; high = 2; B = 0
                    for (i in 1:STEPS) { cut = (low + high) / 2; B = sum(s > cut); if (B > WANTED) low = cut else high = cut }
                    """.replace("STEPS", "" + steps).replace("WANTED", "" + wanted), ErrorCode.NUMERICALLY_UNSTABLE);
        }
    }

    /** The centre's cells tie, and the one perturbed run of a long plan leaves them on one side. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "floor(mean(same) * 1000)",
                "ceil(mean(same) * 1000)",
                "sum(colMeans(cbind(same, same)) > 0.137)",
                "sum(colMeans(cbind(same, same)) < 0.137)",
                "(sum(amount) == sum(amount + 1e-17 * code))"
            })
    void aTieAtTheCentreIsRefused(String tied) {
        scripts.assertFails(MANY_PASSES + "B = sum(b) + " + tied, ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = sum(x - mean(x))",
                "B = colSums(X - colMeans(X))",
                "B = sum(scale(X))",
                "B = mean(code - mean(code))"
            })
    void aSumOfCentredValuesIsAllRounding(String script) {
        scripts.assertFails(script, ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @Test
    void aSmoothLoopIsProbedOnceAndKeepsItsRoundTrips() throws InterruptedException {
        scripts.assertRight(MANY_PASSES + "B = round(b * 1000)");
        assertThat(consortium.roundTrips).isLessThanOrEqualTo(1 + 22);
        assertThat(consortium.received.get(MemoryConsortium.lender(3))).hasSizeLessThanOrEqualTo(2 * 22 + 3);
    }

    @Test
    void termsAtDifferentSitesThatCancelDoNotHideIt() {
        consortium.atPartner("z", table(1, (_, _) -> 1 + random.nextDouble())).optingIn();
        scripts.assertFails("z = read('z'); B = sum((amount * 1e-12 + z) * z - z * z)", ErrorCode.NUMERICALLY_UNSTABLE);
        scripts.assertFails("z = read('z'); B = sum((amount + z + 1e15) - 1e15)", ErrorCode.NUMERICALLY_UNSTABLE);
        scripts.assertFails("z = read('z'); B = sum((amount + z) * 1e-320 * 1e300)", ErrorCode.CROSS_SITE_ROWS);
    }
}
