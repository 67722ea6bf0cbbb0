package org.larkspur.ingest;

import java.math.BigDecimal;

/** The sum, mean and other statistics of one column in a run of rows. */
final class RunStatistics {
    /** How far apart, as a share, two programs' sums of the same numbers may be. */
    static final double ARITHMETIC = 1e-11;

    private long count;
    private double sum;
    private double first;
    private double squares;
    private double min = Double.POSITIVE_INFINITY;
    private double max = Double.NEGATIVE_INFINITY;

    void add(double cell) {
        if (Double.isFinite(cell)) {
            first = count++ == 0 ? cell : first;
            sum += cell;
            squares += (cell - first) * (cell - first);
            min = Math.min(min, cell);
            max = Math.max(max, cell);
        }
    }

    long count() {
        return count;
    }

    double sum() {
        return sum;
    }

    double mean() {
        return sum / count;
    }

    double deviation() {
        return Math.sqrt(Math.max(0, squares - count * (mean() - first) * (mean() - first)) / (count - 1));
    }

    boolean isExtreme(double number) {
        return number == min || number == max;
    }

    boolean isOutside(double number) {
        return number < min || number > max;
    }

    /** Roughly, the chance that a cell comes this close to a given number in the thick of the column. */
    double chanceWithin(double distance) {
        double spread = Math.min(2 * deviation(), Math.min(max - mean(), mean() - min));
        return spread > 0 ? Math.min(1, 2 * distance / spread) : 1;
    }

    /** Whether a number is that statistic, to the digits that it shows. */
    static boolean shows(double number, double statistic) {
        double miss = Math.abs(number - statistic) - ARITHMETIC * Math.abs(number);
        return miss <= 0.5 && (miss <= 0.005 || number == Math.rint(10 * number) / 10) && miss <= lastDigit(number) / 2;
    }

    /** Each term may have been rounded to the digits that the total shows. */
    static boolean isSum(double total, double sum, long terms) {
        double miss = Math.abs(total - sum) - ARITHMETIC * Math.abs(sum);
        return miss <= Subtotals.slack(sum, terms) && miss <= lastDigit(total) * Math.sqrt((double) terms);
    }

    /** 0.01 for 12.25, and 1 for any whole number. */
    static double lastDigit(double number) {
        return Double.isFinite(number) && number != Math.rint(number)
                ? Math.pow(10, -BigDecimal.valueOf(number).stripTrailingZeros().scale())
                : 1;
    }
}
