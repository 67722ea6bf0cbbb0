package org.larkspur.site.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A partner's new values for the same people, such as a month's scores. Nobody comes or goes, so sums of the other columns stay as they
 * were, and a row hides the change if it has changed in every column that has changed at all.
 *
 * <p>New values also move people between bins. Another column's sums by those bins then differ by the people who have crossed an edge, so
 * only the edges that enough have crossed may be used.
 */
final class Refresh {
    /** Of all columns together. Fewer than all can only understate how many have crossed an edge. */
    private static final int MOST_MOVES = 1 << 19;

    private final BookTable before;
    private final BookTable after;
    private final int[] common;
    private final long[] changed;
    private final long[] changedGaps;

    private Refresh(BookTable before, BookTable after) {
        this.before = before;
        this.after = after;
        this.common = IntStream.range(0, after.fields().size())
                .filter(field -> before.placeOf(after.fields().get(field)) >= 0)
                .toArray();
        this.changed = new long[after.fields().size()];
        this.changedGaps = new long[changed.length];
    }

    /**
     * Empty unless the later version is a refresh of the earlier, and enough rows hide it.
     *
     * @param leastRows of those that hide it
     */
    static Optional<RowHistory> historyOf(
            BookTable before, RowHistory earlier, BookTable after, int threshold, int leastRows) throws IOException {
        Refresh refresh = new Refresh(before, after);
        boolean isOne = before.rows() == after.rows()
                && refresh.countChanges()
                && Arrays.stream(refresh.changed).anyMatch(rows -> rows > 0)
                && Arrays.stream(refresh.changedGaps).allMatch(rows -> rows == 0 || rows >= threshold);
        return isOne ? refresh.historyAfter(earlier, threshold, leastRows) : Optional.empty();
    }

    /** @return whether each row is still the same person's, and is a miss only if it was */
    private boolean countChanges() throws IOException {
        try (BookTable.Rows old = before.rowsAs(after, after.allFields());
                BookTable.Rows fresh = after.rowsAs(after, after.allFields())) {
            for (; old.hasRow() && fresh.hasRow(); old.skip(1), fresh.skip(1)) {
                if (old.key() != fresh.key()
                        || (after.isRange() && old.person() != fresh.person())
                        || hasValue(old, common) != hasValue(fresh, common)) {
                    return false;
                }
                for (int field : common) {
                    changed[field] += Double.compare(old.cell(field), fresh.cell(field)) == 0 ? 0 : 1;
                    changedGaps[field] += Double.isNaN(old.cell(field)) == Double.isNaN(fresh.cell(field)) ? 0 : 1;
                }
            }
        }
        return true;
    }

    private Optional<RowHistory> historyAfter(RowHistory earlier, int threshold, int leastRows) throws IOException {
        int[] fields = IntStream.of(common).filter(field -> changed[field] > 0).toArray();
        List<Crossings> crossings = IntStream.of(fields)
                .mapToObj(field -> new Crossings((int) Math.min(changed[field], MOST_MOVES / fields.length)))
                .toList();
        // An earlier change must stay hidden too.
        boolean hasPast = earlier.isRewritten() || earlier.batches().size() > 1;
        long stride = Math.ceilDiv(hasPast ? 1 : after.rows(), RowSample.MOST);
        List<Long> hiding = new ArrayList<>();
        boolean allHide = true;
        long rows = 0;
        try (BookTable.Rows old = before.rowsAs(after, after.allFields());
                BookTable.Rows fresh = after.rowsAs(after, after.allFields())) {
            for (; old.hasRow() && fresh.hasRow(); old.skip(1), fresh.skip(1)) {
                boolean hides = hasValue(fresh, common);
                for (int at = 0; at < fields.length; at++) {
                    crossings.get(at).add(old.cell(fields[at]), fresh.cell(fields[at]));
                    // A sum leaves out its column's gaps, so one that stays need hide nothing.
                    hides &= old.cell(fields[at]) != fresh.cell(fields[at]);
                }
                allHide &= hides || !hasValue(fresh, common);
                if (hides
                        && (!hasPast || earlier.isAmongNewest(fresh.position()))
                        && rows++ % stride == 0
                        && hiding.size() < RowSample.MOST) {
                    hiding.add(fresh.position());
                }
            }
        }
        Map<String, Crossings.Span> edges = new HashMap<>(earlier.edges());
        for (int at = 0; at < fields.length; at++) {
            edges.put(
                    after.fields().get(fields[at]).column().name(),
                    crossings.get(at).crossedBy(threshold));
        }
        boolean areEnough = allHide
                ? IntStream.of(fields).allMatch(field -> changed[field] >= leastRows)
                : hiding.size() >= leastRows;
        return Optional.of((allHide ? earlier : RowHistory.ofRewrite(hiding)).withEdges(edges))
                .filter(_ -> areEnough);
    }

    private static boolean hasValue(BookTable.Rows row, int[] fields) {
        for (int field : fields) {
            if (!Double.isNaN(row.cell(field))) {
                return true;
            }
        }
        return false;
    }
}
