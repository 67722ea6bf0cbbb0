package org.larkspur.accuracy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.AxisNames;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.language.Progress;

/** Where one row lies on a threshold, a perturbed run differs from the script's own by that row's value. */
class DriftTest {
    private static final double TOTAL = 8e7;

    @Test
    void theEstimatedErrorCoversATiedRowAndDoesNotSpellItsValue() {
        assertThat(estimate(54_360.41, 1)).isEqualTo(estimate(17_000, 1)).isGreaterThan(30 * 54_360.41 / TOTAL);
    }

    @Test
    void neitherDoesARefusalNorTheToleranceThatDrawsIt() {
        double betweenTheTwo = 30 * 30_000 / TOTAL;
        assertThat(catchThrowable(() -> estimate(17_000, betweenTheTwo)))
                .isInstanceOf(LarkspurException.class)
                .hasMessage(
                        catchThrowable(() -> estimate(54_360.41, betweenTheTwo)).getMessage());
    }

    @Test
    void theDriftOfPlainRoundingIsStatedAsItIs() {
        assertThat(estimate(0x1.8p-10, 1e-9)).isEqualTo(0x1.8p-10 / TOTAL * 30);
    }

    private static double estimate(double apart, double tolerance) {
        List<Drift.PerturbedResult> others = List.of(new Drift.PerturbedResult(result(TOTAL + apart), 1));
        return Drift.vouchFor(result(TOTAL), others, tolerance, false).largestError();
    }

    private static Progress.Finished result(double sum) {
        return new Progress.Finished(
                List.of(new Progress.Output("sum", Matrix.scalar(sum), AxisNames.NONE, 1)), List.of());
    }
}
