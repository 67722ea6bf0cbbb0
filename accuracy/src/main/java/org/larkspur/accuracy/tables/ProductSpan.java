package org.larkspur.accuracy.tables;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SafeRange;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.language.Rounding;

/** Collects the sites' products with one X'X, until every further product follows from them and the released cells. */
public final class ProductSpan {
    /** The work of a trial grows with the cube of that. */
    private static final int MOST_LACKING = 192;

    /** Each trial has more products than the last by one in so many. */
    private static final int SPACING = 16;

    /** For the worst cell, which a result feels far less than a product's rounding in all cells. */
    private static final double SHARE_OF_THE_TOLERANCE = 0.25;

    private static final int PRODUCTS_WORTH_WAITING_FOR = 36;
    private static final int PRODUCTS_OF_A_DOUBLING = 3;

    private final ReleasedCells released;
    private final double tolerance;
    private final Rounding trial;
    private final List<double[]> factors = new ArrayList<>();
    private final List<double[]> products = new ArrayList<>();
    private int nextTrial;

    private ProductSpan(ReleasedCells released, Rounding trial, double tolerance) {
        this.released = released;
        this.trial = trial;
        this.tolerance = tolerance;
        this.nextTrial = released.lacking().length;
    }

    /**
     * Empty if nothing is lacking, since the planner then had another reason to ask the sites, or if too much is.
     *
     * @param trial rounds as a perturbed run does
     */
    public static Optional<ProductSpan> beside(ReleasedCells released, Rounding trial, double tolerance) {
        int lacking = released.lacking().length;
        return lacking == 0 || lacking > MOST_LACKING || lacking >= released.width() - 1
                ? Optional.empty()
                : Optional.of(new ProductSpan(released, trial, tolerance));
    }

    /** Gives the table once it is precise, and has foretold this product from the earlier ones. */
    public Optional<SpannedTable> add(Matrix factor, Matrix product) {
        double size = Math.sqrt(IntStream.range(0, factor.rows())
                .mapToDouble(j -> released.sizes().get(j, j) * factor.get(j, 0) * factor.get(j, 0))
                .sum());
        if (!SafeRange.containsAll(product) || !SafeRange.containsAll(factor) || size == 0 || isFull()) {
            return Optional.empty();
        }
        Optional<SpannedTable> table = Optional.empty();
        if (factors.size() >= nextTrial) {
            nextTrial = factors.size() + 1 + factors.size() / SPACING;
            double share = allowedError();
            table = SpannedTable.of(released, rowsOf(factors), rowsOf(products))
                    .filter(found -> found.isPreciseUnder(trial, share) && found.foretells(factor, product, share));
        }
        // A solver's vectors shrink as it converges, and the errors of their products with them.
        int exponent = -Math.getExponent(size);
        factors.add(scaled(factor, exponent));
        products.add(scaled(product, exponent));
        return table;
    }

    /** A further product gains much precision at first, and little later. See {@code journal/8200}. */
    private double allowedError() {
        int doublings = Math.min(0, (factors.size() - PRODUCTS_WORTH_WAITING_FOR) / PRODUCTS_OF_A_DOUBLING);
        return Math.scalb(SHARE_OF_THE_TOLERANCE * tolerance, doublings);
    }

    /** Vectors that have not spanned the lacking columns by then keep to a subspace. */
    private boolean isFull() {
        return factors.size() > 4 * released.lacking().length + 64;
    }

    public long cells() {
        return 2L * released.width() * (released.width() + factors.size());
    }

    private static double[] scaled(Matrix vector, int exponent) {
        return Arrays.stream(vector.values())
                .map(cell -> Math.scalb(cell, exponent))
                .toArray();
    }

    private static Matrix rowsOf(List<double[]> vectors) {
        return Cellwise.tabulate(vectors.size(), vectors.getFirst().length, (row, col) -> vectors.get(row)[col]);
    }
}
