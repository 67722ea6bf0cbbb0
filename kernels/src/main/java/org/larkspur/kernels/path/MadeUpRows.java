package org.larkspur.kernels.path;

import static org.larkspur.kernels.path.PathBatch.ROWS;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.scan.VectorFunctions;

/**
 * Makes up the rows that a {@link ResidualSkeleton} is fitted to. The last digits of the gradients show which curves the skeleton
 * spans, so none may be a real row's. A made-up row's scores are the mean of a sample's, plus a random mixture of all the
 * sample's deviations, each scaled to the same length so that no outlier stands out.
 */
final class MadeUpRows {
    private static final int SAMPLE = 4 * ROWS;
    private static final int EXAMPLES = 192;

    /** Real rows have heavier tails than a mixture, so the examples spread up to so many times as far as the median row. */
    private static final double WIDEST = 1.6;

    private final int points;
    private final int stride;
    private final double[] scores;
    private int rows;

    MadeUpRows(int points) {
        this.points = points;
        stride = Math.ceilDiv(points, BatchProducts.WIDTH) * BatchProducts.WIDTH;
        scores = new double[SAMPLE * stride];
    }

    static long bytes(int points) {
        return (long) Double.BYTES
                * ((SAMPLE + 2L * EXAMPLES) * (points + BatchProducts.WIDTH) + 2L * SAMPLE * EXAMPLES);
    }

    /** Takes a batch's point-major scores, and returns true to the one caller who completes the sample. */
    synchronized boolean completedBy(double[] batch, int count) {
        int taken = Math.min(count, SAMPLE - rows);
        for (int row = 0; row < taken; row++) {
            for (int point = 0; point < points; point++) {
                scores[(rows + row) * stride + point] = batch[point * ROWS + row];
            }
        }
        rows += taken;
        return taken > 0 && rows == SAMPLE;
    }

    /** Each made-up row's probabilities at every point. Call it once. */
    double[][] probabilities() {
        SplittableRandom random = new SplittableRandom(Arrays.hashCode(scores));
        double[] mean = new double[stride];
        for (int row = 0; row < SAMPLE; row++) {
            for (int point = 0; point < points; point++) {
                mean[point] += scores[row * stride + point] * (1.0 / SAMPLE);
            }
        }
        double[] lengths = new double[SAMPLE];
        Arrays.setAll(lengths, row -> centre(row, mean));
        double typical = Arrays.stream(lengths).sorted().toArray()[SAMPLE / 2] * Math.sqrt(3.0 / SAMPLE);
        Matrix mixtures = Cellwise.tabulate(
                EXAMPLES,
                SAMPLE,
                (example, row) -> lengths[row] == 0
                        ? 0
                        : random.nextDouble(-1, 1)
                                * WIDEST
                                * (example + EXAMPLES)
                                * typical
                                / (2 * EXAMPLES * lengths[row]));
        double[] mixed = new Factor(mixtures).times(scores, stride);
        double[][] examples = new double[EXAMPLES][];
        double[] one = new double[stride];
        for (int example = 0; example < EXAMPLES; example++) {
            System.arraycopy(mixed, example * stride, one, 0, stride);
            VectorFunctions.zip(BinaryOp.ADD, one, mean, one, stride);
            VectorFunctions.map(UnaryOp.SIGMOID, one, one, stride);
            examples[example] = Arrays.copyOf(one, points);
        }
        return examples;
    }

    /** Takes the mean off a row's scores, and returns the length of what is left. */
    private double centre(int row, double[] mean) {
        double squares = 0;
        for (int point = 0; point < points; point++) {
            double deviation = scores[row * stride + point] - mean[point];
            scores[row * stride + point] = deviation;
            squares += deviation * deviation;
        }
        return Math.sqrt(squares);
    }
}
