package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.survey.GroupSurvey;
import org.larkspur.site.survey.PairSurvey;
import org.larkspur.site.survey.RowTest;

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
    private final Map<Integer, long[]> shared = new HashMap<>();
    private final PairSurvey.Plan plan;

    /** Takes a pass over the columns that have zeros or gaps, up to the division's end. */
    PairCounts(List<StoredColumn> columns, Division division, Passes passes) {
        Snapshot snapshot = division.snapshot();
        List<ColumnSet> counted = new ArrayList<>();
        for (StoredColumn column : columns) {
            numbers.put(ColumnSet.nonZeroOf(column), 0);
            numbers.put(ColumnSet.gapsOf(column), EMPTY);
            if (column.hasZerosIn(snapshot)) {
                counted.add(ColumnSet.nonZeroOf(column));
            }
            if (column.gapsIn(snapshot) > 0) {
                counted.add(ColumnSet.gapsOf(column));
            }
        }
        IntStream.range(0, counted.size()).forEach(at -> numbers.put(counted.get(at), 1 + at));
        List<List<RowTest>> sets = Stream.concat(
                        Stream.of(List.<RowTest>of()), counted.stream().map(set -> List.of(set.test())))
                .toList();
        long ofAPart = PairSurvey.bytesOf(sets.size(), sets.size());
        parts = division.parts().mostHeld(snapshot) * (double) ofAPart <= MOST_BYTES_BY_PART
                ? division.parts()
                : Parts.ONE;
        Cohort all = Cohort.allOf(division.table().holding().dataset());
        GroupSurvey.Strata strata = new GroupSurvey.Strata(
                parts.asRecipe(), (int) parts.mostHeld(snapshot), new long[] {0}, List.of(), division.end());
        plan = new PairSurvey.Plan(all, sets, sets.size(), strata, -1);
        passes.take(all, plan::consumer).findings().forEach((stratum, counts) -> shared.put(stratum.part(), counts));
    }

    long bytes() {
        return plan.bytes() + (long) BYTES_OF_A_SET * numbers.size();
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
        return counts == null || one == EMPTY || other == EMPTY ? 0 : counts[plan.cellOf(one, other)];
    }
}
