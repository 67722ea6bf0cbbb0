package org.larkspur.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class ExtremeEvidenceTest {
    private static final double[] VALUES = {0, 1, -0.0, -1, 0.5, 2, Double.MIN_VALUE, Double.NaN};

    @Test
    void runsOfFlagsCountAsOtherCellsDo() {
        for (int choice = 0; choice < 1 << 12; choice++) {
            double[] cells = new double[4];
            for (int i = 0; i < cells.length; i++) {
                cells[i] = VALUES[(choice >> (3 * i)) & 7];
            }
            assertFinds(cells, true, Arrays.stream(cells).max().orElseThrow());
            assertFinds(cells, false, Arrays.stream(cells).min().orElseThrow());
        }
    }

    private static void assertFinds(double[] cells, boolean greatest, double extreme) {
        ExtremeEvidence evidence = new ExtremeEvidence(greatest);
        evidence.add(cells, 0, 1, 2);
        evidence.add(cells, 2, 1, 2);
        assertThat(Double.compare(evidence.value(), extreme + 0.0)).isZero();
        assertThat(evidence.sharing())
                .isEqualTo(Arrays.stream(cells)
                        .filter(cell -> Double.compare(cell + 0.0, extreme + 0.0) == 0)
                        .count());
    }
}
