package org.larkspur.kernels.dense;

import java.util.Comparator;
import java.util.Optional;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.ojalgo.matrix.decomposition.Eigenvalue;
import org.ojalgo.matrix.decomposition.SingularValue;
import org.ojalgo.matrix.store.RawStore;

/**
 * Eigenvalues and singular values. A vector's sign is fixed so that its first large component is positive. The largest
 * alone would not do, since rounding decides between the two of (1, -1).
 */
public final class Spectra {
    /** A component is large from this share of the largest. No simple matrix has components in this ratio. */
    private static final double LARGE = 0.873;

    private Spectra() {}

    /** @param values a column, ascending */
    public record Eigen(Matrix values, Matrix vectors) {}

    /** @param values a diagonal matrix, descending */
    public record Singular(Matrix left, Matrix values, Matrix right) {
        public double[] descending() {
            return IntStream.range(0, values.rows())
                    .mapToDouble(i -> values.get(i, i))
                    .toArray();
        }
    }

    public static Eigen eigen(Matrix square) {
        Matrix symmetric = Decomposable.symmetric(square)
                .orElseThrow(() -> new LarkspurException(
                        ErrorCode.UNSUPPORTED, "eigen is implemented for symmetric matrices only", "Use svd instead."));
        double scale = Decomposable.inverseScale(Decomposable.largestCell(symmetric));
        RawStore store = Stores.of(Cellwise.zip(BinaryOp.MULTIPLY, symmetric, Matrix.scalar(scale)));
        Eigenvalue<Double> found = Eigenvalue.R064.make(store, true);
        requireConverged(found.decompose(store));
        int size = square.rows();
        double[] values = new double[size];
        found.getEigenvalues(values, Optional.empty());
        int[] ascending = IntStream.range(0, size)
                .boxed()
                .sorted(Comparator.comparingDouble(i -> values[i]))
                .mapToInt(i -> i)
                .toArray();
        Matrix unsorted = Stores.toMatrix(found.getV());
        Matrix vectors = Cellwise.tabulate(size, size, (row, col) -> unsorted.get(row, ascending[col]));
        return new Eigen(
                Cellwise.tabulate(size, 1, (row, _) -> values[ascending[row]] / scale),
                Cellwise.zip(BinaryOp.MULTIPLY, vectors, signs(vectors)));
    }

    /** The thin decomposition. The signs are those of the right vectors. */
    public static Singular singular(Matrix matrix) {
        return matrix.equals(matrix.transpose()) ? fromEigen(eigen(matrix)) : bidiagonalized(matrix);
    }

    /** A symmetric matrix has its eigenvectors for singular vectors, and they take half the work. */
    private static Singular fromEigen(Eigen eigen) {
        double[] values = eigen.values().values();
        int size = values.length;
        int[] descending = IntStream.range(0, size)
                .boxed()
                .sorted(Comparator.comparingDouble(i -> -Math.abs(values[i])))
                .mapToInt(i -> i)
                .toArray();
        Matrix right =
                Cellwise.tabulate(size, size, (row, col) -> eigen.vectors().get(row, descending[col]));
        return new Singular(
                Cellwise.tabulate(
                        size,
                        size,
                        (row, col) -> values[descending[col]] < 0 ? -right.get(row, col) : right.get(row, col)),
                Cellwise.tabulate(size, size, (row, col) -> row == col ? Math.abs(values[descending[row]]) : 0),
                right);
    }

    private static Singular bidiagonalized(Matrix matrix) {
        double scale = Decomposable.inverseScale(Decomposable.largestCell(matrix));
        RawStore store = Stores.of(Cellwise.zip(BinaryOp.MULTIPLY, matrix, Matrix.scalar(scale)));
        SingularValue<Double> found = SingularValue.R064.make(store);
        requireConverged(found.decompose(store));
        int size = Math.min(matrix.rows(), matrix.cols());
        double[] values = new double[size];
        found.getSingularValues(values);
        Matrix right = Stores.toMatrix(found.getV());
        Matrix signs = signs(right);
        return new Singular(
                Cellwise.zip(BinaryOp.MULTIPLY, Stores.toMatrix(found.getU()), signs),
                Cellwise.tabulate(size, size, (row, col) -> row == col ? values[row] / scale : 0),
                Cellwise.zip(BinaryOp.MULTIPLY, right, signs));
    }

    /** For each column, the sign of its first large component. */
    public static Matrix signs(Matrix vectors) {
        return Cellwise.tabulate(1, vectors.cols(), (_, col) -> {
            double largest = 0;
            for (int row = 0; row < vectors.rows(); row++) {
                largest = Math.max(largest, Math.abs(vectors.get(row, col)));
            }
            int first = 0;
            while (Math.abs(vectors.get(first, col)) < LARGE * largest) {
                first++;
            }
            return vectors.get(first, col) < 0 ? -1 : 1;
        });
    }

    private static void requireConverged(boolean converged) {
        if (!converged) {
            throw new LarkspurException(
                    ErrorCode.NUMERICALLY_UNSTABLE, "the decomposition did not converge", "Standardize the columns.");
        }
    }
}
