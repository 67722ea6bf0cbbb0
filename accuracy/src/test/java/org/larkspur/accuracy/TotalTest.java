package org.larkspur.accuracy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.Matrix;

class TotalTest {
    /** Two lenders have means of 0.1 and -0.1 in a column of size 1. */
    @ParameterizedTest
    @ValueSource(longs = {300_000, 2_100_000_000})
    void theErrorOfACancelledMeanDoesNotGrowWithTheRows(long rows) {
        double part = rows / 20.0 + 0.5;
        List<Matrix> likely = List.of(Matrix.scalar(Math.sqrt((double) rows)));
        Total apart = Total.of(List.of(Matrix.scalar(part), Matrix.scalar(-part)), List.of());
        Total centred = Total.of(List.of(Matrix.scalar(1e-9)), likely);

        assertThat(apart.ofTermsThatMayRepeat(rows, likely).magnitudes()[0] / rows)
                .isCloseTo(0.1, withinPercentage(1));
        assertThat(apart.ofTermsThatMayRepeat(rows, List.of()).magnitudes()[0] / rows)
                .isCloseTo(3.2, withinPercentage(1));
        assertThat(centred.ofTermsThatMayRepeat(rows, likely).magnitudes()[0] / rows)
                .isCloseTo(1 / 16.0, withinPercentage(1));
    }
}
