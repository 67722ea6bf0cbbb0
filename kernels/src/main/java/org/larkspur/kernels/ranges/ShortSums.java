package org.larkspur.kernels.ranges;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;

/**
 * Knows the cells of a matrix product or a sum that have only one order. That is so of one term, and of two whose products
 * are exact, fused or not. So a product with zeros and ones only selects, adds or subtracts.
 */
public final class ShortSums {
    private static final int MOST_TERMS = 2;

    private ShortSums() {}

    /** @param product the ranges that hold for any number of terms */
    public static RangedMatrix inProduct(RangedMatrix left, RangedMatrix right, RangedMatrix product) {
        if (product.isExact()) {
            return product;
        }
        int inner = left.cols();
        int cols = right.cols();
        int[][] across = new int[left.rows()][];
        int[][] down = new int[cols][];
        Arrays.setAll(across, row -> fewTerms(left, row * inner, 1, inner));
        Arrays.setAll(down, col -> fewTerms(right, col, cols, inner));
        if (Arrays.stream(across).allMatch(terms -> terms.length > MOST_TERMS)
                && Arrays.stream(down).allMatch(terms -> terms.length > MOST_TERMS)) {
            return product;
        }
        RangedMatrix.Builder ranges = new RangedMatrix.Builder(product.value());
        for (int cell = 0; cell < product.size(); cell++) {
            int row = cell / cols;
            int col = cell % cols;
            int[] terms = across[row].length < down[col].length ? across[row] : down[col];
            Range general = product.full().get(cell);
            Term sum = general.isOpen() && !general.isUnbounded() && terms.length <= MOST_TERMS ? Term.ZERO : null;
            for (int i = 0; sum != null && i < terms.length; i++) {
                Term x = Term.at(left, row * inner + terms[i]);
                Term y = Term.at(right, terms[i] * cols + col);
                sum = terms.length == 1 || x.scalesExactly(y) || y.scalesExactly(x) || x.multipliesExactly(y)
                        ? sum.with(BinaryOp.ADD, x.with(BinaryOp.MULTIPLY, y))
                        : null;
            }
            Range full = sum == null ? general : sum.range();
            ranges.full(cell, full);
            ranges.kink(cell, full.isOpen() ? product.kink().get(cell) : full);
            ranges.name(cell, sum == null ? CellNames.NONE : sum.name());
        }
        return ranges.build();
    }

    /** The name of the sum of these cells, if it has so few terms. */
    static double nameOf(RangedMatrix input, int from, int to) {
        int[] terms = fewTerms(input, from, 1, to - from);
        Term sum = Term.ZERO;
        for (int term : terms) {
            sum = sum.with(BinaryOp.ADD, Term.at(input, from + term));
        }
        return terms.length > MOST_TERMS ? CellNames.NONE : sum.name();
    }

    /** The positions that may not hold zero. Beyond one too many, they are left out. */
    private static int[] fewTerms(RangedMatrix matrix, int first, int stride, int count) {
        return IntStream.range(0, count)
                .filter(at -> matrix.full().get(first + at * stride).isPossiblyTrue())
                .limit(MOST_TERMS + 1)
                .toArray();
    }

    /** Whether the product is that of a matrix with its own transpose, which is symmetric. */
    public static boolean areTransposes(RangedMatrix left, RangedMatrix right) {
        Matrix cells = left.value();
        return cells.rows() == right.cols()
                && IntStream.range(0, left.size())
                        .allMatch(cell ->
                                left.isSame(cell, right, cell % cells.cols() * right.cols() + cell / cells.cols()));
    }

    private record Term(Range range, double name) {
        static final Term ZERO = new Term(Range.of(0), CellNames.ofExact(0));

        static Term at(RangedMatrix matrix, int cell) {
            return new Term(matrix.full().get(cell), matrix.name(cell));
        }

        Term with(BinaryOp function, Term other) {
            boolean cancels = function == BinaryOp.ADD && name != CellNames.NONE && name == -other.name;
            Range result = cancels ? Range.of(0) : CellRules.of(function, range, other.range);
            return new Term(
                    result,
                    result.isOpen()
                            ? CellNames.of(function, name, range, other.name, other.range)
                            : CellNames.ofExact(result.low()));
        }

        /** Whether it is zero, or a power of two that does not make the other underflow. */
        boolean scalesExactly(Term other) {
            double size = Math.abs(range.low());
            boolean staysNormal = size >= 1 || Math.abs(other.range.low()) * size > 0x1p-1000;
            return !range.isOpen() && (size == 0 || (size == Math.scalb(1.0, Math.getExponent(size)) && staysNormal));
        }

        boolean multipliesExactly(Term other) {
            double product = range.low() * other.range.low();
            return !range.isOpen()
                    && !other.range.isOpen()
                    && Math.abs(product) > 0x1p-900
                    && Math.fma(range.low(), other.range.low(), -product) == 0;
        }
    }
}
