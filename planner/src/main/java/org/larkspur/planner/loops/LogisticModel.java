package org.larkspur.planner.loops;

import java.util.function.UnaryOperator;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;

/** The rows of a logistic fit. A row's residual is {@code weight * (sigmoid(design %*% w + offset) - label)}. */
public record LogisticModel(Cohort cohort, RowExpr design, RowExpr label, RowExpr weight, RowExpr offset) {
    public boolean hasOffset() {
        return !offset.equals(Score.ZERO);
    }

    public LogisticModel over(Cohort rows, UnaryOperator<RowExpr> rewrite) {
        return new LogisticModel(
                rows, rewrite.apply(design), rewrite.apply(label), rewrite.apply(weight), rewrite.apply(offset));
    }

    /** Its gradient as an ordinary aggregate, at made-up coefficients. */
    public Fragment.Cross someGradient() {
        RowExpr residual = someProbability().zip(BinaryOp.SUBTRACT, label);
        return new Fragment.Cross(cohort, design, residual.zip(BinaryOp.MULTIPLY, weight));
    }

    /** An aggregate that, like its loss, has a term for every row with a weight. */
    public Fragment.Sums someTotal() {
        return new Fragment.Sums(cohort, someProbability().zip(BinaryOp.MULTIPLY, weight));
    }

    private RowExpr someProbability() {
        return design.times(Matrix.filled(design.cols(), 1, 0.5))
                .zip(BinaryOp.ADD, offset)
                .map(UnaryOp.SIGMOID);
    }

    public LogisticModel unweighted() {
        return new LogisticModel(cohort, design, label, RowExpr.ONE, offset);
    }
}
