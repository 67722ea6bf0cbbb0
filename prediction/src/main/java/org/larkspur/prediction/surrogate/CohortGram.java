package org.larkspur.prediction.surrogate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.dense.Products;

/**
 * What is known of a cohort's X'X, where X ends in a column of ones: an estimate, and an upper bound in the order of
 * positive semidefinite matrices.
 *
 * <p>A cohort's own table costs as much as a hundred gradients, while that of all the rows is shared by every job. So it
 * is enough to know the cohort's X'X along the few directions in which all the rows' is largest.
 */
public record CohortGram(Matrix estimate, Matrix bound) {
    private static final int POWER_ITERATIONS = 12;

    /** A pivot below this share of the whole is lost in rounding, and is left in the bound. */
    private static final double LEAST_PIVOT = 1e-8;

    /**
     * Empty if the diagonal or the sums have gaps. A withheld cell is at most the root of the product of its two diagonal
     * cells, so the bound counts each of those once more.
     */
    public static Optional<CohortGram> of(Matrix table) {
        int last = table.rows() - 1;
        if (!IntStream.rangeClosed(0, last).allMatch(i -> Double.isFinite(table.get(i, i) + table.get(i, last)))) {
            return Optional.empty();
        }
        Cellwise.Cell independent = (i, j) -> table.get(i, last) * table.get(j, last) / table.get(last, last);
        Predicate<Double> isGap = cell -> !Double.isFinite(cell);
        Matrix estimate = Cellwise.tabulate(
                last + 1, last + 1, (i, j) -> isGap.test(table.get(i, j)) ? independent.at(i, j) : table.get(i, j));
        Matrix bound = Cellwise.tabulate(last + 1, last + 1, (i, j) -> {
            long gaps = i == j
                    ? Arrays.stream(Vectors.row(table, i)).filter(isGap::test).count()
                    : 0;
            return isGap.test(table.get(i, j)) ? 0 : table.get(i, j) * (1 + gaps);
        });
        return Optional.of(new CohortGram(estimate, bound));
    }

    /** Orthonormal columns: the one that picks the ones, and roughly the leading eigenvectors of the rest. */
    public Matrix leadingDirections(int count) {
        int size = estimate.rows();
        double[] ones = new double[size];
        ones[size - 1] = 1;
        return Vectors.asRows(leading(estimate, List.of(ones), count), size).transpose();
    }

    /** The given orthonormal vectors, followed by so many leading eigenvectors of what they leave of the matrix. */
    private static List<double[]> leading(Matrix symmetric, List<double[]> given, int count) {
        SplittableRandom random = new SplittableRandom(symmetric.rows());
        List<double[]> basis = new ArrayList<>(given);
        for (int found = 0; found < count; found++) {
            double[] unit = random.doubles(symmetric.rows(), -1, 1).toArray();
            for (int iteration = 0; iteration < POWER_ITERATIONS; iteration++) {
                // A share of the vector itself keeps it from vanishing where the matrix has no rank left.
                double[] image = Vectors.times(symmetric, unit);
                double[] rest =
                        Vectors.orthogonalTo(basis, Vectors.plus(image, 1e-6 * Vectors.norm(image) + 1e-100, unit));
                unit = Vectors.scaled(1 / Vectors.norm(rest), rest);
            }
            basis.add(unit);
        }
        return basis;
    }

    /**
     * The same for a subset of these rows, given the product of the subset's X'X with the {@link #leadingDirections}.
     *
     * <p>The estimate has its part along the directions replaced, as in a BFGS update, which keeps it positive
     * semidefinite. The bound less the subset's X'X is positive semidefinite too, so taking off a part of that leaves a
     * bound.
     */
    public CohortGram ofSubset(Matrix directions, Matrix product) {
        int last = estimate.rows() - 1;
        double share = product.get(last, 0) / estimate.get(last, last);
        Matrix ofAllRows = partAlong(directions, Products.times(estimate, directions));
        Matrix ofSubset = partAlong(directions, product);
        Matrix ofOthers =
                partAlong(directions, Cellwise.zip(BinaryOp.SUBTRACT, Products.times(bound, directions), product));
        return new CohortGram(
                Cellwise.tabulate(
                        last + 1,
                        last + 1,
                        (i, j) -> share * (estimate.get(i, j) - ofAllRows.get(i, j)) + ofSubset.get(i, j)),
                Cellwise.zip(BinaryOp.SUBTRACT, bound, ofOthers));
    }

    /** The Nyström approximation of a positive semidefinite matrix from its product with the directions. It lies below it. */
    private Matrix partAlong(Matrix directions, Matrix product) {
        Matrix units = directions.transpose();
        Matrix images = product.transpose();
        List<double[]> factors = new ArrayList<>();
        for (int direction = 0; direction < units.rows(); direction++) {
            double[] unit = Vectors.row(units, direction);
            double[] rest = Vectors.row(images, direction);
            factors.forEach(factor -> Vectors.addTo(rest, -Vectors.dot(factor, unit), factor));
            double pivot = Vectors.dot(unit, rest);
            if (pivot > LEAST_PIVOT * Vectors.dot(unit, Vectors.times(bound, unit))) {
                factors.add(Vectors.scaled(1 / Math.sqrt(pivot), rest));
            }
        }
        Matrix root = Vectors.asRows(factors, bound.cols());
        return Products.times(root.transpose(), root);
    }

    /** Without the row and the column of the ones. */
    public static Matrix withoutOnes(Matrix gram) {
        return Cellwise.tabulate(gram.rows() - 1, gram.cols() - 1, gram::get);
    }
}
