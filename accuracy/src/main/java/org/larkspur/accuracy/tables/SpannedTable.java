package org.larkspur.accuracy.tables;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SafeRange;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.dense.Products;
import org.larkspur.kernels.dense.Spectra;
import org.larkspur.language.Rounding;

/**
 * Multiplies with an X'X that lacks some columns, from the products that the sites have given.
 *
 * <p>What the released cells do not explain of a product is linear in the lacking rows, which so follow by least squares. That magnifies
 * the products' rounding. So each perturbed run gets the rows that would have followed from its own rounding of them. Like the real error,
 * that one is symmetric and the same in every iteration.
 */
public final class SpannedTable {
    /** Factors that are nearer to dependence leave the lacking cells no digits. */
    private static final double LEAST_SINGULAR_VALUE = 0x1p-26;

    /** Of a product's partial sums. A perturbed run's errors are then about three times the real ones. */
    private static final double LAST_PLACES = 2;

    /** A site sums a column about a pivot, which no lacking column tells. Its terms are typically so many times the column's own. */
    private static final double REACH_OF_A_PIVOT = 2;

    /** As at a site, which then makes a pass. */
    private static final double MOST_CANCELLATION = 1e5;

    private final int[] lacking;
    private final Matrix factors;
    private final Matrix products;
    private final Matrix inverse;
    private final ReleasedCells released;
    private final Matrix rows;
    private final Matrix sizesOfRows;
    private final Matrix sizesOfProducts;
    private final double[] norms;
    private final Map<Rounding, Matrix> errors = new HashMap<>();

    /** @param sizes of the terms of each cell */
    public record Product(Matrix cells, Matrix sizes) {}

    private SpannedTable(ReleasedCells released, Matrix factors, Matrix products, Matrix inverse) {
        this.released = released;
        this.lacking = released.lacking();
        this.factors = factors;
        this.products = products;
        this.inverse = inverse;
        this.rows = rowsFrom(Cellwise.zip(BinaryOp.SUBTRACT, products, Products.times(factors, released.cells())));
        this.norms = new double[released.width()];
        double[] reaches = new double[norms.length];
        Arrays.setAll(norms, j -> Math.sqrt(Math.abs(released.cells().get(j, j))));
        Arrays.setAll(reaches, j -> Math.sqrt(released.sizes().get(j, j)));
        for (int s = 0; s < lacking.length; s++) {
            norms[lacking[s]] = Math.sqrt(Math.abs(rows.get(s, lacking[s])));
            reaches[lacking[s]] = REACH_OF_A_PIVOT * norms[lacking[s]];
        }
        this.sizesOfRows = Cellwise.tabulate(
                rows.rows(),
                rows.cols(),
                (s, j) -> Math.max(Math.abs(rows.get(s, j)), reaches[lacking[s]] * reaches[j]));
        Matrix squares = times(squared(factors), squared(released.sizes()), squared(sizesOfRows));
        this.sizesOfProducts = Cellwise.tabulate(
                products.rows(),
                products.cols(),
                (t, j) -> LAST_PLACES * (Math.abs(products.get(t, j)) + Math.sqrt(squares.get(t, j))));
    }

    private static Matrix squared(Matrix cells) {
        return Cellwise.zip(BinaryOp.MULTIPLY, cells, cells);
    }

    /** Both have a row for each product. Empty unless the factors span the lacking columns. */
    static Optional<SpannedTable> of(ReleasedCells released, Matrix factors, Matrix products) {
        Matrix part = columnsOf(factors, released.lacking());
        Matrix units = Cellwise.tabulate(
                1,
                part.cols(),
                (_, s) -> IntStream.range(0, part.rows())
                        .mapToDouble(t -> Math.abs(part.get(t, s)))
                        .sum());
        if (units.hasCell(0)) {
            return Optional.empty();
        }
        Spectra.Singular parts = Spectra.singular(Cellwise.zip(BinaryOp.DIVIDE, part, units));
        double[] values = parts.descending();
        if (!(values[values.length - 1] > LEAST_SINGULAR_VALUE * values[0])) {
            return Optional.empty();
        }
        Matrix inverse = Products.times(
                Cellwise.tabulate(
                        values.length, values.length, (s, k) -> parts.right().get(s, k) / values[k] / units.get(0, s)),
                parts.left().transpose());
        return Optional.of(new SpannedTable(released, factors, products, inverse));
    }

    /** The lacking rows that explain those parts of the products. Their cells in the other columns come first, and give the rest. */
    private Matrix rowsFrom(Matrix unexplained) {
        double[] cells = Products.times(inverse, unexplained).values().clone();
        int width = released.width();
        for (int s = 0; s < lacking.length; s++) {
            for (int column : lacking) {
                cells[s * width + column] = 0;
            }
        }
        Matrix ofOthers = Products.times(factors, new Matrix(lacking.length, width, cells).transpose());
        Matrix corner =
                Products.times(inverse, Cellwise.zip(BinaryOp.SUBTRACT, columnsOf(unexplained, lacking), ofOthers));
        double[] all = cells.clone();
        for (int s = 0; s < lacking.length; s++) {
            for (int t = 0; t < lacking.length; t++) {
                all[s * width + lacking[t]] = (corner.get(s, t) + corner.get(t, s)) / 2;
            }
        }
        return new Matrix(lacking.length, width, all);
    }

    /** Whether that rounding moves no cell by more than this share of its two columns' norms. */
    boolean isPreciseUnder(Rounding trial, double share) {
        Matrix moved = errorsUnder(trial);
        return IntStream.range(0, lacking.length)
                .allMatch(s -> IntStream.range(0, norms.length)
                        .allMatch(j -> Math.abs(moved.get(s, j)) <= share * norms[lacking[s]] * norms[j]));
    }

    boolean foretells(Matrix factor, Matrix product, double share) {
        double size = Math.sqrt(IntStream.range(0, norms.length)
                .mapToDouble(j -> Math.pow(norms[j] * factor.get(j, 0), 2))
                .sum());
        Matrix foretold = times(factor.transpose(), released.cells(), rows);
        return IntStream.range(0, norms.length)
                .allMatch(j -> Math.abs(foretold.get(0, j) - product.get(j, 0)) <= share * norms[j] * size);
    }

    /**
     * Empty if the sites are to be asked. That is so for a factor that is mostly zeros, since it may pick a withheld cell, which is for
     * the gate to refuse. It is also so where they do better: with whole numbers, and where the product cancels.
     */
    public Optional<Product> times(Matrix factor) {
        long zeros = Arrays.stream(factor.values()).filter(cell -> cell == 0).count();
        if (2 * zeros > norms.length || factor.isWhole() || !SafeRange.containsAll(factor)) {
            return Optional.empty();
        }
        Matrix row = factor.transpose();
        Matrix cells = times(row, released.cells(), rows).transpose();
        Matrix sizes = times(Cellwise.map(UnaryOp.ABS, row), released.sizes(), sizesOfRows)
                .transpose();
        return inNorms(sizes) <= MOST_CANCELLATION * inNorms(cells) && SafeRange.containsAll(cells)
                ? Optional.of(new Product(cells, sizes))
                : Optional.empty();
    }

    /** What that rounding of the sites' products would have added to the product with this factor. */
    public Matrix errorOf(Matrix factor, Rounding rounding) {
        return withLacking(factor.transpose(), errorsUnder(rounding)).transpose();
    }

    private Matrix errorsUnder(Rounding rounding) {
        return errors.computeIfAbsent(
                rounding,
                _ -> rowsFrom(Cellwise.tabulate(
                        products.rows(),
                        products.cols(),
                        (t, j) ->
                                rounding.disturb(products.get(t, j), sizesOfProducts.get(t, j)) - products.get(t, j))));
    }

    public long cells() {
        return (2L * norms.length + 3L * factors.rows() + (2L + errors.size()) * lacking.length) * norms.length;
    }

    private double inNorms(Matrix column) {
        double sum = 0;
        for (int j = 0; j < norms.length; j++) {
            sum += norms[j] == 0 ? 0 : Math.abs(column.get(j, 0)) / norms[j];
        }
        return sum;
    }

    private Matrix times(Matrix vectors, Matrix known, Matrix lackingRows) {
        return Cellwise.zip(BinaryOp.ADD, Products.times(vectors, known), withLacking(vectors, lackingRows));
    }

    /** Each row of the vectors times the symmetric matrix that has those rows, and zeros between its other columns. */
    private Matrix withLacking(Matrix vectors, Matrix lackingRows) {
        double[] cells = Products.times(columnsOf(vectors, lacking), lackingRows)
                .values()
                .clone();
        Matrix whole = Products.times(lackingRows, vectors.transpose());
        for (int t = 0; t < vectors.rows(); t++) {
            for (int s = 0; s < lacking.length; s++) {
                cells[t * vectors.cols() + lacking[s]] = whole.get(s, t);
            }
        }
        return new Matrix(vectors.rows(), vectors.cols(), cells);
    }

    private static Matrix columnsOf(Matrix matrix, int[] columns) {
        return Cellwise.tabulate(matrix.rows(), columns.length, (row, at) -> matrix.get(row, columns[at]));
    }
}
