package org.larkspur.kernels.dense;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SymmetricProductTest {
    @ParameterizedTest
    @CsvSource({"1, 0, 1", "12, 0, 12", "37, 3, 34", "71, 1, 70"})
    void itAgreesWithAPlainLoopOverTheUpperTriangle(int width, int from, int to) {
        SplittableRandom random = new SplittableRandom(width);
        double[] cells = random.doubles((long) width * width, -1, 1).toArray();
        double[] factors = random.doubles(width, -1, 1).toArray();
        double[] weights = random.doubles(width).toArray();
        double[] sums = new double[width];
        double[] sizes = new double[width];
        for (int row = from; row < to; row++) {
            for (int col = from; col < to; col++) {
                double cell = cells[Math.min(row, col) * width + Math.max(row, col)];
                sums[row] += factors[col] * cell;
                sizes[row] += weights[col] * Math.abs(cell);
            }
        }

        SymmetricProduct product = new SymmetricProduct(cells, factors, weights, from, to);

        assertThat(product.sums()).containsExactly(sums, within(1e-13));
        assertThat(product.sizes()).containsExactly(sizes, within(1e-13));
    }
}
