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
            return leftHosts ? product.transpose() : product;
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
            MomentTable upright = new Direct(hosted).of(product);
            return new MomentTable(
                    Matrix.filled(1, leftCols, 0),
                    Matrix.filled(1, rightCols, 0),
                    laidOut(weightedSums(upright)),
                    upright.sizes().map(sizes -> covering(laidOut(sizesOfSums(upright, sizes.values())))));
        }

        /** Puts a number for each column of the operand, and a last one for the weight, in their cells. */
        private Matrix laidOut(double[] sums) {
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
            return new Matrix(leftCols + 1, width, cells);
        }

        /** The likely size of each of the {@link #weightedSums}. */
        private static double[] sizesOfSums(MomentTable table, double[] sizes) {
            int ones = table.leftPivot().cols();
            double[] ofSums = new double[ones + 1];
            double ofRight = sizes[sizes.length - 1];
            // A pivot is added back once for each row, and so has no random signs to shrink it.
            double ofWeight = Math.max(
                    sizes[ones] * ofRight,
                    Math.abs(table.cells().get(ones, table.rightPivot().cols())));
            Arrays.setAll(
                    ofSums,
                    i -> i == ones
                            ? ofWeight
                            : sizes[i] * ofRight + Math.abs(table.leftPivot().get(0, i)) * ofWeight);
            return ofSums;
        }

        /** A number for each row and each column, whose products are at least the cells. */
        private static Matrix covering(Matrix cells) {
            int rows = cells.rows();
            double[] sizes = new double[rows + cells.cols()];
            for (int col = 0; col < cells.cols(); col++) {
                sizes[rows + col] = cells.get(rows - 1, col);
                for (int row = 0; sizes[rows + col] > 0 && row < rows; row++) {
                    sizes[row] = Math.max(sizes[row], cells.get(row, col) / sizes[rows + col]);
                }
            }
            return Matrix.row(sizes);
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
