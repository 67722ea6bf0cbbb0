package org.larkspur.accuracy.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.MomentTable;

class TableErrorsTest {
    private static final double ERROR = 0x1p-45;

    @ParameterizedTest
    @ValueSource(ints = {17, 31, 32, 40})
    void aProductHasTheErrorsOfTheTable(int cols) {
        TableErrors errors = errors(cols, ERROR, new Draw(0, 1)).orElseThrow();
        Matrix table = errors.addedTo(zeros(cols)).cells();

        for (int col = 0; col < cols; col++) {
            double[] unit = new double[cols];
            unit[col] = 1;
            Matrix product = errors.addedTo(Matrix.filled(cols, 1, 0), new Matrix(cols, 1, unit));
            for (int row = 0; row < cols; row++) {
                double bound = ERROR * (norm(row) + norm(col));
                assertThat(table.get(row, col)).isEqualTo(table.get(col, row));
                assertThat(Math.abs(table.get(row, col))).isBetween(bound / 8, bound / 4);
                assertThat(product.get(row, 0)).isCloseTo(table.get(row, col), within(1e-9 * bound));
            }
        }
    }

    @Test
    void anAmplifiedPairErrsExactlyOppositely() {
        double[] one = errors(20, ERROR, new Draw(2, 256))
                .orElseThrow()
                .addedTo(zeros(20))
                .cells()
                .values();
        double[] other = errors(20, ERROR, new Draw(3, 256))
                .orElseThrow()
                .addedTo(zeros(20))
                .cells()
                .values();

        assertThat(IntStream.range(0, one.length)).allMatch(cell -> one[cell] == -other[cell]);
    }

    @Test
    void errorsThatAreLargeBesideAColumnAreLeftToTheRows() {
        assertThat(errors(20, 1e-9, new Draw(0, 1))).isEmpty();
    }

    private static Optional<TableErrors> errors(int cols, double error, Draw draw) {
        List<CellErrors> cells = IntStream.range(0, cols)
                .mapToObj(_ -> new CellErrors(error, 0, 0, 0, false))
                .toList();
        List<ColumnSizes.Size> sizes = IntStream.range(0, cols)
                .mapToObj(col -> new ColumnSizes.Size(0, norm(col)))
                .toList();
        return TableErrors.of(cells, sizes, Optional.empty(), 1, 7, draw);
    }

    private static MomentTable zeros(int cols) {
        Matrix pivots = Matrix.filled(1, cols, 0);
        return new MomentTable(pivots, pivots, Matrix.filled(cols + 1, cols + 1, 0));
    }

    private static double norm(int col) {
        return 1 + col;
    }
}
