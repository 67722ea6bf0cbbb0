package org.larkspur.kernels.dense;

import java.util.Arrays;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;

/** Element-wise functions. An operand of one row or one column is repeated to fit the others. */
public final class Cellwise {
    private Cellwise() {}

    public static Matrix map(UnaryOp function, Matrix input) {
        double[] cells = input.values();
        double[] result = new double[cells.length];
        for (int i = 0; i < cells.length; i++) {
            result[i] = function.apply(cells[i]);
        }
        return new Matrix(input.rows(), input.cols(), result);
    }

    public static Matrix zip(BinaryOp function, Matrix left, Matrix right) {
        int rows = left.rows() == 1 ? right.rows() : left.rows();
        int cols = left.cols() == 1 ? right.cols() : left.cols();
        double[] result = new double[rows * cols];
        double[] x = cellsOf(left, rows, cols, result);
        double[] y = cellsOf(right, rows, cols, result);
        // The commonest functions have loops of their own, which the compiler vectorizes.
        switch (function) {
            case ADD -> {
                for (int i = 0; i < result.length; i++) {
                    result[i] = x[i] + y[i];
                }
            }
            case SUBTRACT -> {
                for (int i = 0; i < result.length; i++) {
                    result[i] = x[i] - y[i];
                }
            }
            case MULTIPLY -> {
                for (int i = 0; i < result.length; i++) {
                    result[i] = x[i] * y[i];
                }
            }
            case DIVIDE -> {
                for (int i = 0; i < result.length; i++) {
                    result[i] = x[i] / y[i];
                }
            }
            case LESS_OR_EQUAL -> {
                for (int i = 0; i < result.length; i++) {
                    result[i] = x[i] <= y[i] ? 1 : 0;
                }
            }
            case GREATER -> {
                for (int i = 0; i < result.length; i++) {
                    result[i] = x[i] > y[i] ? 1 : 0;
                }
            }
            case AND -> {
                for (int i = 0; i < result.length; i++) {
                    result[i] = x[i] != 0 && y[i] != 0 ? 1 : 0;
                }
            }
            default -> Arrays.setAll(result, i -> function.apply(x[i], y[i]));
        }
        return new Matrix(rows, cols, result);
    }

    /** A scalar is repeated in the result's own array. The other operand then has the result's shape already. */
    private static double[] cellsOf(Matrix operand, int rows, int cols, double[] result) {
        if (operand.values().length == 1 && result.length > 1) {
            Arrays.fill(result, operand.get(0, 0));
            return result;
        }
        return repeat(operand, rows, cols).values();
    }

    /** The three operands have one shape. */
    public static Matrix choose(Matrix test, Matrix ifTrue, Matrix ifFalse) {
        double[] result = new double[test.values().length];
        for (int i = 0; i < result.length; i++) {
            result[i] = (test.values()[i] != 0 ? ifTrue : ifFalse).values()[i];
        }
        return new Matrix(test.rows(), test.cols(), result);
    }

    public static Matrix repeat(Matrix input, int rows, int cols) {
        if (input.rows() == rows && input.cols() == cols) {
            return input;
        } else if (input.values().length == 1) {
            return Matrix.filled(rows, cols, input.get(0, 0));
        }
        double[] cells = new double[Math.multiplyExact(rows, cols)];
        for (int row = 0; row < rows; row++) {
            if (input.cols() == 1) {
                Arrays.fill(cells, row * cols, (row + 1) * cols, input.get(row, 0));
            } else {
                System.arraycopy(input.values(), 0, cells, row * cols, cols);
            }
        }
        return new Matrix(rows, cols, cells);
    }

    /** Asks for the cells in row-major order. */
    public static Matrix tabulate(int rows, int cols, Cell cell) {
        double[] values = new double[Math.multiplyExact(rows, cols)];
        for (int row = 0; row < rows; row++) {
            for (int col = 0; col < cols; col++) {
                values[row * cols + col] = cell.at(row, col);
            }
        }
        return new Matrix(rows, cols, values);
    }

    @FunctionalInterface
    public interface Cell {
        double at(int row, int col);
    }
}
