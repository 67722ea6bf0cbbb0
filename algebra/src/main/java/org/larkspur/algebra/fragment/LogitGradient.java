package org.larkspur.algebra.fragment;

import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * {@code t(columns) %*% ((sigmoid(columns %*% coefficients) - label) * weight)}, in the one spelling that joined sums use. The planner asks
 * for it over two sites' columns. Each site is sent it over its own, so that its policy and gate judge the very columns, label and
 * coefficients that it then brings.
 */
public record LogitGradient(Cohort cohort, RowExpr columns, Matrix coefficients, RowExpr label, RowExpr weight) {
    public LogitGradient(Cohort cohort, RowExpr columns, Matrix coefficients, RowExpr label) {
        this(cohort, columns, coefficients, label, RowExpr.ONE);
    }

    /** Empty if the fragment is spelled otherwise. A perturbed product gives its moved coefficients. */
    public static Optional<LogitGradient> of(Fragment fragment) {
        if (!(fragment instanceof Fragment.Cross(Cohort cohort, RowExpr columns, RowExpr terms) && terms.cols() == 1)) {
            return Optional.empty();
        }
        return terms.op().unperturbed().equals(new RowOp.Binary(BinaryOp.MULTIPLY))
                ? of(cohort, columns, terms.input(0), terms.input(1))
                : of(cohort, columns, terms, RowExpr.ONE);
    }

    static Optional<LogitGradient> of(Cohort cohort, RowExpr columns, RowExpr residual, RowExpr weight) {
        if (!(residual.cols() == 1
                && residual.op().unperturbed().equals(new RowOp.Binary(BinaryOp.SUBTRACT))
                && residual.input(0).op().unperturbed().equals(new RowOp.Unary(UnaryOp.SIGMOID)))) {
            return Optional.empty();
        }
        RowExpr score = residual.input(0).input(0);
        if (!(score.op().unperturbed() instanceof RowOp.Product(Matrix factor)
                && score.input(0).equals(columns))) {
            return Optional.empty();
        }
        Matrix coefficients = score.op() instanceof RowOp.Perturbed perturbed
                        && perturbed.how().movesWeights(factor)
                ? perturbed.how().weights(factor)
                : factor;
        return Optional.of(new LogitGradient(cohort, columns, coefficients, residual.input(1), weight));
    }

    public Fragment.Cross fragment() {
        return new Fragment.Cross(
                cohort, columns, isWeighted() ? residual().zip(BinaryOp.MULTIPLY, weight) : residual());
    }

    public boolean isWeighted() {
        return !weight.equals(RowExpr.ONE);
    }

    RowExpr residual() {
        return columns.times(coefficients).map(UnaryOp.SIGMOID).zip(BinaryOp.SUBTRACT, label);
    }

    /** The same sum without the curve. It is the same for all coefficients. */
    public Fragment.Sums columnSums() {
        return new Fragment.Sums(cohort, columns);
    }

    /** What a stream is asked for with: the sums of the columns, the label and any weight, which is all that the tickets then serve. */
    public Fragment.Sums streamed() {
        return new Fragment.Sums(
                cohort, RowExpr.concat(isWeighted() ? List.of(columns, label, weight) : List.of(columns, label)));
    }

    /** The inverse of {@link #streamed}, with coefficients of zero. Empty if the fragment is spelled otherwise. */
    public static Optional<LogitGradient> ofStreamed(Fragment fragment) {
        return fragment instanceof Fragment.Sums(Cohort cohort, RowExpr both)
                        && both.op() instanceof RowOp.Concat
                        && List.of(2, 3).contains(both.inputs().size())
                        && both.inputs().stream().skip(1).allMatch(column -> column.cols() == 1)
                ? Optional.of(new LogitGradient(
                        cohort,
                        both.input(0),
                        Matrix.column(new double[both.input(0).cols()]),
                        both.input(1),
                        both.inputs().size() == 2 ? RowExpr.ONE : both.input(2)))
                : Optional.empty();
    }
}
