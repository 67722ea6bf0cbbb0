package org.larkspur.site.store;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.site.store.RowSample.Row;

/**
 * Compares two versions of a book, in the columns that both have. It finds the rows that have arrived, those that have left, and those
 * that have <i>matured</i>: one of their flags has changed. A row with any other change is in none of these, since it hides nothing in
 * the columns that stayed. Nor is a row that has been given another key.
 */
final class Turnover {
    enum Kind {
        NONE,
        /** Rows were added at the end, and no other has changed. */
        APPEND,
        /** The rows are the same, and only their flags have changed. */
        FLAGS,
        REWRITE,
        /** The versions have no row in common. */
        ALL_NEW
    }

    private interface Visitor {
        /** @param differing how many of their cells. Either row may be null */
        void visit(BookTable.Rows old, BookTable.Rows fresh, int differing);
    }

    private final BookTable before;
    private final BitSet refilled;
    private final BookTable after;
    private final BookGroups groups;
    private final LongPredicate hadMatured;
    private final int[] common;
    private final double[] cells;
    private final boolean hasOnlyFlags;
    private final boolean isPrefix;
    private final Lookalikes lookalikes;
    private final RowSample arrived;
    private final RowSample left;
    private final RowSample matured;
    private final long[][][] totals;
    private final BitSet[] touchedParts;
    private final RowHistory earlier;
    /** For each view and part, the rows that did not come with the earlier version's last change. */
    private final long[][] olderRows;

    private final int threshold;

    private final BitSet changedFlags = new BitSet();
    /** By their places in the later version, the arrivals whose keys the earlier one has too. */
    private final BitSet underOldKeys = new BitSet();

    private boolean keepsAllButFlags;
    private boolean keepsOldRows;
    private boolean hasCopies;
    private long goneRows;
    private long comeRows;

    /**
     * @param refilled the fields whose gaps have changed, since they take another fill
     * @param earlier the history of the earlier version
     * @param wasServed if not, the rows that were new in it are new still
     * @param hadMatured of the keys whose flags changed with the earlier version. To change again may be to change back
     */
    Turnover(
            BookTable before,
            BitSet refilled,
            RowHistory earlier,
            boolean wasServed,
            LongPredicate hadMatured,
            BookGroups groups,
            int threshold)
            throws IOException {
        this.before = before;
        this.refilled = refilled;
        this.after = groups.book();
        this.groups = groups;
        this.hadMatured = hadMatured;
        this.common = IntStream.range(0, after.fields().size())
                .filter(field -> before.placeOf(after.fields().get(field)) >= 0)
                .toArray();
        this.cells = new double[common.length];
        this.hasOnlyFlags =
                IntStream.of(common).allMatch(field -> groups.flags().stream().anyMatch(flag -> flag.field() == field));
        this.isPrefix = wasServed && refilled.isEmpty() && after.beginsWith(before);
        this.lookalikes = new Lookalikes(after, isPrefix || after.isRange() ? new int[0] : common);
        this.arrived = new RowSample(groups, threshold);
        this.left = new RowSample(groups, threshold);
        this.matured = new RowSample(groups, threshold);
        this.totals = groups.newCounts();
        this.touchedParts = Stream.generate(BitSet::new).limit(totals.length).toArray(BitSet[]::new);
        this.olderRows = Stream.of(totals).map(parts -> new long[parts.length]).toArray(long[][]::new);
        this.threshold = threshold;
        this.earlier = earlier;
        this.keepsOldRows = wasServed;
        this.keepsAllButFlags = wasServed;
        walk((old, fresh, differing) -> note(old, fresh, differing, wasServed));
        if (!keepsOldRows && (!keepsAllButFlags || !after.hasKeys()) && canTellRowsApart()) {
            cancelCopies();
        }
    }

    Kind kind() {
        if (common.length == 0 || (!keepsOldRows && !hasCopies && arrived.seen() == after.rows())) {
            return Kind.ALL_NEW;
        }
        if (keepsOldRows) {
            return after.rows() > before.rows() ? Kind.APPEND : Kind.NONE;
        }
        return keepsAllButFlags ? Kind.FLAGS : Kind.REWRITE;
    }

    /** Of an arrival's place. If not, and its key was served before, the row has come back from a withdrawn version. */
    boolean hasTakenAKey(long position) {
        return position < underOldKeys.length() && underOldKeys.get((int) position);
    }

    /** By their places among the book's flags. */
    BitSet changedFlags() {
        return changedFlags;
    }

    /** Whether any row of that part has come, gone or changed, now or with the earlier version's last changes. */
    boolean touches(int view, int part) {
        return touchedParts[view].get(part);
    }

    /** By their places in the later version. */
    List<Row> arrived() {
        return arrived.rows();
    }

    /**
     * By their places in the earlier version. One that had only just come is left out, since the version before that lacks it too.
     *
     * @param alone the view's parts that are judged by themselves. If all but a few of one had just come, that version has no sum of it
     */
    List<Row> left(int view, IntPredicate alone) {
        return left.rows().stream()
                .filter(row -> !earlier.isAmongNewest(row.position())
                        || (alone.test(row.parts()[view]) && olderRows[view][row.parts()[view]] < threshold))
                .toList();
    }

    List<Row> left() {
        return left(0, _ -> false);
    }

    /** By their places in the later version. */
    List<Row> matured() {
        return matured.rows();
    }

    /** The later version's rows in each view, part and kind. */
    long[][][] totals() {
        return totals;
    }

    private void walk(Visitor visitor) throws IOException {
        BitSet read = isPrefix ? groups.fields() : after.allFields();
        try (BookTable.Rows fresh = after.rowsAs(after, read);
                BookTable.Rows old = before.rowsAs(after, read)) {
            for (; isPrefix && fresh.hasRow(); fresh.skip(1)) {
                visitor.visit(fresh.position() < before.rows() ? fresh : null, fresh, 0);
            }
            while (!isPrefix && (old.hasRow() || fresh.hasRow())) {
                int order = old.compareTo(fresh);
                keepsOldRows &= order == 0 || !old.hasRow();
                visitor.visit(order > 0 ? null : old, order < 0 ? null : fresh, order == 0 ? differing(old, fresh) : 0);
                old.skip(order > 0 ? 0 : 1);
                fresh.skip(order < 0 ? 0 : 1);
            }
        }
    }

    private int differing(BookTable.Rows old, BookTable.Rows fresh) {
        if (after.isRange() && before.isRange() && old.person() != fresh.person()) {
            return common.length;
        }
        int differing = 0;
        for (int field : common) {
            double cell = fresh.cell(field);
            differing +=
                    Double.compare(old.cell(field), cell) != 0 || (Double.isNaN(cell) && refilled.get(field)) ? 1 : 0;
        }
        return differing;
    }

    private void note(BookTable.Rows old, BookTable.Rows fresh, int differing, boolean wasServed) {
        keepsOldRows &= differing == 0;
        goneRows += old != null && (fresh == null || isAnotherRow(differing)) ? 1 : 0;
        comeRows += fresh != null && (old == null || isAnotherRow(differing)) ? 1 : 0;
        int flags = differing == 0 ? 0 : noteChangedFlags(old, fresh);
        keepsAllButFlags &= old != null && fresh != null && differing == flags;
        if (old == null || fresh == null || differing > 0 || earlier.hidesChanges(old.position())) {
            Stream.of(old, fresh)
                    .filter(Objects::nonNull)
                    .forEach(row -> IntStream.range(0, totals.length)
                            .forEach(view -> touchedParts[view].set(groups.partOf(view, row))));
        }
        if (old != null && !isPrefix && !earlier.isAmongNewest(old.position())) {
            for (int view = 1; view < totals.length; view++) {
                olderRows[view][groups.partOf(view, old)]++;
            }
        }
        if (fresh == null) {
            // The version before the last lacks them too among their flag's rows.
            if (!hadMatured.test(old.key()) && old.fits()) {
                left.add(rowOf(old, null));
            }
            return;
        }
        for (int view = 0; view < totals.length; view++) {
            long[] counts = totals[view][groups.partOf(view, fresh)];
            counts[BookGroups.ANY]++;
            for (int flag = 0; flag < groups.flags().size(); flag++) {
                counts[BookGroups.kindOf(flag, groups.flags().get(flag).stateIn(fresh))]++;
            }
        }
        if (old == null
                || (differing == common.length && !hasOnlyFlags)
                || (!wasServed && earlier.hidesChanges(old.position()))) {
            arrived.add(rowOf(fresh, null));
            if (old != null) {
                underOldKeys.set(Math.toIntExact(fresh.position()));
            }
        } else if (flags > 0
                && !hadMatured.test(fresh.key())
                && !(earlier.isAmongNewest(old.position()) && mayUndoArrival(old, fresh))) {
            matured.add(rowOf(fresh, old));
        }
    }

    /** Of the row with the same key. A position is no sign of being the same loan. */
    private boolean isAnotherRow(int differing) {
        return differing == common.length || (differing > 0 && !after.hasKeys());
    }

    /** A label that becomes known undoes nothing, and the {@link CoverRule} watches over a declared outcome. */
    private boolean mayUndoArrival(BookTable.Rows old, BookTable.Rows fresh) {
        return groups.flags().stream()
                .filter(flag -> hasChanged(flag, old, fresh))
                .noneMatch(flag -> flag.isOutcome() || flag.stateIn(old) == BookGroups.UNKNOWN);
    }

    private int noteChangedFlags(BookTable.Rows old, BookTable.Rows fresh) {
        int changed = 0;
        for (int flag = 0; flag < groups.flags().size(); flag++) {
            if (hasChanged(groups.flags().get(flag), old, fresh)) {
                changedFlags.set(flag);
                changed++;
            }
        }
        return changed;
    }

    /** A value that the flag no longer has is no state of it, so such a row has only been corrected. */
    private boolean hasChanged(BookGroups.Flag flag, BookTable.Rows old, BookTable.Rows fresh) {
        return old.fits(flag.field())
                && flag.stateIn(old) != flag.stateIn(fresh)
                && Arrays.binarySearch(common, flag.field()) >= 0;
    }

    /** @param old the same row in the earlier version, if it has matured */
    private Row rowOf(BookTable.Rows row, BookTable.Rows old) {
        int[] parts = IntStream.range(0, totals.length)
                .map(view -> groups.partOf(view, row))
                .toArray();
        BitSet kinds = new BitSet();
        kinds.set(BookGroups.ANY, old == null);
        byte[] flagsBefore = new byte[old == null ? 0 : groups.flags().size()];
        for (int at = 0; at < groups.flags().size(); at++) {
            BookGroups.Flag flag = groups.flags().get(at);
            boolean enters = old == null || hasChanged(flag, old, row);
            kinds.set(BookGroups.kindOf(at, flag.stateIn(row)), enters);
            if (old != null) {
                flagsBefore[at] = (byte) flag.stateIn(enters ? old : row);
            }
        }
        return new Row(row.position(), isPrefix ? 0 : hashOf(row), parts, kinds, flagsBefore, lookalikes.traitsOf(row));
    }

    private long hashOf(BookTable.Rows row) {
        if (after.isRange() && before.isRange()) {
            // A miss that becomes a hit is a new row.
            return row.person() + (IntStream.of(common).allMatch(field -> Double.isNaN(row.cell(field))) ? 1 : 0);
        }
        Arrays.setAll(cells, at -> row.cell(common[at]));
        return Fingerprints.hash(cells, 0, cells.length);
    }

    /** Among a few codes, rows are alike by chance. But rows without keys have nothing else to be known by. */
    private boolean canTellRowsApart() {
        List<Row> all = Stream.of(arrived, left, matured)
                .flatMap(sample -> sample.rows().stream())
                .toList();
        // A row that has moved is among them twice.
        return !after.hasKeys() || 4 * all.stream().map(Row::hash).distinct().count() >= all.size();
    }

    private void cancelCopies() throws IOException {
        Map<Long, Long> gone = new HashMap<>();
        Map<Long, Long> come = new HashMap<>();
        Stream.concat(arrived().stream(), matured().stream()).forEach(row -> gone.put(row.hash(), 0L));
        left.rows().forEach(row -> come.put(row.hash(), 0L));
        Lookalikes.Search amongGone = lookalikes.new Search(arrived(), goneRows);
        Lookalikes.Search amongCome = lookalikes.new Search(left.rows(), comeRows);
        walk((old, fresh, differing) -> {
            if (old != null && (fresh == null || isAnotherRow(differing))) {
                amongGone.compareWith(old);
            }
            if (fresh != null && (old == null || isAnotherRow(differing))) {
                amongCome.compareWith(fresh);
            }
            if (old != null && (fresh == null || differing > 0)) {
                hasCopies |= gone.computeIfPresent(hashOf(old), (_, rows) -> rows + 1) != null;
            }
            if (fresh != null && (old == null || differing > 0)) {
                come.computeIfPresent(hashOf(fresh), (_, rows) -> rows + 1);
            }
        });
        int sampled = arrived().size();
        boolean haveMoved = 2 * arrived.cancel(amongGone::hasFound) > sampled;
        hasCopies |= haveMoved;
        left.cancel(amongCome::hasFound);
        // Where rows have shifted, another flag at a position is another loan's.
        matured.cancel(_ -> haveMoved && !after.hasKeys());
        arrived.cancel(gone);
        matured.cancel(gone);
        left.cancel(come);
    }
}
