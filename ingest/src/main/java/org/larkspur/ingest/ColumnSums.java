package org.larkspur.ingest;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import org.larkspur.algebra.catalog.Column;

/** Adds up a file's numbers as its rows go by, to check a line that may be their total. */
final class ColumnSums {
    /** How far apart, as a share, two programs' sums of the same numbers may be. */
    private static final double ARITHMETIC = 1e-11;

    /** The cells may be rounded for show, and their total not. */
    private static final double ROUNDED_FOR_SHOW = 1e-3;

    private static final long INFINITY = Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);

    private final int[] numeric;
    private final double[] sums;
    private final double[] largest;
    private final long[] terms;

    ColumnSums(List<FormatReader.Field> fields) {
        this.numeric = IntStream.range(0, fields.size())
                .filter(at -> fields.get(at).kind() == Column.Kind.NUMBER)
                .toArray();
        this.sums = new double[fields.size()];
        this.largest = new double[fields.size()];
        this.terms = new long[fields.size()];
    }

    void add(double[] cells) {
        for (int at : numeric) {
            int counts = counts(cells[at]);
            double term = Double.longBitsToDouble(Double.doubleToRawLongBits(cells[at]) & -counts);
            sums[at] += term;
            terms[at] += counts;
            largest[at] = Math.max(largest[at], Math.abs(term));
        }
    }

    /** 1 unless the cell is zero, missing or infinite. A branch on that would be mispredicted. */
    private static int counts(double cell) {
        long size = Double.doubleToRawLongBits(cell) & Long.MAX_VALUE;
        return (int) ((-size & (size - INFINITY)) >>> 63);
    }

    /** Whether some number of a line is the sum of its column, which has at least so many smaller terms. */
    boolean anyIsIn(double[] cells, int fewestTerms) {
        for (int at : numeric) {
            if (Math.abs(cells[at]) > largest[at] && terms[at] >= fewestTerms && isSum(cells[at], at)) {
                return true;
            }
        }
        return false;
    }

    /** The same, and each of its other numbers is a sum too. */
    boolean areIn(double[] cells, int fewestTerms) {
        return anyIsIn(cells, fewestTerms)
                && IntStream.of(numeric).allMatch(at -> Double.isNaN(cells[at]) || isSum(cells[at], at));
    }

    /** Each term may have been rounded to the digits that the total shows. */
    private boolean isSum(double total, int at) {
        double miss = Math.abs(total - sums[at]) - ARITHMETIC * Math.abs(sums[at]);
        return miss <= ROUNDED_FOR_SHOW * Math.abs(sums[at])
                && miss <= lastDigit(total) * Math.sqrt((double) terms[at]);
    }

    /** 0.01 for 12.25, and 1 for any whole number. */
    private static double lastDigit(double number) {
        return number == Math.rint(number)
                ? 1
                : Math.pow(10, -BigDecimal.valueOf(number).stripTrailingZeros().scale());
    }
}
