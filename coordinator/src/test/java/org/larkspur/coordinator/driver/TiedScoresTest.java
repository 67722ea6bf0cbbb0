package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;

/** A scorecard in tenths, on whole-number codes {@code C} and on measurements {@code X}. */
class TiedScoresTest {
    private final Random random = new Random(5);
    private final MemoryConsortium consortium = new MemoryConsortium()
            .atLenders("C", table(4, (_, _) -> random.nextInt(8)))
            .atLenders("X", table(4, (_, _) -> 8 * random.nextDouble()));
    private final Scripts scripts =
            new Scripts(consortium, "C = read('C'); X = read('X'); points = matrix('3 1 2 -1', rows = 4, cols = 1)\n");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = sum(C %*% (points / 10) > 1.7)",
                "B = sum((C / 10) %*% points > 1.7)",
                "B = sum(round(C %*% (points / 10)))",
                "B = sum(sign(C %*% (points / 10)))",
                "B = sum(C %*% (points / 17) >= 1)",
                "B = colSums(removeEmpty(target = X, margin = 'rows', select = C %*% (points / 10) > 1.7))",
                "w = round(colMeans(X) * t(points) / 4) / 10; B = sum(C %*% t(w) > 1.7)"
            })
    void aTieThatRoundingDecidesIsRefused(String script) {
        scripts.assertFails(script, ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = sum(C %*% (points / 10) > 1.75)",
                "B = sum(C %*% points > 17)",
                "B = sum(C %*% (points / 8) > 2.125)",
                "B = sum(X %*% (points / 10) > 1.7)",
                "s = X %*% (points / 10); B = sum(s < max(s))"
            })
    void aScoreThatIsExactOrDoesNotTieIsReturned(String script) throws InterruptedException {
        scripts.assertRight(script);
    }

    @Test
    void lookingForTiesCostsOnlyTheRoundTripThatChecksTheRanges() throws InterruptedException {
        scripts.assertRight("B = sum(X %*% (points / 10) > 1.7)");
        assertThat(consortium.roundTrips).isEqualTo(2 + 1);
    }
}
