package org.larkspur.kernels.scan;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;

/** What each kernel of the scan computes, in plain loops over a plain matrix. */
final class ScalarTwins {
    private ScalarTwins() {}

    static double[] rowProducts(double[][] cells, int[] rows, int count, double[] weights) {
        double[] out = new double[count];
        for (int i = 0; i < count; i++) {
            for (int col = 0; col < cells[0].length; col++) {
                out[i] += cells[rows[i]][col] * weights[col];
            }
        }
        return out;
    }

    static double[] columnProducts(double[][] cells, int[] rows, int count, double[] weights) {
        double[] sums = new double[cells[0].length];
        for (int i = 0; i < count; i++) {
            for (int col = 0; col < sums.length; col++) {
                sums[col] += cells[rows[i]][col] * weights[i];
            }
        }
        return sums;
    }

    static double[] map(UnaryOp function, double[] in) {
        return Arrays.stream(in).map(function::apply).toArray();
    }

    static double[] zip(BinaryOp function, double[] left, double[] right) {
        return IntStream.range(0, left.length)
                .mapToDouble(i -> function.apply(left[i], right[i]))
                .toArray();
    }

    static double[] column(double[][] cells, int[] rows, int count, int col) {
        return Arrays.stream(rows, 0, count).mapToDouble(row -> cells[row][col]).toArray();
    }

    static long unequalPairs(double[] column, double shift, double[] weights) {
        int half = column.length / 2;
        long pairs = 0;
        for (int i = 0; i < half; i++) {
            double first = (column[i] - shift) * weights[i];
            double second = (column[half + i] - shift) * weights[half + i];
            pairs += Math.abs(first - second) > UnequalPairs.CLEARLY * Math.abs(first) ? 1 : 0;
        }
        return pairs;
    }

    static double massBeyond(int largest, double[] column, double shift, double[] weights) {
        double[] terms = new double[column.length];
        Arrays.setAll(terms, row -> Math.abs((column[row] - shift) * weights[row]));
        if (largest > 0) {
            Arrays.sort(terms);
        }
        return Arrays.stream(terms).limit(Math.max(0, terms.length - largest)).reduce(0, Double::sum);
    }
}
