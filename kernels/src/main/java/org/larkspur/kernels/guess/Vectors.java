package org.larkspur.kernels.guess;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;
import org.larkspur.algebra.Matrix;

/** Arithmetic on single vectors, which gives the same bits before and after it is compiled. */
final class Vectors {
    private static final VectorSpecies<Double> SPECIES = DoubleVector.SPECIES_PREFERRED;
    private static final int LANES = SPECIES.length();

    private Vectors() {}

    /** Over the length of {@code left}. The other may be longer. */
    static double dot(double[] left, double[] right) {
        DoubleVector even = DoubleVector.zero(SPECIES);
        DoubleVector odd = even;
        int at = 0;
        for (; at <= left.length - 2 * LANES; at += 2 * LANES) {
            even = DoubleVector.fromArray(SPECIES, left, at).fma(DoubleVector.fromArray(SPECIES, right, at), even);
            odd = DoubleVector.fromArray(SPECIES, left, at + LANES)
                    .fma(DoubleVector.fromArray(SPECIES, right, at + LANES), odd);
        }
        DoubleVector both = even.add(odd);
        double sum = 0;
        for (int lane = 0; lane < LANES; lane++) {
            sum += both.lane(lane);
        }
        for (; at < left.length; at++) {
            sum += left[at] * right[at];
        }
        return sum;
    }

    static double norm(double[] vector) {
        return Math.sqrt(dot(vector, vector));
    }

    static double distance(double[] from, double[] to) {
        double squares = 0;
        for (int i = 0; i < from.length; i++) {
            squares += (to[i] - from[i]) * (to[i] - from[i]);
        }
        return Math.sqrt(squares);
    }

    /** Over the length of {@code term}. The sum may be longer. */
    static void addTo(double[] sum, double factor, double[] term) {
        for (int i = 0; i < term.length; i++) {
            sum[i] += factor * term[i];
        }
    }

    static void scale(double[] vector, double factor) {
        for (int i = 0; i < vector.length; i++) {
            vector[i] *= factor;
        }
    }

    /** Takes the part along a unit vector out of {@code vector}, and returns its signed length. */
    static double remove(double[] vector, double[] unit) {
        double part = dot(unit, vector);
        addTo(vector, -part, unit);
        return part;
    }

    /** The index of the first of the longest vectors. */
    static int longest(List<double[]> vectors) {
        int longest = 0;
        double most = 0;
        for (int i = 0; i < vectors.size(); i++) {
            double square = dot(vectors.get(i), vectors.get(i));
            if (square > most) {
                most = square;
                longest = i;
            }
        }
        return longest;
    }

    static double largestNorm(List<double[]> vectors) {
        return vectors.isEmpty() ? 0 : norm(vectors.get(longest(vectors)));
    }

    static boolean isFinite(Matrix matrix) {
        for (double cell : matrix.values()) {
            if (!Double.isFinite(cell)) {
                return false;
            }
        }
        return true;
    }

    static double[] row(Matrix matrix, int row) {
        return Arrays.copyOfRange(matrix.values(), row * matrix.cols(), (row + 1) * matrix.cols());
    }

    static List<double[]> rows(Matrix matrix) {
        return IntStream.range(0, matrix.rows())
                .mapToObj(row -> row(matrix, row))
                .toList();
    }

    static List<double[]> rows(Matrix matrix, List<Integer> chosen) {
        return chosen.stream().map(row -> row(matrix, row)).toList();
    }

    static Matrix stack(List<double[]> rows, int cols) {
        double[] cells = new double[rows.size() * cols];
        for (int row = 0; row < rows.size(); row++) {
            System.arraycopy(rows.get(row), 0, cells, row * cols, cols);
        }
        return new Matrix(rows.size(), cols, cells);
    }
}
