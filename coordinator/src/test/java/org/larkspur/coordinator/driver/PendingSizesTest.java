package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.larkspur.coordinator.driver.Scripts.table;

import org.junit.jupiter.api.Test;
import org.larkspur.testing.KnownIssue;

/** A script means the same whether or not a size has arrived from the sites. */
class PendingSizesTest {
    private static final String HEIGHT = "k = 1 + sum(X > 9)\n";
    private static final String SUM = "B = sum(X + matrix(2, k, 1))";

    private final Scripts scripts =
            new Scripts(new MemoryConsortium().atLenders("X", table(1, (row, _) -> row % 7)), "X = read('X')\n");

    @Test
    void aConstantRowIsRepeatedOnceItsHeightIsKnown() throws InterruptedException {
        scripts.assertRight(HEIGHT + "if (k > 1) print('never')\n" + SUM);
    }

    @Test
    @KnownIssue("W10: a constant matrix whose pending height turns out to be 1 is not repeated")
    void aConstantRowIsRepeatedWhileItsHeightIsPending() {
        assertThatCode(() -> scripts.assertRight(HEIGHT + SUM)).doesNotThrowAnyException();
    }
}
