package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.Matrix;

/** A site's cells of X'X can be dozens of last places off where terms repeat, so little may cancel between them. */
class LeaningCellsTest {
    private static final String GAP = "B = sum((read('Z') - read('X')) ^ 2)";

    /** A 30,000th of the squares is left, and no pass can take it from the rows. */
    @ParameterizedTest
    @ValueSource(doubles = {1, 0x1p30})
    void aSumOfSquaresThatSuchCellsWouldSpoilIsRefusedInAnyCurrency(double unit) {
        withFee(2.51, unit).assertFails(GAP, ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @ParameterizedTest
    @ValueSource(doubles = {1, 0x1p30})
    void oneThatKeepsMoreIsReturned(double unit) throws InterruptedException {
        Scripts scripts = withFee(13.1, unit);

        assertThat(scripts.run(GAP).get(0, 0) / scripts.pooled(GAP).get(0, 0)).isBetween(1 - 1e-10, 1 + 1e-10);
    }

    /** Each lender's debits and credits leave a 7,000th of their amounts. A site's roundings may add up to three last places of those. */
    @Test
    void aCellOfATableIsTakenToBeRoundedAtTheSizeOfItsColumns() throws InterruptedException {
        Matrix postings = table(
                2,
                (row, col) -> col == 1
                        ? 1 - row % 2 * 2
                        : row % 4 == 0 ? 25.4801 : row % 4 == 1 ? 29.3 : row % 4 == 2 ? 10.61 : 6.78);
        Scripts scripts =
                new Scripts(new MemoryConsortium().atLenders("X", postings), "X = read('X'); G = t(X) %*% X\n");

        JobResult result = scripts.result("B = G[1, 2]", new RunOptions(1e-9, Map.of("gram", "centre")));

        double mass = MemoryConsortium.ROWS * 18.04;
        assertThat(result.outputs().getFirst().estimatedError()
                        * result.outputs().getFirst().value().get(0, 0))
                .isGreaterThan(3 * Math.ulp(1.0) * mass);
    }

    private static Scripts withFee(double fee, double unit) {
        Matrix due = table(1, (row, _) -> unit * (row % 61 == 0 ? 839.19 : 2.01));
        Matrix paid = table(1, (row, _) -> due.get(row, 0) + (row % 4 == 0 ? unit * fee : 0));
        return new Scripts(
                new MemoryConsortium().atLenders("X", due).atPartner("Z", paid).optingIn(), "");
    }
}
