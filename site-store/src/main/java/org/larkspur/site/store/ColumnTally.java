package org.larkspur.site.store;

import org.larkspur.gate.view.ColumnStatistics;

/**
 * Gathers {@link ColumnStatistics} in one pass. Each block is summed about the mean so far, so that a large mean costs
 * the deviation no digits.
 */
final class ColumnTally {
    private double min = Double.POSITIVE_INFINITY;
    private double max = Double.NEGATIVE_INFINITY;
    private double mean;
    private double squares;
    private long finite;
    private long nonZero;
    private long nonFinite;

    /** Adds the cells at {@code from}, {@code from + stride} and so on, below {@code to}. */
    void add(double[] cells, int from, int to, int stride) {
        double sum = 0;
        double sumOfSquares = 0;
        for (int i = from; i < to; i += stride) {
            double value = cells[i];
            nonZero += value != 0 ? 1 : 0;
            if (!Double.isFinite(value)) {
                nonFinite++;
                continue;
            }
            if (finite++ == 0) {
                mean = value;
            }
            if (value < min) {
                min = value;
            }
            if (value > max) {
                max = value;
            }
            double offset = value - mean;
            sum += offset;
            sumOfSquares += offset * offset;
        }
        if (finite > 0) {
            mean += sum / finite;
            squares += sumOfSquares - sum * (sum / finite);
        }
    }

    /** Adds so many other rows, of which only their statistics are known. */
    void add(ColumnStatistics other, long rows) {
        long before = finite;
        long more = rows - other.nonFinite();
        nonZero += other.nonZero();
        nonFinite += other.nonFinite();
        if (more > 0) {
            finite += more;
            min = Math.min(min, other.min());
            max = Math.max(max, other.max());
            double step = other.mean() - mean;
            double share = (double) more / finite;
            mean += step * share;
            squares += other.deviation() * other.deviation() * more + before * share * step * step;
        }
    }

    ColumnStatistics statistics() {
        if (finite == 0) {
            return new ColumnStatistics(0, 0, 0, 0, nonZero, nonFinite);
        }
        // Cells near the largest double overflow the sums. The range still bounds both figures.
        double middle = Double.isFinite(mean) ? mean : min / 2 + max / 2;
        double deviation = Double.isFinite(squares) ? Math.sqrt(Math.max(0, squares) / finite) : max / 2 - min / 2;
        return new ColumnStatistics(min, max, middle, deviation, nonZero, nonFinite);
    }
}
