package org.larkspur.kernels.path;

import static org.larkspur.kernels.path.BatchProducts.HEIGHT;
import static org.larkspur.kernels.path.BatchProducts.LANES;
import static org.larkspur.kernels.path.BatchProducts.SPECIES;
import static org.larkspur.kernels.path.PathBatch.ROWS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import org.larkspur.algebra.Matrix;
import org.larkspur.kernels.dense.Cellwise;

/**
 * A few curves along a path, of which nearly every row's residuals are a combination. The design is then multiplied with
 * the few coefficients, and not with the residuals at every point.
 *
 * <p>The curves come from Gaussian elimination with complete pivoting. Each is 1 at a point of its own, its node, is 0 at
 * the nodes of those found before it, and is nowhere above 1 in magnitude. So a row's coefficients follow from its
 * residuals at the nodes, and fall off quickly. The curves are kept last first, so that sums begin with their small terms.
 */
final class ResidualSkeleton {
    /** A row's coefficients may add up to this much, which bounds what their sums lose to rounding. */
    private static final double MOST_COEFFICIENTS = 2;

    /** The roundings that the contract allows a term. One that has more counts for more. */
    private static final int ROUNDINGS = 64;

    /** Other rows fit less well than the examples. */
    private static final double SHARE_OF_MISFIT = 0.5;

    /** Beneath this the examples hold nothing but their own rounding. */
    private static final double NOISE = 0x1p-48;

    private final int[] nodes;

    /** A row for each point, and a column for each curve. */
    private final Matrix curves;

    /** The points that are not nodes, and the curves at those. */
    private final int[] others;

    private final Factor atOthers;

    /** For each curve, minus the heights at its node of the curves in later blocks. */
    private final Factor atNodes;

    private ResidualSkeleton(List<Integer> nodes, List<double[]> curves) {
        this.nodes = nodes.stream().mapToInt(node -> node).toArray();
        this.curves =
                Cellwise.tabulate(curves.getFirst().length, curves.size(), (point, curve) -> curves.get(curve)[point]);
        others = IntStream.range(0, this.curves.rows())
                .filter(point -> !nodes.contains(point))
                .toArray();
        atOthers =
                new Factor(Cellwise.tabulate(others.length, rank(), (k, curve) -> this.curves.get(others[k], curve)));
        atNodes = new Factor(Cellwise.tabulate(
                rank(),
                rank(),
                (curve, known) -> known / HEIGHT > curve / HEIGHT ? -this.curves.get(this.nodes[curve], known) : 0));
    }

    /**
     * Empty if it would take too many curves.
     *
     * @param examples some rows' probabilities at every point, which are overwritten
     */
    static Optional<ResidualSkeleton> of(double[][] examples, double misfit, int mostRank) {
        List<Integer> nodes = new ArrayList<>();
        List<double[]> curves = new ArrayList<>();
        // A constant curve takes up the label.
        double[] curve = new double[examples[0].length];
        Arrays.fill(curve, 1);
        int node = curve.length - 1;
        while (curves.size() < mostRank) {
            nodes.addFirst(node);
            curves.addFirst(curve);
            double[] worst = examples[0];
            double largest = 0;
            for (double[] example : examples) {
                double left = eliminate(example, curve, example[node]);
                if (left > largest) {
                    largest = left;
                    worst = example;
                }
            }
            if (largest <= Math.max(NOISE, SHARE_OF_MISFIT * misfit)) {
                return Optional.of(new ResidualSkeleton(nodes, curves));
            }
            node = 0;
            while (Math.abs(worst[node]) < largest) {
                node++;
            }
            curve = new double[curve.length];
            for (int point = 0; point < curve.length; point++) {
                curve[point] = worst[point] / worst[node];
            }
        }
        return Optional.empty();
    }

    /** Takes a multiple of the curve off the example, and returns the largest magnitude that is left. */
    private static double eliminate(double[] example, double[] curve, double times) {
        DoubleVector factor = DoubleVector.broadcast(SPECIES, -times);
        LongVector high = LongVector.zero(LongVector.SPECIES_PREFERRED);
        int whole = SPECIES.loopBound(curve.length);
        for (int point = 0; point < whole; point += LANES) {
            DoubleVector left = DoubleVector.fromArray(SPECIES, curve, point)
                    .fma(factor, DoubleVector.fromArray(SPECIES, example, point));
            left.intoArray(example, point);
            high = high.max(left.abs().reinterpretAsLongs());
        }
        double largest = Double.longBitsToDouble(high.reduceLanes(VectorOperators.MAX));
        for (int point = whole; point < curve.length; point++) {
            example[point] = Math.fma(curve[point], -times, example[point]);
            largest = Math.max(largest, Math.abs(example[point]));
        }
        return largest;
    }

    int rank() {
        return nodes.length;
    }

    /** The sums at every point, from those under the coefficients. */
    double[] spread(ProductSums ofCoefficients, int stride) {
        return new Factor(curves)
                .times(Cellwise.tabulate(rank(), stride, ofCoefficients::sum).values(), stride);
    }

    /** One thread's fit of one batch after another. */
    final class Fit {
        /** For each curve and row. */
        final double[] coefficients = new double[BatchProducts.paddedHeight(rank()) * ROWS];

        private final double[] fitted = new double[HEIGHT * ROWS];
        private final double[] deviation = new double[ROWS];
        private final double[] size = new double[ROWS];

        /** Each coefficient's magnitude, times how often it is rounded where the curves are combined. */
        private final double[] rounded = new double[ROWS];

        /**
         * Finds the coefficients, and compares what they give with every row's residual at every point but the nodes. There
         * only the substitution's rounding can part the two, and {@link #rounded} bounds that as it does a comparison's.
         */
        void to(double[] misses) {
            for (int first = (rank() - 1) / HEIGHT * HEIGHT; first >= 0; first -= HEIGHT) {
                int end = Math.min(rank(), first + HEIGHT);
                atNodes.times(coefficients, first, HEIGHT, fitted);
                for (int curve = end - 1; curve >= first; curve--) {
                    for (int row = 0; row < ROWS; row += 6 * LANES) {
                        substitute(misses, curve, end, row);
                    }
                }
            }
            for (int row = 0; row < ROWS; row += LANES) {
                measure(row);
            }
            Arrays.fill(deviation, 0);
            for (int first = 0; first < others.length; first += HEIGHT) {
                atOthers.times(coefficients, first, HEIGHT, fitted);
                for (int row = 0; row < ROWS; row += BatchProducts.WIDTH) {
                    compare(misses, first, Math.min(others.length, first + HEIGHT), row);
                }
            }
        }

        /** The comparison's own rounding counts against the row. */
        boolean holds(int row, double misfit) {
            return deviation[row] + 0x1p-53 * rounded[row] < misfit
                    && size[row] + rounded[row] / ROUNDINGS <= MOST_COEFFICIENTS;
        }

        /** Takes off the curves of its own block, which ends at {@code end}. */
        private void substitute(double[] misses, int curve, int end, int row) {
            double[] all = coefficients;
            double[] heights = curves.values();
            int first = nodes[curve] * rank();
            int node = nodes[curve] * ROWS + row;
            int from = curve % HEIGHT * ROWS + row;
            DoubleVector c0 =
                    DoubleVector.fromArray(SPECIES, fitted, from).add(DoubleVector.fromArray(SPECIES, misses, node));
            DoubleVector c1 = DoubleVector.fromArray(SPECIES, fitted, from + LANES)
                    .add(DoubleVector.fromArray(SPECIES, misses, node + LANES));
            DoubleVector c2 = DoubleVector.fromArray(SPECIES, fitted, from + 2 * LANES)
                    .add(DoubleVector.fromArray(SPECIES, misses, node + 2 * LANES));
            DoubleVector c3 = DoubleVector.fromArray(SPECIES, fitted, from + 3 * LANES)
                    .add(DoubleVector.fromArray(SPECIES, misses, node + 3 * LANES));
            DoubleVector c4 = DoubleVector.fromArray(SPECIES, fitted, from + 4 * LANES)
                    .add(DoubleVector.fromArray(SPECIES, misses, node + 4 * LANES));
            DoubleVector c5 = DoubleVector.fromArray(SPECIES, fitted, from + 5 * LANES)
                    .add(DoubleVector.fromArray(SPECIES, misses, node + 5 * LANES));
            for (int known = end - 1; known > curve; known--) {
                DoubleVector height = DoubleVector.broadcast(SPECIES, -heights[first + known]);
                int at = known * ROWS + row;
                c0 = DoubleVector.fromArray(SPECIES, all, at).fma(height, c0);
                c1 = DoubleVector.fromArray(SPECIES, all, at + LANES).fma(height, c1);
                c2 = DoubleVector.fromArray(SPECIES, all, at + 2 * LANES).fma(height, c2);
                c3 = DoubleVector.fromArray(SPECIES, all, at + 3 * LANES).fma(height, c3);
                c4 = DoubleVector.fromArray(SPECIES, all, at + 4 * LANES).fma(height, c4);
                c5 = DoubleVector.fromArray(SPECIES, all, at + 5 * LANES).fma(height, c5);
            }
            int to = curve * ROWS + row;
            c0.intoArray(all, to);
            c1.intoArray(all, to + LANES);
            c2.intoArray(all, to + 2 * LANES);
            c3.intoArray(all, to + 3 * LANES);
            c4.intoArray(all, to + 4 * LANES);
            c5.intoArray(all, to + 5 * LANES);
        }

        private void measure(int row) {
            DoubleVector sum = DoubleVector.zero(SPECIES);
            DoubleVector partialSums = sum;
            for (int at = row; at < rank() * ROWS; at += ROWS) {
                sum = sum.add(DoubleVector.fromArray(SPECIES, coefficients, at).abs());
                partialSums = partialSums.add(sum);
            }
            sum.intoArray(size, row);
            partialSums.add(sum).add(sum).intoArray(rounded, row);
        }

        private void compare(double[] misses, int first, int end, int row) {
            LongVector high0 = DoubleVector.fromArray(SPECIES, deviation, row).reinterpretAsLongs();
            LongVector high1 =
                    DoubleVector.fromArray(SPECIES, deviation, row + LANES).reinterpretAsLongs();
            LongVector high2 =
                    DoubleVector.fromArray(SPECIES, deviation, row + 2 * LANES).reinterpretAsLongs();
            for (int k = first, at = row; k != end; k++, at += ROWS) {
                int from = others[k] * ROWS + row;
                high0 = DoubleVector.fromArray(SPECIES, misses, from)
                        .sub(DoubleVector.fromArray(SPECIES, fitted, at))
                        .abs()
                        .reinterpretAsLongs()
                        .max(high0);
                high1 = DoubleVector.fromArray(SPECIES, misses, from + LANES)
                        .sub(DoubleVector.fromArray(SPECIES, fitted, at + LANES))
                        .abs()
                        .reinterpretAsLongs()
                        .max(high1);
                high2 = DoubleVector.fromArray(SPECIES, misses, from + 2 * LANES)
                        .sub(DoubleVector.fromArray(SPECIES, fitted, at + 2 * LANES))
                        .abs()
                        .reinterpretAsLongs()
                        .max(high2);
            }
            high0.reinterpretAsDoubles().intoArray(deviation, row);
            high1.reinterpretAsDoubles().intoArray(deviation, row + LANES);
            high2.reinterpretAsDoubles().intoArray(deviation, row + 2 * LANES);
        }
    }
}
