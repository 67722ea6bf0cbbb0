package org.larkspur.ingest;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.ingest.RunSums.Match;
import org.larkspur.ingest.Subtotals.Place;

/**
 * Looks for subtotals without labels in the columns of a file, a stretch of rows at a time and on all the cores. {@link Subtotals}
 * finds those that run through a column, however round or far apart. {@link RunSums} finds those in any part of one.
 */
final class SubtotalSearch {
    /** Matches are believed if they are less likely than this in a file without subtotals. */
    private static final double FALSE_ALARMS = 1e-4;

    /** The same for exact sums among a column's largest cells, where a lone subtotal would be. */
    private static final double FALSE_DOUBTS = 3e-3;

    private static final int STRETCH_CELLS = 1 << 20;
    private static final int FEWEST_STRETCH_ROWS = 256;
    private static final int MOST_STRETCH_ROWS = 1 << 14;

    private final int width;
    private final int stretchRows;
    private final List<Searched> columns;
    private final double[] rows;
    private final long[] lines;
    private final RowGaps gaps;
    private int filled;
    private long stretches;

    /** Where a subtotal stands, and for how many rows. */
    private record Run(long line, Place place, int terms) {
        static Run of(Match match) {
            return new Run(match.line(), match.place(), match.terms());
        }
    }

    /** One column. Each stretch is searched with the one before it, so that a run may lie across the two. */
    private final class Searched {
        final int position;
        final List<Subtotals> cuts =
                Stream.of(Place.values()).map(Subtotals::new).toList();
        final LargestCells largest = new LargestCells();
        double[] earlier = {};
        long[] earlierLines = {};
        double repeats;
        double leastChance = 1;
        long lineOfLeast;

        Searched(int position) {
            this.position = position;
        }

        RunSums search() {
            int count = earlier.length;
            double[] cells = Arrays.copyOf(earlier, count + filled);
            long[] where = Arrays.copyOf(earlierLines, count + filled);
            for (int row = 0; row < filled; row++) {
                cells[count] = rows[row * width + position];
                where[count] = lines[row];
                count += Totals.counts(cells[count]);
            }
            for (Subtotals groups : cuts) {
                for (int at = earlier.length; at < count; at++) {
                    groups.add(cells[at], where[at]);
                }
            }
            largest.add(cells, where, count);
            earlierLines = Arrays.copyOfRange(where, earlier.length, count);
            earlier = Arrays.copyOfRange(cells, earlier.length, count);
            RunSums sums = new RunSums(cells, where, count);
            repeats = count == earlier.length ? sums.repeatsNear(0) : repeats;
            return sums;
        }

        void note(long line, double chance) {
            if (chance < leastChance) {
                leastChance = chance;
                lineOfLeast = line;
            }
        }
    }

    /** @param numeric the positions in a row of the columns to search */
    SubtotalSearch(int[] numeric, int width) {
        this.width = width;
        this.stretchRows = Math.clamp(STRETCH_CELLS / width, FEWEST_STRETCH_ROWS, MOST_STRETCH_ROWS);
        this.columns = IntStream.of(numeric).mapToObj(Searched::new).toList();
        this.rows = new double[stretchRows * width];
        this.lines = new long[stretchRows];
        this.gaps = new RowGaps(width, 4 * stretchRows);
    }

    void add(double[] cells, long line) {
        System.arraycopy(cells, 0, rows, filled * width, width);
        lines[filled] = line;
        gaps.add(cells, line);
        if (++filled == stretchRows) {
            searchStretch();
        }
    }

    private void searchStretch() {
        List<RunSums> sums = columns.parallelStream().map(Searched::search).toList();
        Map<Run, List<Match>> byRun =
                sums.stream().flatMap(each -> each.matches().stream()).collect(Collectors.groupingBy(Run::of));
        ToDoubleFunction<Match> chanceOf =
                match -> match.chance() * gaps.chanceOf(match.line()) * chanceOfSecond(match, byRun.get(Run.of(match)));
        for (Place place : Place.values()) {
            for (int k = 1; (1 << k) <= 2 * stretchRows; k++) {
                weigh(sums, place, k, chanceOf);
            }
        }
        filled = 0;
        stretches++;
    }

    /** Each column with a cell that is large enough had its chance of a match. */
    private void weigh(List<RunSums> sums, Place place, int k, ToDoubleFunction<Match> chanceOf) {
        long tried = sums.stream().filter(each -> each.tried(place, k)).count();
        for (int at = 0; at < sums.size() && tried > 0; at++) {
            Searched column = columns.get(at);
            if (!sums.get(at).matches().isEmpty()) {
                sums.get(at)
                        .finding(place, k, chanceOf)
                        .ifPresent(found -> column.note(found.line(), found.chance() * tried));
            }
        }
    }

    /** That the same rows add up in another column too, which is no multiple of this one. */
    private double chanceOfSecond(Match match, List<Match> ofSameRows) {
        return ofSameRows.stream()
                .filter(other -> Math.abs(other.share() - match.share()) > 0.01 * Math.abs(match.share()))
                .mapToDouble(other -> other.chance() * (columns.size() - 1))
                .reduce(1, Math::min);
    }

    /** The line of the first subtotal that was found in the n-th of the columns, once all the rows have been added. */
    OptionalLong firstLine(int n) {
        if (filled > 0) {
            searchStretch();
        }
        Searched column = columns.get(n);
        OptionalLong throughout = column.cuts.stream()
                .flatMapToLong(cut -> cut.firstLine(column.repeats).stream())
                .findFirst();
        return throughout.isEmpty() && column.leastChance * Math.max(1, stretches) < FALSE_ALARMS
                ? OptionalLong.of(column.lineOfLeast)
                : throughout;
    }

    /** After {@link #firstLine}: that of a cell which may be a subtotal, though chance could explain it. */
    OptionalLong firstDoubtfulLine(int n) {
        return columns.get(n).largest.firstLine(FALSE_DOUBTS / columns.size());
    }
}
