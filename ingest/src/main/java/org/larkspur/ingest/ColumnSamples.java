package org.larkspur.ingest;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.larkspur.ingest.SummaryRows.Row;

/** How common a value is in each column of a file's first rows. It may be asked only once they have all been read. */
final class ColumnSamples {
    private final List<Row> rows;
    private final Map<Integer, double[]> cells = new HashMap<>();
    private final Map<Integer, Double> repeats = new HashMap<>();

    ColumnSamples(List<Row> rows) {
        this.rows = rows;
    }

    int size(int column) {
        return cellsOf(column).length;
    }

    /** The chance that two of the column's cells are equal, as round amounts often are. */
    double repeats(int column) {
        return repeats.computeIfAbsent(column, _ -> {
            double[] sorted = cellsOf(column);
            double pairs = 0;
            for (int at = 1, equal = 0; at < sorted.length; at++) {
                equal = sorted[at] == sorted[at - 1] ? equal + 1 : 0;
                pairs += equal;
            }
            return sorted.length == 0 ? 1 : 2 * pairs / sorted.length / sorted.length;
        });
    }

    /** The share of the cells that have this value, not counting so many of them. */
    double shareEqual(int column, double value, int own) {
        double[] sorted = cellsOf(column);
        return (below(sorted, Math.nextUp(value)) - below(sorted, value) - own) / (sorted.length + 1.0);
    }

    double shareAsLarge(int column, double value) {
        double[] sorted = cellsOf(column);
        int smaller = below(sorted, Math.abs(value)) - below(sorted, Math.nextUp(-Math.abs(value)));
        return Math.max(1, sorted.length - smaller) / (sorted.length + 1.0);
    }

    private double[] cellsOf(int column) {
        return cells.computeIfAbsent(column, _ -> sorted(rows, column));
    }

    static double[] sorted(List<Row> rows, int column) {
        return rows.stream()
                .mapToDouble(row -> row.numbers[column])
                .filter(Double::isFinite)
                .sorted()
                .toArray();
    }

    private static int below(double[] sorted, double value) {
        int from = 0;
        for (int to = sorted.length; from < to; ) {
            int middle = (from + to) >>> 1;
            if (sorted[middle] < value) {
                from = middle + 1;
            } else {
                to = middle;
            }
        }
        return from;
    }
}
