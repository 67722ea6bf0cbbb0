package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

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

    /** The numbers of the sets that a column's statistics show to be full or empty. */
    private static final int FULL = 0;

    private static final int EMPTY = 1;

    private final Parts parts;
    private final Map<ColumnSet, Integer> numbers = new HashMap<>();

    /** By their numbers, from the one after {@link #EMPTY}. */
    private final List<ColumnSet> counted = new ArrayList<>();

    /** For each part that has rows, a lower triangle. */
    private final Map<Integer, long[]> shared = new HashMap<>();

    private final long bytes;

    /** Reads the columns that have zeros or gaps, up to the division's end. */
    PairCounts(List<StoredColumn> columns, Division division, Workspace workspace) {
        Snapshot snapshot = division.snapshot();
        for (StoredColumn column : columns) {
            numbers.put(ColumnSet.nonZeroOf(column), FULL);
            numbers.put(ColumnSet.gapsOf(column), EMPTY);
            if (column.hasZerosIn(snapshot)) {
                number(ColumnSet.nonZeroOf(column));
            }
            if (column.gapsIn(snapshot) > 0) {
                number(ColumnSet.gapsOf(column));
            }
        }
        long ofAPart = Long.BYTES * cellOf(sets(), 0);
        parts = division.parts().mostHeld(snapshot) * (double) ofAPart <= MOST_BYTES_BY_PART
                ? division.parts()
                : Parts.ONE;
        long mostParts = (long) parts.mostHeld(snapshot);
        bytes = mostParts * (ofAPart + BYTES_OF_A_SET) + (long) BYTES_OF_A_SET * numbers.size();
        long words = Table.BLOCK_ROWS / Long.SIZE + Math.min(mostParts, Table.BLOCK_ROWS);
        try (var _ = workspace.hold(bytes + words * sets() * Long.BYTES);
                ColumnReader reader = new ColumnReader(workspace)) {
            for (int index = 0; (long) index * Table.BLOCK_ROWS < division.end(); index++) {
                int rows = (int) Math.min(Table.BLOCK_ROWS, division.end() - (long) index * Table.BLOCK_ROWS);
                int[] partOf = reader.values(parts.recipes(), snapshot, division.table(), index)
                        .partsAmong(parts);
                Bitmaps block = new Bitmaps(Arrays.copyOf(partOf, rows));
                int at = index;
                counted.stream()
                        .map(ColumnSet::column)
                        .distinct()
                        .forEach(column -> block.add(
                                column,
                                reader.read(column.tableIn(snapshot), List.of(column.index()), at)
                                        .get(column.index())));
                block.countPairs();
            }
        }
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
        return counts == null ? 0 : counts[(int) cellOf(Math.max(one, other), Math.min(one, other))];
    }

    private void number(ColumnSet set) {
        numbers.put(set, sets());
        counted.add(set);
    }

    private int sets() {
        return EMPTY + 1 + counted.size();
    }

    private static long cellOf(int higher, int lower) {
        return (long) higher * (higher + 1) / 2 + lower;
    }

    /** One block's sets. Its rows are put in the order of their parts, and no word has rows of two. */
    private final class Bitmaps {
        private final int[] bitOfRow;
        private final List<Integer> partOfWord = new ArrayList<>();

        /** By word, and then by set. */
        private final long[][] words;

        Bitmaps(int[] partOf) {
            Map<Integer, Integer> nextBit = new HashMap<>();
            bitOfRow = new int[partOf.length];
            for (int row = 0; row < partOf.length; row++) {
                int bit = nextBit.getOrDefault(partOf[row], 0);
                if (bit % Long.SIZE == 0) {
                    bit = partOfWord.size() * Long.SIZE;
                    partOfWord.add(partOf[row]);
                }
                bitOfRow[row] = bit;
                nextBit.put(partOf[row], bit + 1);
            }
            words = new long[partOfWord.size()][sets()];
            IntStream.of(bitOfRow).forEach(bit -> words[bit / Long.SIZE][FULL] |= 1L << bit);
        }

        void add(StoredColumn column, double[] cells) {
            long[] nonZero = new long[words.length];
            long[] gaps = new long[words.length];
            for (int row = 0; row < bitOfRow.length; row++) {
                int bit = bitOfRow[row];
                long size = Double.doubleToRawLongBits(cells[row]) & Long.MAX_VALUE;
                // Without branches, which sparse columns would mispredict.
                nonZero[bit >> 6] |= (-size >>> 63) << bit;
                gaps[bit >> 6] |= ((Double.doubleToRawLongBits(Double.POSITIVE_INFINITY) - size) >>> 63) << bit;
            }
            put(numbers.get(ColumnSet.nonZeroOf(column)), nonZero);
            put(numbers.get(ColumnSet.gapsOf(column)), gaps);
        }

        private void put(int set, long[] members) {
            for (int word = 0; set > EMPTY && word < words.length; word++) {
                words[word][set] = members[word];
            }
        }

        void countPairs() {
            for (int word = 0; word < words.length; word++) {
                long[] members = words[word];
                long[] counts = shared.computeIfAbsent(partOfWord.get(word), _ -> new long[(int) cellOf(sets(), 0)]);
                for (int higher = 0; higher < members.length; higher++) {
                    long own = members[higher];
                    int first = (int) cellOf(higher, 0);
                    int end = own == 0 ? 0 : higher + 1;
                    for (int lower = 0; lower < end; lower++) {
                        counts[first + lower] += Long.bitCount(own & members[lower]);
                    }
                }
            }
        }
    }
}
