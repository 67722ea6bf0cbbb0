package org.larkspur.ingest;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.larkspur.ingest.SummaryRows.Row;

/** Some consecutive rows, and how likely it is that a borrower's numbers are their sums, means or other statistics. */
final class RowRun {
    private static final int FEWEST_ROWS = 4;

    /** In a shorter run, too many of the cells are an extreme or a median. */
    private static final int FEWEST_RANKED = 20;

    /** A summary may have a few numbers that are no statistic of their own column, such as a weighted mean. With a label, half may be so. */
    private static final int MOST_UNEXPLAINED = 2;

    private static final double NO_MATCH = Double.POSITIVE_INFINITY;

    private final RunStatistics[] columns;
    private final ColumnSamples samples;
    private final List<Row> kept = new ArrayList<>();
    private final int mostKept;
    private Row latest;
    private long rows;

    /** @param mostKept a run of more rows has no median */
    RowRun(int width, int mostKept, ColumnSamples samples) {
        this.columns = Stream.generate(RunStatistics::new).limit(width).toArray(RunStatistics[]::new);
        this.mostKept = mostKept;
        this.samples = samples;
    }

    void add(Row row) {
        for (int n = 0; n < columns.length; n++) {
            columns[n].add(row.numbers[n]);
        }
        if (rows++ < mostKept) {
            kept.add(row);
        }
        latest = row;
    }

    long rows() {
        return rows;
    }

    /**
     * 1 unless most of the row's numbers match. Columns may depend on each other, so only the closest match counts, and the next if all
     * match and its column is no multiple of the first's.
     *
     * @param anyStatistic if not, only sums and means match
     */
    double chanceOf(Row row, boolean anyStatistic) {
        int matched = 0;
        int unexplained = 0;
        int closest = -1;
        double least = 1;
        double second = 1;
        for (int n = 0; n < columns.length && unexplained <= MOST_UNEXPLAINED + (anyStatistic ? matched : 0); n++) {
            if (!Double.isFinite(row.numbers[n])
                    || columns[n].count() < (anyStatistic ? FEWEST_ROWS : Totals.FEWEST_TERMS)) {
                continue;
            }
            double chance = chanceOf(row.numbers[n], n, anyStatistic);
            if (chance == NO_MATCH) {
                unexplained++;
                continue;
            }
            matched++;
            if (closest >= 0 && !areAlike(columns[closest], columns[n])) {
                second = Math.min(second, Math.max(least, chance));
            }
            if (chance < least) {
                least = chance;
                closest = n;
            }
        }
        if (unexplained > (anyStatistic ? matched : Math.min(matched, MOST_UNEXPLAINED))) {
            return 1;
        }
        return unexplained == 0 ? least * second : least * (matched + unexplained);
    }

    private static boolean areAlike(RunStatistics one, RunStatistics other) {
        return Math.abs(Math.abs(one.deviation() * other.mean() / (other.deviation() * one.mean())) - 1) < 0.01;
    }

    private double chanceOf(double number, int n, boolean anyStatistic) {
        RunStatistics column = columns[n];
        if (RunStatistics.isSum(number, column.sum(), column.count())) {
            return column.isOutside(number) && samples.shareAsLarge(n, number) < 1.0 / FEWEST_ROWS
                    ? Math.max(column.chanceWithin(distance(number, column.sum())), samples.repeats(n))
                            * samples.shareAsLarge(n, number)
                    : 1;
        } else if (RunStatistics.shows(number, column.mean())) {
            return chanceOfValue(number, n, 1, column.count());
        } else if (!anyStatistic) {
            return NO_MATCH;
        } else if (column.isExtreme(number) || number == (double) column.count() || isMedian(number, n)) {
            // A borrower's two loans may share a value, and a row's number is the count of those above.
            boolean continues =
                    Math.abs(number - latest.numbers[n]) <= 1 || Math.abs(number - kept.getFirst().numbers[n]) <= 1;
            return continues || column.count() < FEWEST_RANKED
                    ? 1
                    : chanceOfValue(number, n, 2, Math.min(1, (double) column.count() / samples.size(n)));
        }
        return RunStatistics.shows(number, column.deviation()) ? chanceOfValue(number, n, 1, 1) : NO_MATCH;
    }

    /**
     * @param own how many of the column's cells have this value if it is the statistic
     * @param finer how many times as many values the statistic can take as a cell
     */
    private double chanceOfValue(double number, int n, int own, double finer) {
        double chance = columns[n].chanceWithin(distance(number, number));
        return chance > 0.1
                ? 1
                : Math.max(chance, Math.max(samples.shareEqual(n, number, own), samples.repeats(n) / finer));
    }

    private static double distance(double number, double statistic) {
        return Math.max(Math.abs(number - statistic), RunStatistics.lastDigit(number) / 2)
                + RunStatistics.ARITHMETIC * Math.abs(number);
    }

    private boolean isMedian(double number, int n) {
        if (rows > mostKept) {
            return false;
        }
        double slack = RunStatistics.lastDigit(number);
        long below = 0;
        long above = 0;
        for (Row row : kept) {
            below += row.numbers[n] < number - slack ? 1 : 0;
            above += row.numbers[n] > number + slack ? 1 : 0;
        }
        if (2 * Math.max(below, above) > columns[n].count()) {
            return false;
        }
        double[] cells = ColumnSamples.sorted(kept, n);
        double low = cells[(cells.length - 1) / 2];
        double high = cells[cells.length / 2];
        return number == low || number == high || RunStatistics.shows(number, (low + high) / 2);
    }
}
