package org.larkspur.ingest;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;

/**
 * Looks for a row whose numbers are statistics of the rows beside it, whatever it is called. It keeps a file's first rows, where the
 * first group's summary would be, and its last. A match counts if it is unlikely even after all the tries of its kind. Few rows have a
 * label, so those need less evidence than the others.
 */
final class SummaryRows {
    private static final int FIRST_CELLS = 1 << 20;
    private static final int MOST_FIRST_ROWS = 1 << 16;
    private static final int LAST_ROWS = 10;
    private static final int LABELS_FOLLOWED = 64;
    private static final int CELLS_BESIDE_A_LABEL = 1 << 12;
    private static final double MOST_CHANCE = 5e-4;

    /** A line with a key is a loan, unless it has a label and its numbers leave no real doubt. */
    private static final double MOST_CHANCE_WITH_A_KEY = 5e-5;

    /** The tries that a row without a label counts for. */
    private static final int UNLABELLED = 10;

    static final class Row {
        final double[] numbers;
        final long line;
        final boolean labelled;

        Row(double[] numbers, long line, boolean labelled) {
            this.numbers = numbers;
            this.line = line;
            this.labelled = labelled;
        }
    }

    private final int[] numeric;
    private final boolean keyed;
    private final int mostFirst;
    private final List<Row> first = new ArrayList<>();
    private final Deque<Row> last = new ArrayDeque<>();
    private final ColumnSamples samples = new ColumnSamples(first);
    private final RowRun aboveLast;

    /** @param numeric the positions in a row of its numbers */
    SummaryRows(int[] numeric, boolean keyed) {
        this.keyed = keyed;
        this.numeric = numeric;
        this.mostFirst = Math.min(MOST_FIRST_ROWS, FIRST_CELLS / numeric.length);
        this.aboveLast = new RowRun(numeric.length, mostFirst, samples);
    }

    /** @param labelled whether it has words or a gap that the rows above it do not */
    void add(double[] cells, long line, boolean labelled) {
        Row row = new Row(new double[numeric.length], line, labelled);
        for (int n = 0; n < numeric.length; n++) {
            row.numbers[n] = cells[numeric[n]];
        }
        if (first.size() < mostFirst) {
            first.add(row);
        }
        if (last.size() == LAST_ROWS) {
            aboveLast.add(last.remove());
        }
        last.add(row);
    }

    /** Its line, once all the rows have been added. */
    OptionalLong firstSummary() {
        long line = Math.min(Math.min(ofAllAbove(), besideALabel()), atTheEnd());
        return line == Long.MAX_VALUE ? OptionalLong.empty() : OptionalLong.of(line);
    }

    private long ofAllAbove() {
        RowRun above = new RowRun(numeric.length, mostFirst, samples);
        long labels = 0;
        for (Row row : first) {
            boolean followed = row.labelled && ++labels <= LABELS_FOLLOWED;
            if (isSummary(row, above, followed, followed ? labels : UNLABELLED * (above.rows() + 1))) {
                return row.line;
            }
            above.add(row);
        }
        return Long.MAX_VALUE;
    }

    private long besideALabel() {
        long labels = first.stream().filter(row -> row.labelled).count();
        if (!first.isEmpty() && summarizes(first.getFirst(), first.subList(1, first.size()), 1)) {
            return first.getFirst().line;
        }
        int reach = CELLS_BESIDE_A_LABEL / numeric.length;
        for (int at = 1, followed = 0; at < first.size() && followed < LABELS_FOLLOWED; at++) {
            Row row = first.get(at);
            if (row.labelled) {
                followed++;
                if (summarizes(row, first.subList(Math.max(0, at - reach), at).reversed(), labels)
                        || summarizes(row, first.subList(at + 1, Math.min(first.size(), at + 1 + reach)), labels)) {
                    return row.line;
                }
            }
        }
        return Long.MAX_VALUE;
    }

    /** A group most likely ends at the next label. */
    private boolean summarizes(Row row, List<Row> beside, long rowsTried) {
        RowRun run = new RowRun(numeric.length, mostFirst, samples);
        long ends = 0;
        for (int length = 1; length <= beside.size(); length++) {
            run.add(beside.get(length - 1));
            boolean atLabel = (length == beside.size() || beside.get(length).labelled) && ++ends <= LABELS_FOLLOWED;
            long tries = rowsTried * (atLabel ? ends : (long) UNLABELLED * length);
            if (isSummary(row, run, row.labelled && atLabel, tries)) {
                return true;
            }
        }
        return false;
    }

    /** Several lines may close a table, and each is about the rows above them all. */
    private long atTheEnd() {
        long labels = last.stream().filter(row -> row.labelled).count();
        for (; !last.isEmpty(); aboveLast.add(last.remove())) {
            for (Row row : last) {
                if (isSummary(row, aboveLast, row.labelled, row.labelled ? labels : UNLABELLED * LAST_ROWS / 2)) {
                    return row.line;
                }
            }
        }
        return Long.MAX_VALUE;
    }

    private boolean isSummary(Row row, RowRun run, boolean anyStatistic, long tries) {
        return (row.labelled || !keyed)
                && run.chanceOf(row, anyStatistic) * tries < (keyed ? MOST_CHANCE_WITH_A_KEY : MOST_CHANCE);
    }
}
