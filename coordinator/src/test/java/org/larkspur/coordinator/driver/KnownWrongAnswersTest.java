package org.larkspur.coordinator.driver;

import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.testing.KnownIssue;

/** Scripts that must get the pooled answer or a named refusal, and get neither. */
class KnownWrongAnswersTest {
    private final Random random = new Random(7);
    private final MemoryConsortium consortium =
            new MemoryConsortium().atLenders("X", table(8, (_, _) -> random.nextGaussian()));
    private final Scripts scripts = new Scripts(consortium, "X = read('X')\n");

    /** Another engine may have 0 / 0. */
    @Test
    @KnownIssue("R7: a quotient of rounding by itself is 1 in every run")
    void whatIsOnlyRoundingIsNotDividedByItself() {
        assertRefusedForEveryConstant("p = fee + abs(X[, 1]); d = mean(p / mean(p)) - 1; B = d / d");
    }

    private void assertRefusedForEveryConstant(String script) {
        for (int cents = 101; cents < 3000; cents += 73) {
            double fee = cents / 100.0;
            consortium.atLenders("fee" + cents, table(1, (_, _) -> fee));
            scripts.assertFails("fee = read('fee%d'); %s".formatted(cents, script), ErrorCode.NUMERICALLY_UNSTABLE);
        }
    }
}
