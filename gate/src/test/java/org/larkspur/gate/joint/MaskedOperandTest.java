package org.larkspur.gate.joint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.RowStream;
import org.larkspur.kernels.ring.RingMatrix;

class MaskedOperandTest {
    private static final DatasetName DATA = new DatasetName("scores");
    private static final int ROWS = 40_000;

    @ParameterizedTest
    @ValueSource(doubles = {0.2499, 1000.4, -7.6})
    void theErrorsOfEqualCellsAddUpLikeThoseOfAnyOthers(double cell) {
        assertThat(encodedSum(cell)).isCloseTo(ROWS * cell, within(2 * Math.sqrt(ROWS)));
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 1, -7, 0x1p60})
    void wholeCellsStayExact(double cell) {
        assertThat(encodedSum(cell)).isEqualTo(ROWS * cell);
    }

    private static double encodedSum(double cell) {
        var side = new Fragment.Moments(Cohort.allOf(DATA), RowExpr.source(DATA, 1), RowExpr.ONE, RowExpr.ONE);
        RingMatrix block = new RingMatrix(ROWS, 2);
        try (var reader = new MaskedOperand(_ -> new Repeated(cell), side, new double[1]).read()) {
            reader.encode(new double[] {1, 1}, block);
        }
        return IntStream.range(0, ROWS)
                .mapToDouble(row -> (double) block.get(row, 0).longValue())
                .sum();
    }

    private record Repeated(double cell) implements RowStream {
        @Override
        public int advance() {
            return 1;
        }

        @Override
        public double[] values(int root) {
            return new double[] {root == 0 ? cell : 1};
        }

        @Override
        public Optional<Refusal> refusal() {
            return Optional.empty();
        }

        @Override
        public void close() {}
    }
}
