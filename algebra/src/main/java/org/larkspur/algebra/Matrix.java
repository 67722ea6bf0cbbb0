package org.larkspur.algebra;

import java.util.Arrays;

/** A small dense matrix, row-major: a central value, a broadcast or an aggregate. Never changed once built. */
public final class Matrix {
    private final int rows;
    private final int cols;
    private final double[] values;

    /** A copy in another process works it out again, from the values that it has. */
    private transient Lineage lineage;

    /** Takes over {@code values}, which the caller must not change afterwards. */
    public Matrix(int rows, int cols, double[] values) {
        if (rows < 0 || cols < 0 || (long) rows * cols != values.length) {
            throw new IllegalArgumentException(values.length + " values do not fill " + rows + " x " + cols);
        }
        this.rows = rows;
        this.cols = cols;
        this.values = values;
    }

    public static Matrix scalar(double value) {
        return new Matrix(1, 1, new double[] {value});
    }

    public static Matrix row(double... values) {
        return new Matrix(1, values.length, values);
    }

    public static Matrix column(double... values) {
        return new Matrix(values.length, 1, values);
    }

    public static Matrix filled(int rows, int cols, double value) {
        double[] values = new double[Math.multiplyExact(rows, cols)];
        Arrays.fill(values, value);
        return new Matrix(rows, cols, values);
    }

    public int rows() {
        return rows;
    }

    public int cols() {
        return cols;
    }

    public double get(int row, int col) {
        return values[row * cols + col];
    }

    /** The cells themselves, not a copy: read them only. */
    public double[] values() {
        return values;
    }

    public boolean isZero() {
        for (double cell : values) {
            if (cell != 0) {
                return false;
            }
        }
        return true;
    }

    /** Whether some cell has this magnitude. */
    public boolean hasCell(double size) {
        for (double cell : values) {
            if (Math.abs(cell) == size) {
                return true;
            }
        }
        return false;
    }

    /** Whether no cell has a fraction or is NaN. */
    public boolean isWhole() {
        for (double cell : values) {
            if (cell != Math.rint(cell)) {
                return false;
            }
        }
        return true;
    }

    public Matrix transpose() {
        if (rows == 1 || cols == 1) {
            return new Matrix(cols, rows, values);
        }
        double[] turned = new double[values.length];
        for (int row = 0; row < rows; row++) {
            for (int col = 0; col < cols; col++) {
                turned[col * rows + row] = values[row * cols + col];
            }
        }
        return new Matrix(cols, rows, turned);
    }

    public Lineage lineage() {
        Lineage known = lineage;
        if (known == null) {
            known = Lineage.of("matrix").add(rows).add(values).add(cols).build();
            lineage = known;
        }
        return known;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Matrix that
                && rows == that.rows
                && cols == that.cols
                && Arrays.equals(values, that.values);
    }

    @Override
    public int hashCode() {
        return lineage().hashCode();
    }

    /** The shape alone, so that no value can stray into a log. */
    @Override
    public String toString() {
        return "[" + rows + " x " + cols + "]";
    }
}
