package org.larkspur.kernels.dense;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowCombinationTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 8, 37})
    void itGivesTheBitsOfAPlainLoop(int width) {
        SplittableRandom random = new SplittableRandom(width);
        double[] cells = random.doubles(30L * width, -1, 1).toArray();
        RowCombination combination = new RowCombination(cells, width);
        combination.add(3, 7, true);
        combination.clear();
        double[] sums = new double[width];
        double[] sizes = new double[width];
        for (int term = 0; term < 31; term++) {
            int row = random.nextInt(30);
            double factor = random.nextGaussian();
            boolean sized = term % 15 < 9;
            combination.add(row, factor, sized);
            for (int col = 0; col < width; col++) {
                sums[col] += factor * cells[row * width + col];
                sizes[col] += sized ? Math.abs(factor * cells[row * width + col]) : 0;
            }
        }
        assertThat(combination.sums()).containsExactly(sums);
        assertThat(combination.sizes()).containsExactly(sizes);
    }
}
