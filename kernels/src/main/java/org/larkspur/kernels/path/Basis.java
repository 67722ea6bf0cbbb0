package org.larkspur.kernels.path;

import static org.larkspur.kernels.path.BatchProducts.HEIGHT;
import static org.larkspur.kernels.path.BatchProducts.LANES;
import static org.larkspur.kernels.path.BatchProducts.WIDTH;
import static org.larkspur.kernels.path.PathBatch.ROWS;
import static org.larkspur.kernels.path.PathBatch.STRIP;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.kernels.scan.Lanes;

/**
 * The vectors that a batch's rows are multiplied with. They are kept side by side in blocks, for outer products,
 * which load far fewer vectors than dot products do. Only the few that are left over take dot products.
 */
final class Basis {
    private final int rank;
    private final int width;
    private final int inBlocks;
    private final double[] blocks;
    private final double[] others;

    /** Each block's first vector. The last two may fill only two thirds of a block, so that none fills less. */
    private final int[] starts;

    Basis(PathShape shape) {
        rank = shape.rank();
        width = shape.width();
        int lanes = (rank + (LANES - 1) / 2) / LANES * LANES;
        inBlocks = lanes > LANES ? Math.min(rank, lanes) : 0;
        starts = IntStream.iterate(
                        0, first -> first < inBlocks, first -> first + (lanes - first == 4 * LANES ? 2 * LANES : WIDTH))
                .toArray();
        blocks = new double[Lanes.padded(inBlocks) * width];
        others = new double[(rank - inBlocks) * width];
        Matrix given = shape.points().basis();
        for (int col = 0; col < given.rows(); col++) {
            int place = shape.places()[col];
            for (int block = 0; block < starts.length; block++) {
                System.arraycopy(
                        given.values(),
                        col * rank + starts[block],
                        blocks,
                        starts[block] * width + place * Lanes.padded(sizeOf(block)),
                        sizeOf(block));
            }
            for (int k = inBlocks; k < rank; k++) {
                others[(k - inBlocks) * width + place] = given.get(col, k);
            }
        }
    }

    private int sizeOf(int block) {
        return (block + 1 < starts.length ? starts[block + 1] : inBlocks) - starts[block];
    }

    static long bytes(PathShape shape) {
        return (long) Double.BYTES * (shape.rank() + LANES / 2) * shape.width();
    }

    /**
     * Sets {@code out[k * ROWS + i]} to the product of row i with vector k. It takes whole blocks of rows.
     *
     * @param sums room for the sums of one register block
     */
    void times(double[] design, int rows, double[] sums, double[] out) {
        Arrays.fill(out, 0, rank * ROWS, 0);
        for (int block = 0; block < starts.length; block++) {
            int lanes = Lanes.padded(sizeOf(block));
            for (int first = 0; first < width; first += STRIP) {
                int top = starts[block] * width + first * lanes;
                int depth = Math.min(STRIP, width - first);
                for (int row = 0; row < rows; row += HEIGHT) {
                    int from = first * ROWS + row * STRIP;
                    if (lanes == WIDTH) {
                        BatchProducts.setThreeThirds(design, from, depth, blocks, top, sums);
                    } else {
                        BatchProducts.setTwoThirds(design, from, depth, blocks, top, sums);
                    }
                    addTransposed(sums, sizeOf(block), lanes, out, starts[block] * ROWS + row);
                }
            }
        }
        DotProducts.of(design, rows, others, width, out, inBlocks * ROWS);
    }

    private static void addTransposed(double[] block, int vectors, int lanes, double[] out, int at) {
        for (int k = 0; k < vectors; k++) {
            for (int row = 0; row < HEIGHT; row++) {
                out[at + k * ROWS + row] += block[row * lanes + k];
            }
        }
    }
}
