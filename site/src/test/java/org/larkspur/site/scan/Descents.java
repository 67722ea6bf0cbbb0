package org.larkspur.site.scan;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.PathPoints;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.dense.Products;
import org.larkspur.kernels.dense.Spectra;

/** The paths of real descents, and the aggregates that stepping along them would ask for. */
public final class Descents {
    private Descents() {}

    /** From zero, a point in each column. */
    public static Matrix path(Matrix x, Matrix y, int points, double step, double momentum) {
        Matrix turned = x.transpose();
        double[][] path = new double[points][x.cols()];
        double[] velocity = new double[x.cols()];
        for (int k = 1; k < points; k++) {
            Matrix chances = Cellwise.map(UnaryOp.SIGMOID, Products.times(x, Matrix.column(path[k - 1])));
            Matrix gradient = Products.times(turned, Cellwise.zip(BinaryOp.SUBTRACT, chances, y));
            for (int col = 0; col < velocity.length; col++) {
                velocity[col] =
                        momentum * velocity[col] - step * (gradient.get(col, 0) / x.rows() + 1e-3 * path[k - 1][col]);
                path[k][col] = path[k - 1][col] + velocity[col];
            }
        }
        return Cellwise.tabulate(x.cols(), points, (col, k) -> path[k][col]);
    }

    /** The same points to fifteen digits, as two thin factors. */
    public static PathPoints factored(Matrix path) {
        Spectra.Singular parts = Spectra.singular(path);
        int rank = (int) IntStream.range(0, parts.values().rows())
                .filter(k -> parts.values().get(k, k) > 1e-15 * parts.values().get(0, 0))
                .count();
        Matrix basis = Cellwise.tabulate(path.rows(), rank, parts.left()::get);
        return new PathPoints(basis, Optional.of(Products.times(basis.transpose(), path)));
    }

    /** The gradient at each point, and the loss if that is wanted, as a script writes them. */
    static List<Fragment> stepped(Fragment.LogisticPath path) {
        Matrix basis = path.points().basis();
        Matrix points = path.points()
                .mixing()
                .map(mixing -> Products.times(basis, mixing))
                .orElse(basis);
        Function<RowExpr, RowExpr> weighted =
                rows -> path.weight().equals(RowExpr.ONE) ? rows : rows.zip(BinaryOp.MULTIPLY, path.weight());
        List<Fragment> steps = new ArrayList<>();
        for (int k = 0; k < points.cols(); k++) {
            int point = k;
            RowExpr score = path.design()
                    .times(Cellwise.tabulate(points.rows(), 1, (col, _) -> points.get(col, point)))
                    .zip(BinaryOp.ADD, path.offset());
            steps.add(new Fragment.Cross(
                    path.cohort(),
                    path.design(),
                    weighted.apply(score.map(UnaryOp.SIGMOID).zip(BinaryOp.SUBTRACT, path.label()))));
            if (path.terms().loss()) {
                RowExpr softplus =
                        score.map(UnaryOp.EXP).zip(BinaryOp.ADD, RowExpr.ONE).map(UnaryOp.LOG);
                steps.add(new Fragment.Sums(
                        path.cohort(),
                        weighted.apply(
                                softplus.zip(BinaryOp.SUBTRACT, path.label().zip(BinaryOp.MULTIPLY, score)))));
            }
        }
        return steps;
    }
}
