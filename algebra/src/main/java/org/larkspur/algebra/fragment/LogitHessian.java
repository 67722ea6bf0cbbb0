package org.larkspur.algebra.fragment;

import java.util.Optional;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * Some adjacent columns of a {@link LogitGradient}'s derivative, in the one spelling that joined sums use. The slope p (1 - p) is
 * written in the residual, so that the fragment names the label whose tickets it spends.
 */
public record LogitHessian(LogitGradient gradient, int first, int count) {
    /** So many columns share the sigmoid of one pass. They must lie at one site. */
    public static final int MOST_COLUMNS = 24;

    /** Empty if the fragment is not spelled as by {@link #fragment}. */
    public static Optional<LogitHessian> of(Fragment fragment) {
        if (!(fragment instanceof Fragment.Cross(Cohort cohort, RowExpr columns, RowExpr terms)
                && terms.cols() <= MOST_COLUMNS
                && isProduct(terms)
                && terms.input(1).op() instanceof RowOp.Product(Matrix choice)
                && isProduct(terms.input(0))
                && isProduct(terms.input(0).input(0))
                && terms.input(0).input(0).input(0).op().equals(new RowOp.Unary(UnaryOp.ABS)))) {
            return Optional.empty();
        }
        int first = IntStream.range(0, choice.rows())
                .filter(row -> choice.get(row, 0) == 1)
                .findFirst()
                .orElse(0);
        RowExpr slopes = terms.input(0);
        return LogitGradient.of(cohort, columns, slopes.input(0).input(0).input(0), slopes.input(1))
                .map(gradient -> new LogitHessian(gradient, first, terms.cols()))
                .filter(found -> first + found.count <= columns.cols()
                        && found.fragment().equals(fragment));
    }

    public Fragment.Cross fragment() {
        RowExpr columns = gradient.columns();
        double[] choice = new double[columns.cols() * count];
        IntStream.range(0, count).forEach(col -> choice[(first + col) * count + col] = 1);
        RowExpr size = gradient.residual().map(UnaryOp.ABS);
        return new Fragment.Cross(
                gradient.cohort(),
                columns,
                size.zip(BinaryOp.MULTIPLY, RowExpr.ONE.zip(BinaryOp.SUBTRACT, size))
                        .zip(BinaryOp.MULTIPLY, gradient.weight())
                        .zip(BinaryOp.MULTIPLY, columns.times(new Matrix(columns.cols(), count, choice))));
    }

    private static boolean isProduct(RowExpr node) {
        return node.op().equals(new RowOp.Binary(BinaryOp.MULTIPLY));
    }
}
