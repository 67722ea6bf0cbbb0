package org.larkspur.kernels.path;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.PathPoints;
import org.larkspur.algebra.fragment.PathTerms;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.dense.Products;
import org.larkspur.kernels.scan.Lanes;

class PathGradientsTest {
    private static final int COLS = 640;
    private static final int POINTS = 130;
    private static final double MISFIT = 0x1p-44;

    /** Each row has a column of its own, so a cell of the gradient is the very residual that was used. */
    @Test
    void everyResidualUsedIsWithinTheMisfitAndMostRowsAreFitted() {
        Random random = new Random(1);
        // One in twenty of the later rows follows a curve that the sample has not shown.
        Matrix basis = Cellwise.tabulate(
                COLS, 4, (row, k) -> k < 3 || (row >= 200 && row % 20 == 0) ? random.nextGaussian() : 0);
        Matrix mixing = Cellwise.tabulate(
                4, POINTS, (k, point) -> k < 3 ? -Math.expm1(-0.02 * point * (k + 1)) : point == 77 ? 1e-10 : 0);
        PathShape shape = new PathShape(
                new PathPoints(basis, Optional.of(mixing)),
                new PathTerms(false, true, 512, MISFIT, 0),
                IntStream.range(0, COLS).toArray(),
                COLS);
        PathGradients gradients = sum(
                shape,
                COLS,
                row -> {
                    double[] cells = new double[COLS];
                    cells[row] = 1;
                    return cells;
                },
                row -> row % 2);

        Matrix scores = Products.times(basis, mixing);
        Matrix errors = Cellwise.tabulate(
                COLS,
                POINTS,
                (row, point) -> Math.abs(
                        gradients.sum(point, row) - (UnaryOp.SIGMOID.apply(scores.get(row, point)) - row % 2)));
        assertThat(Arrays.stream(errors.values()).max().orElseThrow()).isLessThan(MISFIT + 0x1p-50);
        assertThat(gradients.fittedRows()).isBetween(380L, COLS - 3L * PathBatch.ROWS - 20);
    }

    /** Equal terms are the worst for a plain sum, which would be off by tens of thousands of last places. */
    @Test
    void theErrorOfASumDoesNotGrowWithTheRows() {
        int rows = 1 << 20;
        PathShape shape =
                new PathShape(new PathPoints(Matrix.scalar(0)), PathTerms.GRADIENTS, new int[1], Lanes.padded(1));
        double[] cells = {0.1};
        assertThat(sum(shape, rows, _ -> cells, _ -> 0).sum(0, 0) / rows).isCloseTo(0.05, within(32 * 0x1p-52 * 0.05));
    }

    private static PathGradients sum(
            PathShape shape, int rows, IntFunction<double[]> design, IntToDoubleFunction label) {
        PathGradients gradients = new PathGradients(shape);
        PathGradients.Part part = gradients.new Part();
        PathBatch batch = new PathBatch(new PathBatch.Points(shape));
        for (int row = 0; row < rows; row++) {
            double[] cells = design.apply(row);
            for (int place = 0; place < shape.width(); place++) {
                batch.design(1)[PathBatch.indexOf(place) + batch.rows() * PathBatch.STRIP] =
                        place < cells.length ? cells[place] : 0;
            }
            batch.append(new double[] {label.applyAsDouble(row)}, new double[] {1}, new double[1], 0, 1);
            if (batch.rows() == PathBatch.ROWS || row == rows - 1) {
                assertThat(batch.predict()).isTrue();
                gradients.learnFrom(batch);
                batch.compareWithLabels();
                part.add(batch);
                batch.clear();
            }
        }
        part.finish();
        gradients.conclude();
        return gradients;
    }
}
