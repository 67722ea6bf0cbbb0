package org.larkspur.algebra.bounds;

import java.util.Optional;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;

/**
 * The claim that in every row of a dataset, no cell of a value is NaN or larger than a limit. Sites are asked by an
 * ordinary aggregate, which the gate judges like any other: the number of rows that keep to it.
 */
public record Bound(RowExpr value, double limit) {
    public Fragment count(DatasetName base) {
        RowExpr within = value.map(UnaryOp.ABS).zip(BinaryOp.LESS_OR_EQUAL, RowExpr.constant(limit));
        return new Fragment.Sums(Cohort.allOf(base), within.fold(RowFold.MIN));
    }

    /** The bound of which the fragment is the {@link #count}, if it is one. */
    public static Optional<Bound> countedBy(Fragment fragment) {
        if (!(fragment instanceof Fragment.Sums(Cohort cohort, RowExpr counted))
                || !cohort.filters().isEmpty()
                || !counted.op().equals(new RowOp.Fold(RowFold.MIN))) {
            return Optional.empty();
        }
        RowExpr within = counted.input(0);
        return within.op().equals(new RowOp.Binary(BinaryOp.LESS_OR_EQUAL))
                        && within.input(0).op().equals(new RowOp.Unary(UnaryOp.ABS))
                        && within.input(1).op() instanceof RowOp.Constant(Matrix limit)
                        && limit.cols() == 1
                ? Optional.of(new Bound(within.input(0).input(0), limit.get(0, 0)))
                : Optional.empty();
    }
}
