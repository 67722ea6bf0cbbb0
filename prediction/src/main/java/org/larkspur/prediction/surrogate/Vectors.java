package org.larkspur.prediction.surrogate;

import java.util.Arrays;
import java.util.List;
import org.larkspur.algebra.Matrix;
import org.larkspur.kernels.dense.Products;

/** Arithmetic on plain arrays. Only {@link #addTo} changes an argument. */
public final class Vectors {
    private Vectors() {}

    public static double dot(double[] one, double[] other) {
        return Products.times(Matrix.row(one), Matrix.column(other)).get(0, 0);
    }

    public static double norm(double[] vector) {
        return Math.sqrt(dot(vector, vector));
    }

    public static double[] times(Matrix matrix, double[] vector) {
        return Products.times(matrix, Matrix.column(vector)).values();
    }

    public static void addTo(double[] sum, double factor, double[] vector) {
        for (int i = 0; i < sum.length; i++) {
            sum[i] += factor * vector[i];
        }
    }

    public static double[] plus(double[] one, double factor, double[] other) {
        double[] sum = one.clone();
        addTo(sum, factor, other);
        return sum;
    }

    public static double[] scaled(double factor, double[] vector) {
        return plus(new double[vector.length], factor, vector);
    }

    /** The part of the vector that is orthogonal to an orthonormal basis. One sweep would leave it short of that. */
    static double[] orthogonalTo(List<double[]> basis, double[] vector) {
        double[] rest = vector.clone();
        for (int sweep = 0; sweep < 2; sweep++) {
            basis.forEach(unit -> addTo(rest, -dot(unit, rest), unit));
        }
        return rest;
    }

    static Matrix asRows(List<double[]> rows, int cols) {
        double[] cells = new double[rows.size() * cols];
        for (int row = 0; row < rows.size(); row++) {
            System.arraycopy(rows.get(row), 0, cells, row * cols, cols);
        }
        return new Matrix(rows.size(), cols, cells);
    }

    public static double[] row(Matrix matrix, int row) {
        return Arrays.copyOfRange(matrix.values(), row * matrix.cols(), (row + 1) * matrix.cols());
    }
}
