package org.larkspur.gate;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.groups.GroupList;

/**
 * Rules 3 and 5, as they bind each part of a site's rows under approvals. They clear no sum, and only keep one from its pass.
 *
 * @param threshold the fewest rows that may be told apart from the rest
 */
public record PartRules(int threshold) {
    /** What is summed over a set. */
    public enum Term {
        ONE,
        COLUMN,
        /**
         * A count or a code, in a bin. Few small bins have enough rows off their commonest count, so such rows are exceptions only
         * if they are also under a tenth of the bin.
         */
        CODE
    }

    /** One set's rows in one part. */
    public final class Count {
        private final Term term;
        private final Variety values;
        private final long[] hiding;
        private final Variety[] hidingValues;
        private long rows;

        /** Of the rows that are no misses. Null unless there are rewrites and a summed column. */
        private final Variety known;

        private long misses;

        private Count(Term term, long[] hiding, Variety[] hidingValues) {
            boolean sumsColumn = term != Term.ONE;
            this.term = term;
            this.values = sumsColumn ? new Variety(threshold) : null;
            this.known = sumsColumn && hiding.length > 0 ? new Variety(threshold) : null;
            this.hiding = hiding;
            this.hidingValues = hidingValues;
        }

        /** A count of no rows, which shares with this one the rows that hide changes. */
        public Count withoutRows() {
            return new Count(term, hiding, hidingValues);
        }

        /**
         * @param value that of the summed column, if there is one
         * @param isMiss whether the row is one of a linked range whose borrower the partner lacks. It tells of nobody, so it neither hides a
         *     change nor needs hiding
         */
        public void add(double value, boolean isMiss) {
            rows++;
            misses += isMiss ? 1 : 0;
            if (known != null && !isMiss) {
                known.add(value, 1);
            }
            if (values != null) {
                values.add(value, 1);
            }
        }

        /** Notes a row that has come into the set, or gone from it, with that rewrite or since. */
        public void addHiding(int rewrite, double value) {
            if (values != null) {
                hidingValues[rewrite].add(value, 1);
            }
            hiding[rewrite]++;
        }

        public boolean hasEnoughRows() {
            return rows >= threshold;
        }

        public boolean isThin() {
            return PartRules.this.isThin(rows) || (values != null && hasExceptions(values));
        }

        /** Whether no further row is needed to hide that rewrite. */
        public boolean isHidden(int rewrite) {
            return hiding[rewrite] >= threshold && (values == null || hidingValues[rewrite].varied());
        }

        /** Whether enough of the rows are new to hide any that each rewrite has dropped or changed. */
        public boolean hidesChanges() {
            return hiding.length == 0
                    || misses == rows
                    || (LongStream.of(hiding).allMatch(own -> own >= threshold)
                            && Arrays.stream(hidingValues)
                                    .allMatch(own -> known.constant() || !(own.constant() || hasExceptions(own))));
        }

        /** No further row can make it fail. */
        public boolean isFull() {
            return (values == null ? rows >= threshold : values.varied())
                    && (misses == 0 || (known == null ? misses < rows : known.varied()))
                    && hidesChanges();
        }

        private boolean hasExceptions(Variety some) {
            return new Rules(threshold).nearlyConstant(some)
                    && (term != Term.CODE || 10 * some.exceptions() < some.rows());
        }
    }

    /** @param rewrites how many of the sum's datasets have had rows dropped, changed or moved */
    public Count newCount(Term term, int rewrites) {
        Variety[] values = new Variety[term == Term.ONE ? 0 : rewrites];
        Arrays.setAll(values, _ -> new Variety(threshold));
        return new Count(term, new long[rewrites], values);
    }

    /** @param smallest the rows of its smallest group, if it has any */
    public Verdict list(Fragment.Groups asked, GroupList groups, OptionalLong smallest) {
        if (isThin(smallest.orElse(0))) {
            return new Verdict.Refused(Refusal.FEW_ROWS_IN_CELL);
        }
        return new Cleared(groups.toCells(asked), smallest);
    }

    /** The count of a {@link Bound} leaves only if it takes in every row, since the others may be few in some part. */
    public Verdict confirmation(Verdict count, long rowsOfDataset) {
        return count.answer() instanceof Cells cells && !Bound.isConfirmedBy(cells.values(), rowsOfDataset)
                ? new Verdict.Refused(Refusal.FEW_ROWS_IN_CELL)
                : count;
    }

    /** A table without some columns of each side. */
    public Verdict without(BitSet left, BitSet right, Verdict table) {
        if ((left.isEmpty() && right.isEmpty()) || !(table instanceof Cleared cleared)) {
            return table;
        }
        MomentTable whole = (MomentTable) cleared.partial();
        int rows = whole.cells().rows();
        int cols = whole.cells().cols();
        double[] cells = whole.cells().values().clone();
        Arrays.setAll(cells, at -> left.get(at / cols) || right.get(at % cols) ? Double.NaN : cells[at]);
        MomentTable less = AuditedTable.withheld(whole, new Matrix(rows, cols, cells));
        Optional<Matrix> sizes = whole.sizes()
                .map(all -> Matrix.row(IntStream.range(0, rows + cols)
                        .mapToDouble(at -> (at < rows ? left.get(at) : right.get(at - rows)) ? 0 : all.values()[at])
                        .toArray()));
        return new Cleared(
                new MomentTable(less.leftPivot(), less.rightPivot(), less.cells(), sizes), cleared.minRows());
    }

    public boolean isThin(long rows) {
        return new Rules(threshold).few(rows);
    }

    public boolean hasThinSide(long taken, long rows) {
        return new Rules(threshold).narrow(taken, rows);
    }

    /** The fewest rows of a part, or of its new rows. X'X of fewer than there are columns gives any cell of a row from its others. */
    public int leastPart(int columns) {
        return Math.max(threshold, 2 * columns + 10);
    }
}
