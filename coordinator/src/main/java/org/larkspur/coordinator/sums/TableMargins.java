package org.larkspur.coordinator.sums;

import java.util.Optional;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.MomentTable;

/** All that a merge still needs of one site's table once its cells have been added: a few numbers for each column. */
record TableMargins(Matrix leftPivot, Matrix rightPivot, Matrix lastRow, Matrix lastColumn, Optional<Matrix> sizes) {
    static TableMargins of(MomentTable table) {
        Matrix cells = table.cells();
        return new TableMargins(
                table.leftPivot(),
                table.rightPivot(),
                Matrix.row(IntStream.range(0, cells.cols())
                        .mapToDouble(col -> cells.get(cells.rows() - 1, col))
                        .toArray()),
                Matrix.row(IntStream.range(0, cells.rows())
                        .mapToDouble(row -> cells.get(row, cells.cols() - 1))
                        .toArray()),
                table.sizes());
    }

    double weight() {
        return lastRow.get(0, rightPivot.cols());
    }

    /**
     * What the site's cells gain if they are taken about the other's pivots. With d the change of pivot, {@code (l + dl)(r + dr)} is
     * {@code l r + dr l + dl (r + dr)}, so only the table's sums enter.
     *
     * @return false, with nothing written, if the pivots are the same
     */
    boolean moveTo(TableMargins common, double[] gains) {
        if (leftPivot.equals(common.leftPivot) && rightPivot.equals(common.rightPivot)) {
            return false;
        }
        int width = lastRow.cols();
        double[] right = changes(rightPivot, common.rightPivot);
        double[] left = changes(leftPivot, common.leftPivot);
        double[] movedSums = IntStream.range(0, width)
                .mapToDouble(col -> lastRow.get(0, col) + times(right[col], weight()))
                .toArray();
        for (int row = 0; row < left.length; row++) {
            double sum = lastColumn.get(0, row);
            for (int col = 0; col < width; col++) {
                gains[row * width + col] = times(right[col], sum) + times(left[row], movedSums[col]);
            }
        }
        return true;
    }

    /** Adds the likely sizes of the cells, as far as the site has told them. */
    void addToldSizes(double[] cells) {
        int rows = lastColumn.cols();
        int cols = lastRow.cols();
        sizes.map(Matrix::values).ifPresent(told -> {
            for (int row = 0; row < rows; row++) {
                for (int col = 0; told[row] != 0 && col < cols; col++) {
                    cells[row * cols + col] += told[row] * told[rows + col];
                }
            }
        });
    }

    /** With a last zero for the column of ones. */
    private static double[] changes(Matrix own, Matrix common) {
        return IntStream.rangeClosed(0, own.cols())
                .mapToDouble(at -> at < own.cols() ? own.get(0, at) - common.get(0, at) : 0)
                .toArray();
    }

    /** A sum that was withheld spoils only the cells that need it. */
    private static double times(double change, double sum) {
        return change == 0 ? 0 : change * sum;
    }
}
