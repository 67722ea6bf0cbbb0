package org.larkspur.kernels.dense;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;

/** Matrix products, as dot products of four rows at a time with one column. */
public final class Products {
    private static final VectorSpecies<Double> LANES = DoubleVector.SPECIES_PREFERRED;

    /** Long dot products are cut into runs, which stay in the cache and keep each chain of additions short. */
    private static final int RUN = 1024;

    private Products() {}

    public static Matrix times(Matrix left, Matrix right) {
        return multiply(left, right.transpose(), false);
    }

    /** For each cell of the product, the root of the sum of its squared terms: the scale of its rounding error. */
    public static Matrix magnitudes(Matrix left, Matrix right) {
        Matrix squares = Cellwise.zip(BinaryOp.MULTIPLY, right, right).transpose();
        return Cellwise.map(UnaryOp.SQRT, multiply(left, squares, true));
    }

    private static Matrix multiply(Matrix left, Matrix columns, boolean squareLeft) {
        if (left.cols() != columns.cols()) {
            throw new IllegalArgumentException("the factors do not fit");
        }
        double[] product = new double[Math.multiplyExact(left.rows(), columns.rows())];
        double[] lanes = new double[4 * LANES.length()];
        double[] dots = new double[4];
        for (int from = 0; from < left.cols(); from += RUN) {
            int length = Math.min(RUN, left.cols() - from);
            for (int row = 0; row < left.rows(); row += 4) {
                for (int col = 0; col < columns.rows(); col++) {
                    fourDots(
                            left,
                            row,
                            from,
                            columns.values(),
                            col * left.cols() + from,
                            length,
                            squareLeft,
                            lanes,
                            dots);
                    for (int i = 0; i < 4 && row + i < left.rows(); i++) {
                        product[(row + i) * columns.rows() + col] += dots[i];
                    }
                }
            }
        }
        return new Matrix(left.rows(), columns.rows(), product);
    }

    /** Past the last row it takes the last row again, which spares a second kernel. */
    private static void fourDots(
            Matrix left,
            int row,
            int from,
            double[] column,
            int at,
            int length,
            boolean square,
            double[] lanes,
            double[] dots) {
        double[] cells = left.values();
        int last = left.rows() - 1;
        int at0 = row * left.cols() + from;
        int at1 = Math.min(row + 1, last) * left.cols() + from;
        int at2 = Math.min(row + 2, last) * left.cols() + from;
        int at3 = Math.min(row + 3, last) * left.cols() + from;
        DoubleVector sum0 = DoubleVector.zero(LANES);
        DoubleVector sum1 = sum0;
        DoubleVector sum2 = sum0;
        DoubleVector sum3 = sum0;
        int whole = LANES.loopBound(length);
        for (int k = 0; k < whole; k += LANES.length()) {
            DoubleVector factor = DoubleVector.fromArray(LANES, column, at + k);
            DoubleVector x0 = DoubleVector.fromArray(LANES, cells, at0 + k);
            DoubleVector x1 = DoubleVector.fromArray(LANES, cells, at1 + k);
            DoubleVector x2 = DoubleVector.fromArray(LANES, cells, at2 + k);
            DoubleVector x3 = DoubleVector.fromArray(LANES, cells, at3 + k);
            if (square) {
                sum0 = x0.mul(x0).fma(factor, sum0);
                sum1 = x1.mul(x1).fma(factor, sum1);
                sum2 = x2.mul(x2).fma(factor, sum2);
                sum3 = x3.mul(x3).fma(factor, sum3);
            } else {
                sum0 = x0.fma(factor, sum0);
                sum1 = x1.fma(factor, sum1);
                sum2 = x2.fma(factor, sum2);
                sum3 = x3.fma(factor, sum3);
            }
        }
        sum0.intoArray(lanes, 0);
        sum1.intoArray(lanes, LANES.length());
        sum2.intoArray(lanes, 2 * LANES.length());
        sum3.intoArray(lanes, 3 * LANES.length());
        int rest = length - whole;
        dots[0] = total(lanes, 0) + dot(cells, at0 + whole, column, at + whole, rest, square);
        dots[1] = total(lanes, 1) + dot(cells, at1 + whole, column, at + whole, rest, square);
        dots[2] = total(lanes, 2) + dot(cells, at2 + whole, column, at + whole, rest, square);
        dots[3] = total(lanes, 3) + dot(cells, at3 + whole, column, at + whole, rest, square);
    }

    /** In a fixed order. That of {@code reduceLanes} changes when the method is compiled, and a replay needs the same bits. */
    private static double total(double[] lanes, int vector) {
        double sum = 0;
        for (int lane = 0; lane < LANES.length(); lane++) {
            sum += lanes[vector * LANES.length() + lane];
        }
        return sum;
    }

    private static double dot(double[] left, int leftAt, double[] right, int rightAt, int length, boolean square) {
        double sum = 0;
        for (int k = 0; k < length; k++) {
            double x = left[leftAt + k];
            sum += (square ? x * x : x) * right[rightAt + k];
        }
        return sum;
    }
}
