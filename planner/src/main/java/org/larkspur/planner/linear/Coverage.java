package org.larkspur.planner.linear;

import java.util.BitSet;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.TableLimit;
import org.larkspur.algebra.rows.RowExpr;

/** A table, and the columns of each atom that it covers or is wanted for. */
public record Coverage(TableKey key, BitSet left, BitSet right) {
    public boolean covers(Coverage wanted) {
        return union(wanted).equals(this);
    }

    public Coverage union(Coverage other) {
        return new Coverage(key, union(left, other.left), union(right, other.right));
    }

    public Coverage square() {
        return new Coverage(key.square(), left, left);
    }

    /** Every column of both atoms: the form in which jobs share a table. */
    public Coverage whole() {
        return new Coverage(key, all(key.left()), all(key.right()));
    }

    /** The whole table if at least half of the columns are wanted, since other jobs' subsets then come free. */
    public Coverage rounded() {
        return 2 * left.cardinality() >= key.left().cols() && whole().fitsAtASite() ? whole() : this;
    }

    public boolean fitsAtASite() {
        return TableLimit.admits(left.cardinality(), right.cardinality());
    }

    public long cells() {
        long cells = (left.cardinality() + 1L) * (right.cardinality() + 1L);
        return key.left().equals(key.right()) ? cells / 2 : cells;
    }

    public Fragment.Moments fragment() {
        return new Fragment.Moments(key.cohort(), select(key.left(), left), select(key.right(), right), key.weight());
    }

    static BitSet union(BitSet some, BitSet others) {
        BitSet both = (BitSet) some.clone();
        both.or(others);
        return both;
    }

    private static BitSet all(RowExpr atom) {
        BitSet all = new BitSet();
        all.set(0, atom.cols());
        return all;
    }

    private static RowExpr select(RowExpr atom, BitSet columns) {
        return columns.cardinality() == atom.cols()
                ? atom
                : atom.select(columns.stream().toArray());
    }
}
