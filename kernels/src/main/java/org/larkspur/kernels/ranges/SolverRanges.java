package org.larkspur.kernels.ranges;

import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.dense.Products;
import org.larkspur.kernels.dense.Solvers;

/** The ranges of solvers and decompositions, from first-order bounds. Each is exact for an input a few places away. */
public final class SolverRanges {
    static final double BACKWARD_ERROR = 8 * Math.ulp(1.0);
    private static final int POWER_STEPS = 12;

    private SolverRanges() {}

    /** How far each cell of a result may move, given that of each input. Infinite where nothing can be said. */
    private interface Bound {
        Matrix of(Matrix... radii);
    }

    public static RangedMatrix ofSolution(RangedMatrix system, RangedMatrix sides, Matrix solution) {
        return inverseSizes(system.value())
                .map(inverse -> ofSolution(system, sides, solution, inverse))
                .orElseGet(() -> RangedMatrix.anything(solution));
    }

    public static RangedMatrix ofInverse(RangedMatrix square, Matrix inverse) {
        Matrix identity = Cellwise.tabulate(square.rows(), square.rows(), (row, col) -> row == col ? 1 : 0);
        return ofSolution(square, RangedMatrix.exact(identity), inverse, abs(inverse));
    }

    private static RangedMatrix ofSolution(RangedMatrix system, RangedMatrix sides, Matrix solution, Matrix inverse) {
        Bound bound = radii -> staysRegular(inverse, radii[0])
                ? Products.times(inverse, Cellwise.zip(BinaryOp.ADD, Products.times(radii[0], abs(solution)), radii[1]))
                : Matrix.scalar(Double.POSITIVE_INFINITY);
        return bounded(solution, bound, system, sides);
    }

    /** Whether the spectral radius of the two matrices' product is under a half, by the Collatz-Wielandt bound. */
    private static boolean staysRegular(Matrix inverse, Matrix radii) {
        Matrix vector = Matrix.filled(inverse.rows(), 1, 1);
        for (int step = 0; step < POWER_STEPS; step++) {
            double[] before = vector.values();
            double[] after =
                    Products.times(inverse, Products.times(radii, vector)).values();
            if (IntStream.range(0, after.length).allMatch(i -> after[i] <= before[i] / 2)) {
                return true;
            }
            vector = Matrix.column(after);
        }
        return false;
    }

    public static RangedMatrix ofDeterminant(RangedMatrix square, Matrix determinant) {
        Optional<Matrix> inverse = inverseSizes(square.value());
        Bound bound = radii -> Matrix.scalar(inverse.filter(sizes -> staysRegular(sizes, radii[0]))
                .map(sizes -> Math.abs(determinant.get(0, 0))
                        * Arrays.stream(Cellwise.zip(BinaryOp.MULTIPLY, sizes.transpose(), radii[0])
                                        .values())
                                .sum())
                .orElseGet(() -> byHadamard(square.value(), radii[0])));
        return bounded(determinant, bound, square);
    }

    /** A determinant is linear in each row, and at most the product of their lengths. */
    private static double byHadamard(Matrix square, Matrix radii) {
        int n = square.cols();
        double size = 1;
        double moved = 0;
        for (int row = 0; row < n; row++) {
            double length = norm(Arrays.copyOfRange(square.values(), row * n, (row + 1) * n));
            double change = norm(Arrays.copyOfRange(radii.values(), row * n, (row + 1) * n));
            moved = moved * (length + change) + size * change;
            size *= length;
        }
        return moved;
    }

    public static RangedMatrix ofCholesky(RangedMatrix square, Matrix factor) {
        Optional<Matrix> found = inverseSizes(factor);
        if (found.isEmpty()) {
            return RangedMatrix.anything(factor);
        }
        Bound bound = radii -> {
            Matrix inner = Products.times(
                    Products.times(found.get(), radii[0]), found.get().transpose());
            return Products.times(
                    abs(factor),
                    Cellwise.tabulate(inner.rows(), inner.cols(), (row, col) -> col <= row ? inner.get(row, col) : 0));
        };
        return bounded(factor, bound, withMirror(square));
    }

    /** For a decomposition of a matrix that is taken for symmetric, of which an engine may read either triangle. */
    public static RangedMatrix withMirror(RangedMatrix square) {
        RangedMatrix.Builder ranges = new RangedMatrix.Builder(square.value());
        for (int cell = 0; cell < square.size(); cell++) {
            int mirror = cell % square.cols() * square.cols() + cell / square.cols();
            ranges.full(cell, square.full().get(cell).with(square.full().get(mirror)));
            ranges.kink(cell, square.kink().get(cell));
        }
        return ranges.build();
    }

    /** @param values eigenvalues in a column, or singular values on a diagonal */
    public static RangedMatrix ofSpectrum(RangedMatrix input, Matrix values) {
        Bound bound = radii -> {
            double moved = norm(radii[0].values());
            return Cellwise.tabulate(
                    values.rows(), values.cols(), (row, col) -> values.cols() == 1 || row == col ? moved : 0);
        };
        return bounded(values, bound, input);
    }

    /** A vector turns by the change in the matrix, over the gap between its value and the next. */
    public static RangedMatrix ofVectors(RangedMatrix input, Matrix values, Matrix vectors) {
        double[] sorted = IntStream.range(0, values.rows())
                .mapToDouble(i -> values.get(i, values.cols() == 1 ? 0 : i))
                .toArray();
        Bound bound = radii -> {
            double moved = norm(radii[0].values());
            return Cellwise.tabulate(1, vectors.cols(), (_, col) -> {
                double gap = Math.min(
                        col == 0 ? Double.POSITIVE_INFINITY : Math.abs(sorted[col] - sorted[col - 1]),
                        col + 1 == sorted.length ? Double.POSITIVE_INFINITY : Math.abs(sorted[col] - sorted[col + 1]));
                return moved == 0 ? 0 : Math.min(moved / gap, 2);
            });
        };
        // A perturbed run moves a matrix by a share of its largest cell, which is too little if all of them are only
        // rounding.
        return input.isNoise()
                        && IntStream.range(0, input.size())
                                .allMatch(cell -> !input.full().get(cell).isSurelyTrue())
                ? RangedMatrix.anything(vectors)
                : bounded(vectors, bound, input);
    }

    private static RangedMatrix bounded(Matrix result, Bound bound, RangedMatrix... inputs) {
        Matrix full = bound.of(Stream.of(inputs)
                .map(input -> Cellwise.zip(
                        BinaryOp.ADD,
                        input.radii(input.full()),
                        Cellwise.zip(BinaryOp.MULTIPLY, input.sizes(), Matrix.scalar(BACKWARD_ERROR))))
                .toArray(Matrix[]::new));
        Matrix kink = Stream.of(inputs).allMatch(input -> input.kink().arePoints())
                ? Matrix.scalar(0)
                : bound.of(Stream.of(inputs)
                        .map(input -> input.radii(input.kink()))
                        .toArray(Matrix[]::new));
        double[] fullRadii = Cellwise.repeat(full, result.rows(), result.cols()).values();
        double[] kinkRadii = Cellwise.repeat(kink, result.rows(), result.cols()).values();
        RangedMatrix.Builder ranges = new RangedMatrix.Builder(result);
        for (int cell = 0; cell < fullRadii.length; cell++) {
            double value = result.values()[cell];
            if (fullRadii[cell] < Double.POSITIVE_INFINITY) {
                ranges.full(cell, new Range(value - fullRadii[cell], value + fullRadii[cell]));
                ranges.kink(cell, new Range(value - kinkRadii[cell], value + kinkRadii[cell]));
            } else {
                ranges.both(cell, Range.ANYTHING);
            }
        }
        return ranges.build();
    }

    private static Optional<Matrix> inverseSizes(Matrix square) {
        try {
            return Optional.of(abs(Solvers.inverse(square)));
        } catch (LarkspurException _) {
            return Optional.empty();
        }
    }

    private static Matrix abs(Matrix matrix) {
        return Cellwise.map(UnaryOp.ABS, matrix);
    }

    /** Scaled by the largest cell, so that the squares neither overflow nor underflow. */
    public static double norm(double[] cells) {
        double largest = 0;
        for (double cell : cells) {
            largest = Math.max(largest, Math.abs(cell));
        }
        if (largest == 0 || !Double.isFinite(largest)) {
            return largest;
        }
        double squares = 0;
        for (double cell : cells) {
            squares += (cell / largest) * (cell / largest);
        }
        return largest * Math.sqrt(squares);
    }
}
