package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;

/** Ties that a look at the weights does not foretell. */
class UnlikelyTiesTest {
    private static final String FIT =
            "b = matrix(0, 4, 1); for (i in 1:40) { b = b - 0.01 * t(C) %*% (sigmoid(C %*% b) - (C[, 1] > 2)) / nrow(C) }; ";

    private final Random random = new Random(5);
    private final MemoryConsortium consortium = new MemoryConsortium()
            .atLenders("C", table(4, (_, _) -> random.nextInt(4)))
            .atLenders("same", table(1, (_, _) -> 0.137))
            .atLenders("large", table(4, (_, _) -> (5e10 + random.nextInt(8)) / 10));
    private final Scripts scripts = new Scripts(consortium, """
            C = read('C'); large = read('large'); points = matrix('3 1 2 -1', rows = 4, cols = 1)
            dummies = C[, 1] == t(seq(0, 3))
            """);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = sum(rowSums(large) > 20000000001.4)",
                "B = sum(large %*% points > 25000000001.7)",
                "B = sum(C %*% (points / sqrt(7)) > 7 / sqrt(7))",
                "B = sum(C %*% (points * 0.1234567) > 7 * 0.1234567)",
                "B = colSums((C / 10) %*% cbind(points, sqrt(points + 3)) > 0.7)",
                "B = colSums(large %*% cbind(points, sqrt(points + 3)) > 25000000001.7)"
            })
    void aTieThatRoundingDecidesIsRefused(String script) {
        scripts.assertFails(script, ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1 2 3 1", "2 1 1 3", "3 3 1 2", "1 1 2 2", "2 3 3 1", "3 1 1 1"})
    void aFittedScoreAgainstThatOfATypicalBorrowerIsRefused(String typical) {
        String cut = "cut = sum(b * matrix('" + typical + "', 4, 1)); ";
        scripts.assertFails(FIT + cut + "B = sum(C %*% b >= cut)", ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = sum(rowSums(round(large)) > 20000000001)",
                "B = sum((C * 2 ^ 40) %*% points > 7 * 2 ^ 40)",
                "B = colSums(C %*% cbind(points, sqrt(points + 3)) > 7)",
                "w = sqrt(points + 3); B = sum(dummies %*% w >= as.scalar(w[3, 1]))",
                FIT + "s = C %*% b; B = sum(s < max(s))",
                FIT + "B = sum(C %*% b > 0)"
            })
    void whatNoOrderCouldChangeIsReturned(String script) throws InterruptedException {
        scripts.assertRight(script);
    }

    /** A long plan has one twin, whose mean errs to one side only. */
    @ParameterizedTest
    @ValueSource(strings = {"same > mean(same)", "same < mean(same)", "same >= mean(same)", "same <= mean(same)"})
    void aValueThatTiesWithAComputedThresholdIsRefused(String test) {
        scripts.assertFails(
                FIT + "same = read('same'); B = sum(b) + sum(" + test + ")", ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 350, 500, 650, 800, 950})
    void aSearchThatClosesInOnATieIsRefused(int wanted) {
        scripts.assertFails("""
                s = C %*% sqrt(points + 4 * (points < 0) + 4); low = 0; high = 32; B = 0
                for (i in 1:60) { cut = (low + high) / 2; B = sum(s > cut); if (B > WANTED) low = cut else high = cut }
                """.replace("WANTED", Integer.toString(wanted)), ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @Test
    void lookingForThemCostsOnlyTheRoundTripThatChecksTheRanges() throws InterruptedException {
        scripts.assertRight(FIT + "B = sum(C %*% b > 0.1)");
        assertThat(consortium.roundTrips).isEqualTo(1 + 40 + 1 + 1);
    }
}
