package org.larkspur.site.store;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Some of the rows that changed in one way: an even sample, and beside it the first few of each group, so that no rare group is missed. */
final class RowSample {
    /** Of each of the two. */
    static final int MOST = 1 << 15;

    private static final int LEAST_OF_A_PART = 512;
    private static final int THRESHOLDS_OF_A_FLAG = 4;

    /**
     * @param hash of its cells
     * @param parts in each view
     * @param kinds those that it has entered, or has left with the book
     * @param flagsBefore the earlier states of a row that stayed
     * @param traits see {@link Lookalikes}
     */
    record Row(long position, long hash, int[] parts, BitSet kinds, byte[] flagsBefore, double[] traits) {}

    private record Taken(Row row, long number, boolean isOfQuota) {}

    private final long[][][] ofQuota;
    private final int[] quotas;
    private final List<Taken> taken = new ArrayList<>();
    private long seen;
    private long stride = 1;
    private int inQuota;

    RowSample(BookGroups groups, int threshold) {
        this.ofQuota = groups.newCounts();
        this.quotas = new int[ofQuota[0][0].length];
        int parts = groups.views().stream().mapToInt(BookGroups.View::parts).sum();
        int ofPart = Math.max(
                LEAST_OF_A_PART,
                MOST / parts / (1 + BookGroups.STATES * groups.outcomes().size()));
        for (int kind = 0; kind < quotas.length; kind++) {
            boolean isBinned = kind == BookGroups.ANY
                    || groups.flags().get(BookGroups.flagOf(kind)).isOutcome();
            quotas[kind] = Math.max(isBinned ? ofPart : 0, THRESHOLDS_OF_A_FLAG * threshold);
        }
    }

    void add(Row row) {
        boolean isOfQuota = inQuota < MOST && fillsQuota(row);
        if (isOfQuota) {
            inQuota++;
            count(row, ofQuota);
        }
        if (isOfQuota || seen % stride == 0) {
            taken.add(new Taken(row, seen, isOfQuota));
        }
        seen++;
        if (taken.size() - inQuota > MOST) {
            stride *= 2;
            taken.removeIf(own -> !own.isOfQuota && own.number % stride != 0);
        }
    }

    private boolean fillsQuota(Row row) {
        for (int view = 0; view < row.parts.length; view++) {
            long[] counts = ofQuota[view][row.parts[view]];
            if (row.kinds.stream().anyMatch(kind -> counts[kind] < quotas[kind])) {
                return true;
            }
        }
        return false;
    }

    static void count(Row row, long[][][] counts) {
        for (int view = 0; view < row.parts.length; view++) {
            long[] own = counts[view][row.parts[view]];
            row.kinds.stream().forEach(kind -> own[kind]++);
        }
    }

    /** In the table's order. */
    List<Row> rows() {
        return taken.stream().map(Taken::row).toList();
    }

    long seen() {
        return seen;
    }

    /** Takes out so many rows with each hash, and counts them off. */
    void cancel(Map<Long, Long> copies) {
        taken.removeIf(own -> copies.containsKey(own.row.hash) && copies.merge(own.row.hash, -1L, Long::sum) >= 0);
    }

    /** @return how many it has taken out */
    int cancel(Predicate<Row> isCopy) {
        int before = taken.size();
        taken.removeIf(own -> isCopy.test(own.row));
        return before - taken.size();
    }
}
