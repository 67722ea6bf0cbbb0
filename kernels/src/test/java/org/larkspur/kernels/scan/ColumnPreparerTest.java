package org.larkspur.kernels.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.rows.ColumnCurve;
import org.larkspur.algebra.rows.PreparedColumn;

class ColumnPreparerTest {
    private static final int ROWS = 64;
    private static final int COLS = 48;
    private static final int FIRST = 3;
    private static final double[] ODD = {
        ColumnPreparer.GAP, Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY
    };

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 30, 100})
    void everyCellIsThatOfTheDefinition(int cols) {
        Random random = new Random(cols);
        int[] positions = random.ints(cols, 0, COLS).sorted().toArray();
        positions[cols / 2] = random.nextInt(COLS);
        List<PreparedColumn> columns = IntStream.range(0, cols)
                .mapToObj(col -> new PreparedColumn(
                        ColumnCurve.ONE,
                        col % 3 == 0 ? Double.NEGATIVE_INFINITY : -random.nextDouble(),
                        col % 4 == 0 ? Double.POSITIVE_INFINITY : random.nextDouble(),
                        col % 5 == 4 ? Double.NaN : random.nextGaussian(),
                        random.nextGaussian(),
                        random.nextGaussian()))
                .toList();
        int[] rows =
                IntStream.range(0, ROWS).filter(row -> row % 3 > 0 || row == 63).toArray();
        int stride = FIRST + cols + ColumnPreparer.OVERRUN;
        double[] packed = new double[rows.length * stride];
        try (RowPanel curves = RowPanel.ofCurves(ROWS);
                RowPanel out = new RowPanel(ROWS)) {
            curves.reshape(COLS);
            out.reshape(stride);
            for (int cell = 0; cell < ROWS * COLS; cell++) {
                curves.set(
                        cell / COLS, cell % COLS, random.nextInt(3) == 0 ? ODD[cell % 7 % 4] : random.nextGaussian());
            }
            ColumnPreparer preparer = new ColumnPreparer(positions, columns, FIRST);
            preparer.prepare(curves, rows, 0, rows.length, packed, 0, stride);
            preparer.prepare(curves, rows, rows.length, out);

            for (int i = 0; i < rows.length; i++) {
                for (int col = 0; col < cols; col++) {
                    double x = curves.get(rows[i], positions[col]);
                    boolean gap = Double.doubleToRawLongBits(x) == Double.doubleToRawLongBits(ColumnPreparer.GAP);
                    Double expected = columns.get(col).apply(x, gap ? Double.NaN : 0);
                    assertThat(List.of(
                                    packed[i * stride + FIRST + col],
                                    out.get(rows[i], FIRST + col),
                                    preparer.cell(curves, rows[i], FIRST + col)))
                            .containsOnly(expected);
                }
            }
        }
    }

    @Test
    void totalsAreThoseOfThePreparedPanel() {
        Random random = new Random(5);
        int[] positions = IntStream.range(0, COLS).filter(col -> col % 5 > 0).toArray();
        List<PreparedColumn> columns = IntStream.of(positions)
                .mapToObj(col -> new PreparedColumn(ColumnCurve.ONE, -1, col, col % 2, 0, col == 7 ? 1e-200 : 0.1))
                .toList();
        int[] rows = IntStream.range(0, ROWS).filter(row -> row % 3 != 1).toArray();
        double[] weights = random.doubles(rows.length, -1, 1).toArray();
        int cols = positions.length + ColumnPreparer.OVERRUN;
        try (RowPanel curves = RowPanel.ofCurves(ROWS);
                RowPanel out = new RowPanel(ROWS)) {
            curves.reshape(COLS);
            out.reshape(cols);
            for (int cell = 0; cell < ROWS * COLS; cell++) {
                curves.set(cell / COLS, cell % COLS, cell % 7 == 0 ? ColumnPreparer.GAP : random.nextInt(4) / 3.0);
            }
            curves.set(0, 3, Double.NaN);
            ColumnPreparer preparer = new ColumnPreparer(positions, columns, 0);
            preparer.prepare(curves, rows, rows.length, out);
            ColumnTotals totals = new ColumnTotals(cols);
            preparer.total(curves, rows, rows.length, weights, totals);
            double[] sums = new double[cols];
            totals.addTo(new CompensatedColumnSums(sums), positions.length, rows.length);

            ColumnRanges ranges = ColumnRanges.of(out, rows, rows.length);
            for (int col = 0; col < positions.length; col++) {
                double sum = 0;
                for (int i = 0; i < rows.length; i++) {
                    sum = Math.fma(out.get(rows[i], col), weights[i], sum);
                }
                assertThat(factsOf(totals.ranges(), col, sums[col])).isEqualTo(factsOf(ranges, col, sum));
            }
        }
    }

    private static List<Number> factsOf(ColumnRanges ranges, int col, double sum) {
        return List.of(ranges.least(col), ranges.greatest(col), ranges.zeros(col), ranges.faint(col), sum);
    }
}
