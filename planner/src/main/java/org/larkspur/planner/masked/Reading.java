package org.larkspur.planner.masked;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.rows.RowExpr;

/** How the table that was asked for is read off a masked product, which has the caller's columns as its rows. */
public sealed interface Reading {
    MomentTable of(MomentTable product);

    /** Each side of the table is one site's operand. */
    record Direct(boolean leftHosts) implements Reading {
        @Override
        public MomentTable of(MomentTable product) {
            return leftHosts
                    ? new MomentTable(
                            product.rightPivot(),
                            product.leftPivot(),
                            product.cells().transpose())
                    : product;
        }
    }

    /**
     * Both sides of the table are at one site, and only a weight or a filter is at the other. The first site's operand
     * then has a column for each cell. The table has no pivots, so the accuracy check sees what centring it would lose.
     */
    record ColumnProducts(boolean hosted, int leftCols, int rightCols, boolean symmetric) implements Reading {
        /** The left columns, the right ones unless they are the same, and then the distinct products. */
        RowExpr operand(RowExpr left, RowExpr right) {
            int[] pairs = pairs();
            RowExpr products = left.select(
                            Arrays.stream(pairs).map(pair -> pair / rightCols).toArray())
                    .zip(
                            BinaryOp.MULTIPLY,
                            right.select(Arrays.stream(pairs)
                                    .map(pair -> pair % rightCols)
                                    .toArray()));
            return RowExpr.concat(symmetric ? List.of(left, products) : List.of(left, right, products));
        }

        @Override
        public MomentTable of(MomentTable product) {
            double[] sums = weightedSums(new Direct(hosted).of(product));
            int width = rightCols + 1;
            int firstRight = symmetric ? 0 : leftCols;
            double[] cells = new double[(leftCols + 1) * width];
            for (int i = 0; i < leftCols; i++) {
                cells[i * width + rightCols] = sums[i];
            }
            System.arraycopy(sums, firstRight, cells, leftCols * width, rightCols);
            cells[cells.length - 1] = sums[sums.length - 1];
            int next = firstRight + rightCols;
            for (int pair : pairs()) {
                int i = pair / rightCols;
                int j = pair % rightCols;
                cells[i * width + j] = sums[next];
                cells[symmetric ? j * width + i : i * width + j] = sums[next++];
            }
            return new MomentTable(
                    Matrix.filled(1, leftCols, 0),
                    Matrix.filled(1, rightCols, 0),
                    new Matrix(leftCols + 1, width, cells));
        }

        private int[] pairs() {
            return IntStream.range(0, leftCols * rightCols)
                    .filter(pair -> !symmetric || pair / rightCols <= pair % rightCols)
                    .toArray();
        }

        /** Each left column's, with its pivot put back, and last the total weight. */
        private static double[] weightedSums(MomentTable table) {
            int ones = table.leftPivot().cols();
            int last = table.rightPivot().cols();
            double total = table.cells().get(ones, last);
            double[] sums = new double[ones + 1];
            Arrays.setAll(
                    sums,
                    i -> i == ones
                            ? total
                            : Math.fma(
                                    table.leftPivot().get(0, i),
                                    total,
                                    table.cells().get(i, last)));
            return sums;
        }
    }
}
