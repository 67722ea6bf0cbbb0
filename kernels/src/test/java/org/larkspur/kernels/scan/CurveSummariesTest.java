package org.larkspur.kernels.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link ClampedSums} and {@link ExtremeCells} against their definitions, with the rows in two shares that are merged. */
class CurveSummariesTest {
    private static final int ROWS = 64;
    private static final int COLS = 21;
    private static final int KEPT = 50;
    private static final int[] LISTED =
            IntStream.range(0, ROWS).filter(row -> row % 4 > 0).toArray();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 90})
    void theyAreThoseOfTheCells(int tiles) {
        Random random = new Random(tiles);
        double[] centres = random.doubles(COLS, -1e4, 1e4).toArray();
        double[] floors = new double[COLS];
        double[] caps = new double[COLS];
        Arrays.setAll(floors, col -> col % 2 == 0 ? Double.NEGATIVE_INFINITY : centres[col] - 1);
        Arrays.setAll(caps, col -> col % 3 == 0 ? Double.POSITIVE_INFINITY : centres[col] + 0.5);
        ClampedSums[] sums = {new ClampedSums(floors, caps), new ClampedSums(floors, caps)};
        ExtremeCells[] ends = {new ExtremeCells(COLS, KEPT), new ExtremeCells(COLS, KEPT)};
        double[][] cells = new double[COLS][tiles * LISTED.length];
        try (RowPanel panel = RowPanel.ofCurves(ROWS)) {
            panel.reshape(COLS);
            for (int tile = 0; tile < tiles; tile++) {
                for (int cell = 0; cell < LISTED.length * COLS; cell++) {
                    int col = cell % COLS;
                    double value =
                            random.nextInt(COLS - 1) < col ? ColumnPreparer.GAP : centres[col] + random.nextGaussian();
                    panel.set(LISTED[cell / COLS], col, value);
                    cells[col][tile * LISTED.length + cell / COLS] = value;
                }
                sums[tile % 2].add(panel, LISTED, LISTED.length);
                ends[tile % 2].new Part().add(panel, LISTED, LISTED.length);
            }
        }
        sums[0].merge(sums[1]);
        ends[0].merge(ends[1]);

        for (int col = 0; col < COLS; col++) {
            double[] known = DoubleStream.of(cells[col])
                    .filter(Double::isFinite)
                    .sorted()
                    .toArray();
            double fill = centres[col] + 0.1;
            BigDecimal sum = BigDecimal.ZERO;
            BigDecimal squares = BigDecimal.ZERO;
            for (double cell : cells[col]) {
                double prepared = Double.isNaN(cell) ? fill : Math.clamp(cell, floors[col], caps[col]);
                BigDecimal term = new BigDecimal(prepared).subtract(new BigDecimal(centres[col]));
                sum = sum.add(term);
                squares = squares.add(term.multiply(term));
            }
            assertThat(sums[0].rows() - sums[0].gaps(col)).isEqualTo(known.length);
            assertLastPlaces(sums[0].sumAbout(col, centres[col], fill), sum);
            assertLastPlaces(sums[0].squaresAbout(col, centres[col], fill), squares);
            assertThat(ends[0].of(col, known.length))
                    .containsExactly(IntStream.range(0, known.length)
                            .filter(i -> i < KEPT || i >= known.length - KEPT)
                            .mapToDouble(i -> known[i])
                            .toArray());
        }
    }

    private static void assertLastPlaces(double actual, BigDecimal exact) {
        assertThat(actual).isCloseTo(exact.doubleValue(), within(2 * Math.ulp(exact.doubleValue())));
    }
}
