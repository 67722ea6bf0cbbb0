package org.larkspur.kernels.path;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.kernels.path.PathBatch.ROWS;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.PathPoints;
import org.larkspur.algebra.fragment.PathTerms;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.dense.Products;

/** The cells are small whole numbers, so that every order of adding gives the same bits. */
class BatchProductsTest {
    private final Random random = new Random(1);

    @Test
    void aBasisOfAnyRankGivesThePlainProduct() {
        int width = PathBatch.STRIP + BatchProducts.LANES;
        Matrix design = Cellwise.tabulate(ROWS, width, (_, _) -> random.nextInt(-9, 10));
        double[] strips = new double[2 * ROWS * PathBatch.STRIP];
        for (int cell = 0; cell < ROWS * width; cell++) {
            strips[PathBatch.indexOf(cell % width) + cell / width * PathBatch.STRIP] = design.values()[cell];
        }
        double[] block = new double[BatchProducts.HEIGHT * BatchProducts.WIDTH];
        for (int rank = 1; rank <= 3 * BatchProducts.WIDTH; rank++) {
            Matrix vectors = Cellwise.tabulate(width, rank, (_, _) -> random.nextInt(-9, 10));
            PathShape shape = new PathShape(
                    new PathPoints(vectors),
                    PathTerms.GRADIENTS,
                    IntStream.range(0, width).toArray(),
                    width);
            double[] scores = new double[rank * ROWS];
            new Basis(shape).times(strips, ROWS, block, scores);
            assertThat(scores)
                    .containsExactly(Products.times(design, vectors).transpose().values());
        }
    }

    @Test
    void aFactorWhoseRowsEndInZerosGivesThePlainProduct() {
        int cols = 2 * ROWS + 5;
        int[] ends = IntStream.range(0, 120)
                .map(row -> row < 4 ? 0 : random.nextInt(row + 9))
                .toArray();
        Matrix ragged = Cellwise.tabulate(ends.length, cols, (row, col) -> col < ends[row] ? random.nextInt(-2, 3) : 0);
        Matrix values = Cellwise.tabulate(cols, ROWS, (_, _) -> random.nextInt(-9, 10));
        double[] product = Matrix.filled(ends.length, ROWS, Double.NaN).values();
        new Factor(ragged).times(values.values(), 0, ends.length, product);
        assertThat(product).containsExactly(Products.times(ragged, values).values());
    }
}
