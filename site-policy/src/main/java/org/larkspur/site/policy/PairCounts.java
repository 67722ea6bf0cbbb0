package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.survey.PairSurvey;

/**
 * For any two {@link ColumnSet}s of some borrowers, the rows that they share in each part. No cap, fill, shift or scale changes those
 * sets, so one pass serves every job on a version. Two sets differ in |A| + |B| - 2 |A and B| rows.
 *
 * <p>Where the parts are too many to count apart, all the rows are counted together. Each question then has the answer that holds for
 * every part, or else no.
 */
final class PairCounts {
    private static final long MOST_BYTES_BY_PART = 7L << 20;
    private static final int BYTES_OF_A_SET = 128;

    /** The number of a set that its column's statistics show to be empty. */
    private static final int EMPTY = -1;

    private final Parts parts;
    private final Map<ColumnSet, Integer> numbers = new HashMap<>();
    private final Map<Integer, long[]> shared;
    private final long bytes;

    /** Takes a pass over the columns that have zeros or gaps, up to the division's end. */
    PairCounts(List<StoredColumn> columns, Division division, Passes passes) {
        Snapshot snapshot = division.snapshot();
        List<ColumnSet> counted = new ArrayList<>();
        for (StoredColumn column : columns) {
            numbers.put(ColumnSet.nonZeroOf(column), PairSurvey.ALL);
            numbers.put(ColumnSet.gapsOf(column), EMPTY);
            if (column.hasZerosIn(snapshot)) {
                counted.add(ColumnSet.nonZeroOf(column));
            }
            if (column.gapsIn(snapshot) > 0) {
                counted.add(ColumnSet.gapsOf(column));
            }
        }
        IntStream.range(0, counted.size()).forEach(at -> numbers.put(counted.get(at), 1 + at));
        long ofAPart = PairSurvey.bytesOf(counted.size());
        parts = division.parts().mostHeld(snapshot) * (double) ofAPart <= MOST_BYTES_BY_PART
                ? division.parts()
                : Parts.ONE;
        long mostParts = (long) parts.mostHeld(snapshot);
        bytes = mostParts * ofAPart + (long) BYTES_OF_A_SET * numbers.size();
        List<StoredColumn> read =
                counted.stream().map(ColumnSet::column).distinct().toList();
        boolean[] isGaps = new boolean[counted.size()];
        IntStream.range(0, isGaps.length)
                .forEach(at -> isGaps[at] = counted.get(at).isGaps());
        Cohort all = Cohort.allOf(division.table().holding().dataset());
        shared = passes.take(
                        all,
                        new PairSurvey.Plan(
                                all,
                                read.isEmpty() ? RowExpr.ONE : StoredColumn.sideBySide(read),
                                counted.stream()
                                        .mapToInt(set -> read.indexOf(set.column()))
                                        .toArray(),
                                isGaps,
                                parts.asRecipe(),
                                mostParts,
                                division.end())::consumer)
                .findings();
    }

    long bytes() {
        return bytes;
    }

    long shared(int part, ColumnSet one, ColumnSet other) {
        return shared(part, numbers.get(one), numbers.get(other));
    }

    boolean hasAll(ColumnSet... sets) {
        return Arrays.stream(sets).allMatch(numbers::containsKey);
    }

    boolean areSameIn(int part, ColumnSet one, ColumnSet other) {
        return hasAll(one, other)
                && shared(part, one, one) + shared(part, other, other) == 2 * shared(part, one, other);
    }

    /** Those of a division's parts, which has so many, that have rows and pass a test of these counts. */
    BitSet partsWhere(int count, IntPredicate test) {
        BitSet found = new BitSet();
        if (parts.equals(Parts.ONE)) {
            found.set(0, count, test.test(0));
        } else {
            shared.keySet().stream().filter(test::test).forEach(found::set);
        }
        return found;
    }

    private long shared(int part, int one, int other) {
        long[] counts = shared.get(parts.equals(Parts.ONE) ? 0 : part);
        return counts == null || one == EMPTY || other == EMPTY ? 0 : counts[PairSurvey.cellOf(one, other)];
    }
}
