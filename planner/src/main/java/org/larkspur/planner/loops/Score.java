package org.larkspur.planner.loops;

import java.util.List;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * {@code design %*% w + offset} for some coefficients w, which a {@link ScoreFold} finds.
 *
 * @param products a sum of multiples of products with the design, as the script wrote it
 * @param hasIntercept whether that sum has numbers in it too. They make a last coefficient, for a column of ones
 * @param negated whether the score has minus that sum
 */
public record Score(RowExpr design, RowExpr products, boolean hasIntercept, boolean negated, RowExpr offset) {
    static final RowExpr ZERO = RowExpr.constant(0);

    static Score of(RowExpr design, RowExpr products) {
        return new Score(design, products, false, false, ZERO);
    }

    /** Another sum over the same design, with this one in it. */
    Score within(RowExpr sum, boolean addsIntercept) {
        return new Score(design, sum, hasIntercept || addsIntercept, false, ZERO);
    }

    Score withOffset(RowExpr column) {
        return new Score(design, products, hasIntercept, negated, column);
    }

    /** One for each coefficient. */
    RowExpr columns() {
        return hasIntercept ? RowExpr.concat(List.of(design, RowExpr.ONE)) : design;
    }

    Score negate() {
        return new Score(design, products, hasIntercept, !negated, hasOffset() ? minus(offset) : offset);
    }

    /** Whether the two have the very same coefficients. */
    public boolean isAt(Score other) {
        return hasCoefficientsOf(other)
                && (negated != negatesDesign(products)) == (other.negated != negatesDesign(other.products));
    }

    /** Whether, up to their sign, the two are made of the same values, and not merely of the same bits. */
    @SuppressWarnings("ReferenceEquality")
    boolean hasCoefficientsOf(Score other) {
        RowExpr theirs = other.products;
        return products == theirs
                || shareAValue(products, theirs)
                || (products.op() instanceof RowOp.Binary
                        && products.op().equals(theirs.op())
                        && IntStream.range(0, 2)
                                .allMatch(at -> shareAValue(products.input(at), theirs.input(at))
                                        && negatesDesign(products.input(at)) == negatesDesign(theirs.input(at))));
    }

    private static boolean shareAValue(RowExpr one, RowExpr other) {
        return switch (one.op()) {
            case RowOp.Product(Matrix own) ->
                other.op() instanceof RowOp.Product(Matrix theirs) && own.values() == theirs.values();
            case RowOp.Constant(Matrix own) ->
                other.op() instanceof RowOp.Constant(Matrix theirs) && own.values() == theirs.values();
            default -> false;
        };
    }

    static boolean negatesDesign(RowExpr node) {
        return node.op() instanceof RowOp.Product && isNegation(node.input(0));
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
