package org.larkspur.planner.masked;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.MomentTable;

class ReadingTest {
    /** A partner's flag picks a million closed loans of a cent each, from balances whose pivot is 250,000. */
    @Test
    void aSumThatCancelsItsPivotHasThatPivotsSize() {
        double rows = 1e6;
        double pivot = 250_000;
        MomentTable product = new MomentTable(
                Matrix.row(new double[] {pivot, pivot * pivot}),
                Matrix.filled(1, 0, 0),
                Matrix.column((0.01 - pivot) * rows, (1e-4 - pivot * pivot) * rows, rows),
                Optional.of(Matrix.row(new double[] {pivot * 32, pivot * pivot * 32, 32, 32})));

        double[] sizes = new Reading.ColumnProducts(false, 1, 1, true)
                .of(product)
                .sizes()
                .orElseThrow()
                .values();

        assertThat(sizes[0] * sizes[3]).isBetween(pivot * rows, 2 * pivot * rows);
    }
}
