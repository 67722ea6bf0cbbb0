package org.larkspur.site.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Recognises a row that has another key and some other cells. Two rows are taken for one loan if they agree in any two of the book's
 * most varied columns, and chance does not explain that.
 */
final class Lookalikes {
    private static final int MOST_COLUMNS = 8;
    private static final int MOST_CELLS = 1 << 20;
    private static final int MOST_ROWS = 4096;

    /** The share of honest rows that one pair of columns may mistake for others. They then only count for nothing. */
    private static final double MOST_MISTAKEN = 0.005;

    /** @param chance that two unrelated rows agree in both */
    private record Pair(int one, int other, double chance) {}

    private final int[] fields;
    private final List<Pair> pairs = new ArrayList<>();

    /** The book's first rows show which of these fields vary most. */
    Lookalikes(BookTable book, int[] common) throws IOException {
        int count = (int) Math.min(book.rows(), Math.min(MOST_ROWS, MOST_CELLS / Math.max(1, common.length)));
        double[][] cells = new double[common.length][count];
        try (BookTable.Rows row = book.rowsAs(book, book.allFields())) {
            for (int at = 0; at < count && row.hasRow(); at++, row.skip(1)) {
                for (int column = 0; column < common.length; column++) {
                    cells[column][at] = row.cell(common[column]);
                }
            }
        }
        double[] chances = Arrays.stream(cells)
                .mapToDouble(column -> chanceOf(count, at -> Double.doubleToLongBits(column[at])))
                .toArray();
        int[] varied = IntStream.range(0, common.length)
                .boxed()
                .sorted(Comparator.comparingDouble(column -> chances[column]))
                .limit(MOST_COLUMNS)
                .mapToInt(column -> column)
                .toArray();
        this.fields = IntStream.of(varied).map(column -> common[column]).toArray();
        for (int one = 0; one < varied.length; one++) {
            for (int other = 0; other < one; other++) {
                double[] left = cells[varied[one]];
                double[] right = cells[varied[other]];
                double seen = chanceOf(count, at -> hashOf(left[at], right[at], 0));
                pairs.add(new Pair(one, other, Math.max(seen, chances[varied[one]] * chances[varied[other]])));
            }
        }
    }

    private static double chanceOf(int rows, IntToLongFunction value) {
        long[] sorted = IntStream.range(0, rows).mapToLong(value).sorted().toArray();
        long agreeing = 0;
        for (int at = 1, run = 0; at < rows; at++) {
            run = sorted[at] == sorted[at - 1] ? run + 1 : 0;
            agreeing += run;
        }
        return rows < 2 ? 1 : 2.0 * (double) agreeing / rows / (rows - 1);
    }

    private static long hashOf(double one, double other, int pair) {
        return Fingerprints.hash(new double[] {one, other, pair}, 0, 3);
    }

    /** Its cells in those columns. */
    double[] traitsOf(BookTable.Rows row) {
        return IntStream.of(fields).mapToDouble(row::cell).toArray();
    }

    /** Finds which of some rows look like any of so many others. */
    final class Search {
        private final List<Pair> telling;
        private final long[] sought;
        private final BitSet found = new BitSet();

        Search(List<RowSample.Row> rows, long others) {
            telling = pairs.stream()
                    .filter(pair -> pair.chance * (double) others < MOST_MISTAKEN)
                    .toList();
            sought = rows.stream()
                    .flatMapToLong(row -> hashesOf(row.traits()))
                    .sorted()
                    .toArray();
        }

        private LongStream hashesOf(double[] traits) {
            return IntStream.range(0, telling.size())
                    .filter(at -> !Double.isNaN(traits[telling.get(at).one] + traits[telling.get(at).other]))
                    .mapToLong(at -> hashOf(traits[telling.get(at).one], traits[telling.get(at).other], at));
        }

        void compareWith(BookTable.Rows other) {
            hashesOf(traitsOf(other))
                    .mapToInt(hash -> Arrays.binarySearch(sought, hash))
                    .filter(place -> place >= 0)
                    .forEach(found::set);
        }

        boolean hasFound(RowSample.Row row) {
            return hashesOf(row.traits()).anyMatch(hash -> found.get(Arrays.binarySearch(sought, hash)));
        }
    }
}
