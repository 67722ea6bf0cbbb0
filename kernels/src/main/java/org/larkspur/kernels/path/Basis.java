package org.larkspur.kernels.path;

import static org.larkspur.kernels.path.BatchProducts.HEIGHT;
import static org.larkspur.kernels.path.BatchProducts.WIDTH;
import static org.larkspur.kernels.path.PathBatch.ROWS;

import java.util.Arrays;
import org.larkspur.algebra.Matrix;

/**
 * The vectors that a batch's rows are multiplied with. They are kept side by side in whole blocks, for outer products,
 * which load a third as many vectors as dot products do. Only the few that are left over take dot products.
 */
final class Basis {
    /** From so many vectors on, a block with empty lanes is faster than their dot products. */
    private static final int FEWEST_IN_A_BLOCK = WIDTH * 3 / 4;

    private final int rank;
    private final int width;
    private final int stride;
    private final int inBlocks;
    private final double[] blocks;
    private final double[] others;

    Basis(PathShape shape) {
        rank = shape.rank();
        width = shape.width();
        stride = shape.stride();
        int lanes = (rank + WIDTH - FEWEST_IN_A_BLOCK) / WIDTH * WIDTH;
        inBlocks = Math.min(rank, lanes);
        blocks = new double[lanes * width];
        others = new double[(rank - inBlocks) * stride];
        Matrix given = shape.points().basis();
        for (int col = 0; col < given.rows(); col++) {
            int place = shape.places()[col];
            for (int k = 0; k < inBlocks; k++) {
                blocks[(k - k % WIDTH) * width + place * WIDTH + k % WIDTH] = given.get(col, k);
            }
            for (int k = inBlocks; k < rank; k++) {
                others[(k - inBlocks) * stride + place] = given.get(col, k);
            }
        }
    }

    static long bytes(PathShape shape) {
        return (long) Double.BYTES * (shape.rank() + WIDTH - FEWEST_IN_A_BLOCK) * shape.stride();
    }

    /**
     * Sets {@code out[k * ROWS + i]} to the product of row i with vector k. Up to three more rows are taken than are asked for.
     *
     * @param block room for the sums of one register block
     */
    void times(double[] design, int rows, double[] block, double[] out) {
        for (int row = 0; row < rows; row += HEIGHT) {
            for (int first = 0; first < inBlocks; first += WIDTH) {
                Arrays.fill(block, 0);
                BatchProducts.addScores(design, row * stride, stride, width, blocks, first * width, block);
                transpose(block, Math.min(WIDTH, inBlocks - first), out, first * ROWS + row);
            }
            BatchProducts.dots(design, row * stride, others, stride, width, out, inBlocks * ROWS + row);
        }
    }

    private static void transpose(double[] block, int vectors, double[] out, int at) {
        for (int k = 0; k < vectors; k++) {
            for (int row = 0; row < HEIGHT; row++) {
                out[at + k * ROWS + row] = block[row * WIDTH + k];
            }
        }
    }
}
