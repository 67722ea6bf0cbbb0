package org.larkspur.planner.loops;

import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * {@code design %*% w + offset} for some coefficients w, which a {@link ScoreFold} finds.
 *
 * @param products a sum of multiples of products with the design, as the script wrote it
 * @param negated whether the score has minus that sum
 */
public record Score(RowExpr design, RowExpr products, boolean negated, RowExpr offset) {
    static final RowExpr ZERO = RowExpr.constant(0);

    static Score of(RowExpr design, RowExpr products) {
        return new Score(design, products, false, ZERO);
    }

    Score negate() {
        return new Score(design, products, !negated, hasOffset() ? minus(offset) : offset);
    }

    /** Whether the two are made of the same values, and not merely of the same bits. */
    @SuppressWarnings("ReferenceEquality")
    boolean hasCoefficientsOf(Score other) {
        return products == other.products
                || (products.op() instanceof RowOp.Product(Matrix own)
                        && other.products.op() instanceof RowOp.Product(Matrix theirs)
                        && own.values() == theirs.values());
    }

    boolean hasOffset() {
        return !offset.equals(ZERO);
    }

    static boolean isNegation(RowExpr value) {
        return value.op() instanceof RowOp.Unary(UnaryOp function) && function == UnaryOp.NEGATE;
    }

    static RowExpr minus(RowExpr value) {
        return isNegation(value) ? value.input(0) : value.map(UnaryOp.NEGATE);
    }
}
