package org.larkspur.ingest;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.larkspur.algebra.catalog.Column;

/** Adds up a file's numbers, to tell a line of totals from a borrower. */
final class Totals {
    /** The cells may be rounded for show, and their total not. */
    static final double ROUNDED_FOR_SHOW = 1e-3;

    /** Without a label the numbers alone must leave no doubt: many of them, and a close match. */
    private static final double TOLERANCE = 1e-6;

    static final int FEWEST_TERMS = 10;
    private static final long INFINITY = Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);

    private final List<FormatReader.Field> fields;
    private final int[] numeric;
    private final double[] sums;
    private final double[] largest;
    private final double[] runnerUp;
    private final long[] lineOfLargest;
    private final long[] terms;
    private final SubtotalSearch subtotals;
    private final SummaryRows summaries;
    private final long[] gaps;
    private final boolean keyed;
    private final boolean counted;
    private final String unit;

    /**
     * @param keyed whether the rows have keys, which a subtotal would lack
     * @param counted whether the owner has stated their number, which a total would exceed
     * @param hasLabels whether any row may have a label
     * @param unit what a place in the file counts: lines or rows
     */
    Totals(List<FormatReader.Field> fields, boolean keyed, boolean counted, boolean hasLabels, String unit) {
        this.counted = counted;
        this.unit = unit;
        this.fields = fields;
        this.numeric = IntStream.range(0, fields.size())
                .filter(at -> fields.get(at).kind() == Column.Kind.NUMBER)
                .toArray();
        this.sums = new double[fields.size()];
        this.largest = new double[fields.size()];
        this.runnerUp = new double[fields.size()];
        this.lineOfLargest = new long[fields.size()];
        this.terms = new long[fields.size()];
        this.subtotals = keyed || counted || numeric.length == 0 ? null : new SubtotalSearch(numeric, fields.size());
        this.summaries =
                counted || (keyed && !hasLabels) || numeric.length == 0 ? null : new SummaryRows(numeric, keyed);
        this.keyed = keyed;
        this.gaps = new long[fields.size()];
    }

    /** @param labelled whether the row has words that are new to their column */
    void add(double[] cells, long line, boolean labelled) {
        for (int at : numeric) {
            int counts = counts(cells[at]);
            sums[at] += Double.longBitsToDouble(Double.doubleToRawLongBits(cells[at]) & -counts);
            terms[at] += counts;
            if (Math.abs(cells[at]) > runnerUp[at]) {
                rank(at, cells[at], line);
            }
        }
        if (subtotals != null) {
            subtotals.add(cells, line);
        }
        if (summaries != null) {
            summaries.add(cells, line, labelled || (!keyed && firstGapsIn(cells) > 0));
            for (int at = 0; at < gaps.length; at++) {
                gaps[at] += Double.isNaN(cells[at]) ? 1 : 0;
            }
        }
    }

    /** How many cells a row lacks that all those above it have. */
    int firstGapsIn(double[] cells) {
        int first = 0;
        for (int at = 0; at < gaps.length; at++) {
            first += gaps[at] == 0 && Double.isNaN(cells[at]) ? 1 : 0;
        }
        return first;
    }

    /** Whether the other rows have so many gaps that some row might lack all its numbers, as these do. */
    boolean gapsExplain(long emptyRows, long rows) {
        double others = (double) (rows - emptyRows);
        return IntStream.of(numeric)
                        .mapToDouble(at -> (gaps[at] - emptyRows) / others)
                        .reduce(others, (expected, share) -> expected * share)
                > 0.01;
    }

    /** 1 unless the cell is zero or missing. A branch on that would be mispredicted. */
    static int counts(double cell) {
        long size = Double.doubleToRawLongBits(cell) & Long.MAX_VALUE;
        return (int) ((-size & (size - INFINITY - 1)) >>> 63);
    }

    private void rank(int at, double value, long line) {
        runnerUp[at] = Math.min(Math.abs(value), Math.abs(largest[at]));
        if (Math.abs(value) > Math.abs(largest[at])) {
            largest[at] = value;
            lineOfLargest[at] = line;
        }
    }

    /** Whether some cell is over three times as large as the many above it. */
    boolean isFarExceededBy(double[] cells) {
        return IntStream.of(numeric)
                .anyMatch(at -> terms[at] >= FEWEST_TERMS && Math.abs(cells[at]) > 3 * Math.abs(largest[at]));
    }

    /** Whether every number of a line is the sum of its column, and one of them of at least so many smaller terms. */
    boolean areIn(double[] cells, int fewestTerms) {
        return IntStream.of(numeric)
                        .allMatch(at -> Double.isNaN(cells[at]) || RunStatistics.isSum(cells[at], sums[at], terms[at]))
                && IntStream.of(numeric)
                        .anyMatch(at -> Math.abs(cells[at]) > Math.abs(largest[at]) && terms[at] >= fewestTerms);
    }

    /** Wherever it stands, and whatever it is called, a total is as large as the rest of its column together. */
    void requireNone(long rows) throws ImportException {
        if (counted) {
            return;
        }
        for (int n = 0; n < numeric.length; n++) {
            int at = numeric[n];
            double size = Math.abs(largest[at]);
            if (terms[at] > Math.max(FEWEST_TERMS, rows / 2)
                    && size > 3 * runnerUp[at]
                    && Math.abs(sums[at] - 2 * largest[at]) < TOLERANCE * size) {
                throw new ImportException(
                        "%s %d looks like a line of totals: in column '%s' it has the sum of all the others. Delete it or, if it is a borrower, %s"
                                .formatted(
                                        unit, lineOfLargest[at], fields.get(at).name(), Format.adviceToStateRows()));
            }
            if (subtotals != null) {
                requireNoSubtotal(subtotals.firstLine(n), at);
            }
        }
        OptionalLong summary = summaries == null ? OptionalLong.empty() : summaries.firstSummary();
        if (summary.isPresent()) {
            throw maybeSummary(summary.getAsLong());
        }
        for (int n = 0; subtotals != null && n < numeric.length; n++) {
            requireNoSubtotal(subtotals.firstDoubtfulLine(n), numeric[n]);
        }
    }

    private void requireNoSubtotal(OptionalLong line, int at) throws ImportException {
        if (line.isPresent()) {
            throw new ImportException(
                    "%s %d looks like the first of several subtotals: in column '%s' each has the sum of the %ss beside it. Delete them or, if they are borrowers, give every row a 'key', or %s"
                            .formatted(
                                    unit, line.getAsLong(), fields.get(at).name(), unit, Format.adviceToStateRows()));
        }
    }

    ImportException maybeSummary(long line) {
        return new ImportException(
                "%s %d looks like a line of totals, subtotals, averages or the like. Delete such lines or, if it is a borrower, %s"
                        .formatted(unit, line, Format.adviceToStateRows()));
    }
}
