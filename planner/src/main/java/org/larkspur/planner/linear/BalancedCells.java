package org.larkspur.planner.linear;

import java.util.BitSet;
import java.util.Optional;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SafeRange;

/**
 * The cells of a table that are whole, and far smaller than their columns make likely. Each is exact. But a script that adds
 * such a column to fractions before it multiplies has rounded them at the column's size.
 */
final class BalancedCells {
    private final Matrix cells;
    private final Optional<Matrix> told;
    private final double[] leftSizes;
    private final double[] rightSizes;
    private final double rootOfWeight;
    private final BitSet rowsWithAny = new BitSet();

    /** @param told the size of the terms of each cell, where the sites have told it */
    BalancedCells(Matrix cells, Optional<Matrix> told, boolean symmetric) {
        this.cells = cells;
        this.told = told;
        int lastRow = cells.rows() - 1;
        int lastCol = cells.cols() - 1;
        rootOfWeight = Math.sqrt(Math.abs(cells.get(lastRow, lastCol)));
        leftSizes = new double[lastRow];
        rightSizes = new double[lastCol];
        for (int row = 0; row < lastRow; row++) {
            leftSizes[row] = typical(row, lastCol, symmetric ? cells.get(row, row) : 0);
        }
        for (int col = 0; col < lastCol; col++) {
            rightSizes[col] = typical(lastRow, col, symmetric ? cells.get(col, col) : 0);
        }
        for (int row = 0; row < lastRow; row++) {
            for (int col = 0; col < lastCol; col++) {
                if (sizeOf(row, col) > 0) {
                    rowsWithAny.set(row);
                    break;
                }
            }
        }
    }

    /** The size of a column's cells, given where its sum is. */
    private double typical(int row, int col, double squares) {
        double norm = Math.max(Math.sqrt(Math.abs(squares)), toldOf(row, col));
        return Math.max(norm, Math.abs(cells.get(row, col)) / rootOfWeight) / rootOfWeight;
    }

    private double toldOf(int row, int col) {
        return told.isPresent() ? told.get().get(row, col) : 0;
    }

    /** Zero unless the cell has balanced. */
    private double sizeOf(int row, int col) {
        double cell = cells.get(row, col);
        if (cell != Math.rint(cell)) {
            return 0;
        }
        double size = Math.max(toldOf(row, col), leftSizes[row] * rightSizes[col] * rootOfWeight);
        return Double.isFinite(size) && SafeRange.cancels(cell, size) ? size : 0;
    }

    /** Adds the sizes of a row's balanced cells, times a coefficient, to those for each column. Returns whether it has any. */
    boolean addRow(int row, double coefficient, double[] sizes) {
        if (!rowsWithAny.get(row)) {
            return false;
        }
        for (int col = 0; col < rightSizes.length; col++) {
            sizes[col] += Math.abs(coefficient) * sizeOf(row, col);
        }
        return true;
    }

    boolean isEmpty() {
        return rowsWithAny.isEmpty();
    }
}
