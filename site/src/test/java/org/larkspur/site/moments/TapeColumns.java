package org.larkspur.site.moments;

import static org.larkspur.algebra.BinaryOp.ADD;
import static org.larkspur.algebra.BinaryOp.MAX;
import static org.larkspur.algebra.BinaryOp.MIN;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.kernels.dense.Cellwise;

/** Columns like a loan tape's, and analysts' ways to prepare them. Column 0 is uniform, for cutting cohorts. */
final class TapeColumns {
    private TapeColumns() {}

    /** Amounts, rare amounts, flags, scores and years, some with the gaps of one of four groups. Columns 1 and 2 share no row. */
    static Matrix draw(SplittableRandom random, int rows, int cols) {
        double[][] luck = new double[4][];
        Arrays.setAll(luck, _ -> random.doubles(rows).toArray());
        return Cellwise.tabulate(rows, cols, (row, col) -> {
            int group = col % 7;
            if (col < 3) {
                return col == 0 ? random.nextDouble() : row % 2 == col % 2 ? Math.exp(random.nextGaussian()) : 0;
            } else if (group < luck.length && luck[group][row] < 0.1 + 0.2 * group) {
                return Double.NaN;
            }
            return switch (col % 6) {
                case 0 -> random.nextInt(5) == 0 ? Math.rint(1e5 * Math.exp(1.5 * random.nextGaussian())) / 100 : 0;
                case 1 -> random.nextInt(8) == 0 ? 1 : 0;
                case 2 -> Math.rint(700 + 40 * random.nextGaussian());
                case 3 -> 2000 + random.nextInt(25);
                default -> Math.exp(1.5 * random.nextGaussian());
            };
        });
    }

    /** About four in five, with the first three. */
    static int[] someOf(SplittableRandom random, int cols) {
        return IntStream.range(0, cols)
                .filter(col -> col < 3 || random.nextInt(5) > 0)
                .toArray();
    }

    static RowExpr filled(RowExpr columns, RowExpr gaps, RowExpr fills) {
        return gaps.map(UnaryOp.IS_NAN).choose(fills, columns);
    }

    static RowExpr logged(RowExpr x) {
        return filled(x, x, RowExpr.constant(0)).zip(ADD, RowExpr.ONE).map(UnaryOp.LOG);
    }

    /** Clamped to these quantiles, where 0 is no floor, and filled with zeros or with the medians and a bit. */
    static RowExpr clamped(MomentSite site, RowExpr x, double floor, double cap, boolean zeros) {
        Matrix cells = site.rows(x);
        RowExpr capped = x.zip(MIN, row(x, col -> quantile(cells, col, cap)));
        return filled(
                floor == 0 ? capped : capped.zip(MAX, row(x, col -> quantile(cells, col, floor))),
                x,
                row(x, col -> zeros ? 0 : quantile(cells, col, 0.5) + 0.1));
    }

    private static RowExpr row(RowExpr like, IntToDoubleFunction ofColumn) {
        return RowExpr.constant(
                Matrix.row(IntStream.range(0, like.cols()).mapToDouble(ofColumn).toArray()));
    }

    private static double quantile(Matrix cells, int col, double share) {
        double[] known = IntStream.range(0, cells.rows())
                .mapToDouble(row -> cells.get(row, col))
                .filter(Double::isFinite)
                .sorted()
                .toArray();
        return known.length == 0 ? 0 : known[(int) (share * (known.length - 1))];
    }
}
