package org.larkspur.site.source;

import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.DoubleSummaryStatistics;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Looks among a file's last rows for one that has the sums or the means of those above them, whatever it is called. */
final class LastRows {
    /** How far apart, as a share, two programs' sums of the same numbers may be. */
    static final double ARITHMETIC = 1e-11;

    private static final int KEPT = 10;
    private static final double MOST_CHANCE = 1e-5;

    private static final class Row {
        final double[] numbers;
        final long line;

        Row(double[] numbers, long line) {
            this.numbers = numbers;
            this.line = line;
        }
    }

    private final int[] numeric;
    private final Deque<Row> last = new ArrayDeque<>();
    private final DoubleSummaryStatistics[] above;

    /** @param numeric the positions in a row of its numbers */
    LastRows(int[] numeric) {
        this.numeric = numeric;
        this.above = Stream.generate(DoubleSummaryStatistics::new)
                .limit(numeric.length)
                .toArray(DoubleSummaryStatistics[]::new);
    }

    void add(double[] cells, long line) {
        double[] numbers = last.size() == KEPT ? countOldest() : new double[numeric.length];
        for (int n = 0; n < numbers.length; n++) {
            numbers[n] = cells[numeric[n]];
        }
        last.add(new Row(numbers, line));
    }

    private double[] countOldest() {
        double[] numbers = last.remove().numbers;
        for (int n = 0; n < numbers.length; n++) {
            if (Double.isFinite(numbers[n])) {
                above[n].accept(numbers[n]);
            }
        }
        return numbers;
    }

    /** Its line, once all the rows have been added. */
    OptionalLong firstSummary() {
        for (; !last.isEmpty(); countOldest()) {
            for (Row row : last) {
                if (chanceOf(row.numbers) < MOST_CHANCE) {
                    return OptionalLong.of(row.line);
                }
            }
        }
        return OptionalLong.empty();
    }

    /**
     * That a borrower comes so close, or 1 unless each number is its column's sum or mean. Columns may depend on each other, so
     * only the two closest count.
     */
    private double chanceOf(double[] numbers) {
        double least = 1;
        double second = 1;
        for (int n = 0; n < numbers.length; n++) {
            DoubleSummaryStatistics column = above[n];
            if (Double.isNaN(numbers[n]) || column.getCount() < Totals.FEWEST_TERMS) {
                continue;
            }
            double slack = lastDigit(numbers[n]) / 2 + ARITHMETIC * Math.abs(numbers[n]);
            double mean = column.getAverage();
            boolean isSum = Math.abs(numbers[n] - column.getSum()) <= slack
                    && numbers[n] != column.getMax()
                    && numbers[n] != column.getMin();
            if (Double.isInfinite(numbers[n]) || !(isSum || Math.abs(numbers[n] - mean) <= slack)) {
                return 1;
            }
            double spread = Math.min(column.getMax() - mean, mean - column.getMin());
            double chance = numbers[n] == 0 || spread <= 0 ? 1 : 2 * slack / spread;
            second = Math.min(second, Math.max(least, chance));
            least = Math.min(least, chance);
        }
        return least * second;
    }

    /** 0.01 for 12.25, and 1 for any whole number. */
    static double lastDigit(double number) {
        return Double.isFinite(number)
                ? Math.pow(
                        10,
                        -Math.max(
                                0,
                                BigDecimal.valueOf(number).stripTrailingZeros().scale()))
                : 1;
    }
}
