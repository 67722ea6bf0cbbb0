package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.DoublePredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.store.Table;

/**
 * Shows from bitmaps of the newest batch's last rows that tests are far from other columns' groups. More rows only add to a distance,
 * so such a pair needs no {@link OverlapTally}, which costs some fifty times as much. It proves nothing of the other pairs.
 */
final class NewestRows {
    private static final int MOST_BLOCKS = 64;
    private static final int ROWS_OF_A_MEDIAN = 255;

    private final Division division;
    private final int threshold;
    private final ColumnReader reader;
    private final long first;
    /** By part, counted from the first. */
    private final Map<Integer, int[]> rowsOfParts = new HashMap<>();

    private NewestRows(Division division, int threshold, ColumnReader reader) {
        this.division = division;
        this.threshold = threshold;
        this.reader = reader;
        long ofBatch = division.batches().isEmpty() ? 0 : division.batches().getLast();
        this.first = Math.max(ofBatch, division.end() - (long) MOST_BLOCKS * Table.BLOCK_ROWS);
        double[] parts = valuesOf(division.parts().asRecipe());
        IntStream.range(0, parts.length)
                .boxed()
                .collect(Collectors.groupingBy(row -> (int) parts[row]))
                .forEach((part, rows) ->
                        rowsOfParts.put(part, rows.stream().mapToInt(row -> row).toArray()));
    }

    /**
     * For each test, those of its rivals that it has not been shown to be far from.
     *
     * @param tests each with the parts that it divides
     */
    static Map<RowExpr, List<Grouping>> leftOf(
            Map<RowExpr, BitSet> tests,
            Function<RowExpr, List<Grouping>> rivalsOf,
            Division division,
            int threshold,
            Workspace workspace) {
        long ofABitmap = (long) MOST_BLOCKS * Table.BLOCK_ROWS / Byte.SIZE
                + 64 * (long) division.parts().count();
        try (ColumnReader reader = new ColumnReader(workspace);
                var _ = workspace.hold(2 * ofABitmap * tests.size() + (4L << 20))) {
            NewestRows newest = new NewestRows(division, threshold, reader);
            Map<RowExpr, Map<Integer, long[]>> members = new HashMap<>();
            Map<RowExpr, List<Grouping>> left = new HashMap<>();
            Map<Grouping, List<RowExpr>> byRival = new LinkedHashMap<>();
            tests.forEach((test, parts) -> {
                members.put(test, newest.membersOf(test, parts));
                left.put(test, new ArrayList<>());
                rivalsOf.apply(test)
                        .forEach(rival -> byRival.computeIfAbsent(rival, _ -> new ArrayList<>())
                                .add(test));
            });
            byRival.forEach((rival, own) -> newest.notFarFrom(rival, own, members)
                    .forEach(test -> left.get(test).add(rival)));
            return left;
        }
    }

    private Map<Integer, long[]> membersOf(RowExpr test, BitSet parts) {
        double[] passes = valuesOf(test);
        return parts.stream()
                .boxed()
                .collect(Collectors.toMap(part -> part, part -> bitsOf(rowsOf(part), passes, value -> value != 0)));
    }

    private Set<RowExpr> notFarFrom(Grouping rival, List<RowExpr> tests, Map<RowExpr, Map<Integer, long[]>> members) {
        double[] values = valuesOf(rival.recipe());
        Set<RowExpr> left = new HashSet<>();
        tests.stream()
                .flatMap(test -> members.get(test).keySet().stream().map(part -> Map.entry(part, test)))
                .collect(Collectors.groupingBy(
                        Map.Entry::getKey, Collectors.mapping(Map.Entry::getValue, Collectors.toList())))
                .forEach((part, own) -> {
                    Predicate<long[]> isFar = farnessFrom(rival, rowsOf(part), values);
                    own.stream()
                            .filter(test -> !isFar.test(members.get(test).get(part)))
                            .forEach(left::add);
                });
        return left;
    }

    /**
     * A union of values misses the smaller side of each value's rows. A cut misses, on one side of the median, all the rows that pass the
     * test or all that fail it.
     */
    private Predicate<long[]> farnessFrom(Grouping rival, int[] rows, double[] values) {
        boolean isCut = rival instanceof Grouping.Bins;
        double[] distinct = IntStream.of(rows)
                .mapToDouble(row -> values[row] + 0.0)
                .distinct()
                .limit(Overlap.MOST_VALUES + 1)
                .toArray();
        boolean hasUnions = !isCut || distinct.length <= Overlap.MOST_VALUES;
        List<long[]> ofValues = DoubleStream.of(distinct)
                .filter(_ -> hasUnions)
                .mapToObj(own -> bitsOf(rows, values, value -> Double.compare(value + 0.0, own) == 0))
                .toList();
        double[] some = IntStream.of(rows)
                .mapToDouble(row -> values[row])
                .filter(value -> !Double.isNaN(value))
                .limit(ROWS_OF_A_MEDIAN)
                .sorted()
                .toArray();
        double median = some.length == 0 ? 0 : some[some.length / 2];
        double edge = some.length > 0 && median == some[some.length - 1] ? Math.nextDown(median) : median;
        long[] low = bitsOf(rows, values, value -> value <= edge);
        long[] high = bitsOf(rows, values, value -> value > edge);
        long[] gaps = bitsOf(rows, values, Double::isNaN);
        return test -> (!hasUnions
                        || ofValues.stream()
                                        .mapToLong(own -> smallerSide(test, own))
                                        .sum()
                                >= threshold)
                && (!isCut
                        || Math.min(smallerSide(test, low), smallerSide(test, high)) + smallerSide(test, gaps)
                                >= threshold);
    }

    private static long smallerSide(long[] test, long[] rows) {
        long passing = 0;
        long all = 0;
        for (int word = 0; word < rows.length; word++) {
            passing += Long.bitCount(rows[word] & test[word]);
            all += Long.bitCount(rows[word]);
        }
        return Math.min(passing, all - passing);
    }

    private static long[] bitsOf(int[] rows, double[] values, DoublePredicate test) {
        long[] words = new long[Math.ceilDiv(rows.length, Long.SIZE)];
        for (int at = 0; at < rows.length; at++) {
            words[at / Long.SIZE] |= (test.test(values[rows[at]]) ? 1L : 0L) << at;
        }
        return words;
    }

    private int[] rowsOf(int part) {
        return rowsOfParts.getOrDefault(part, new int[0]);
    }

    private double[] valuesOf(RowExpr recipe) {
        double[] values = new double[(int) (division.end() - first)];
        for (long row = first; row < division.end(); ) {
            int from = (int) (row % Table.BLOCK_ROWS);
            int count = (int) Math.min(Table.BLOCK_ROWS - from, division.end() - row);
            BlockValues block = reader.values(
                    List.of(recipe), division.snapshot(), division.table(), (int) (row / Table.BLOCK_ROWS));
            System.arraycopy(block.cellsOf(recipe), from, values, (int) (row - first), count);
            row += count;
        }
        return values;
    }
}
