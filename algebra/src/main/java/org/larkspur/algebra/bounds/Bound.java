package org.larkspur.algebra.bounds;

import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;

/**
 * The claim that in every row of a cohort, no cell of a value is NaN or larger than a limit. Sites are asked by an
 * ordinary aggregate, which the gate judges like any other: the number of rows that keep to it.
 */
public record Bound(RowExpr value, double limit) {
    /** The claim that each cell is zero or at least so large, as a bound on how far it is from being either. */
    public static Bound awayFromZero(RowExpr value, double smallest) {
        RowExpr share = value.map(UnaryOp.ABS)
                .zip(BinaryOp.MULTIPLY, RowExpr.constant(1 / smallest))
                .zip(BinaryOp.MIN, RowExpr.ONE);
        return new Bound(share.zip(BinaryOp.SUBTRACT, share.map(UnaryOp.FLOOR)), 0);
    }

    /** The size of a cohort with filters is not known beforehand, so its count has that as a second cell. */
    public Fragment count(Cohort cohort) {
        RowExpr within = value.map(UnaryOp.ABS).zip(BinaryOp.LESS_OR_EQUAL, RowExpr.constant(limit));
        return counting(cohort, within.fold(RowFold.MIN));
    }

    /** What any bound's {@link #count} comes to if it holds. */
    public static Fragment countOfAll(Cohort cohort) {
        return counting(cohort, RowExpr.ONE);
    }

    private static Fragment counting(Cohort cohort, RowExpr counted) {
        return new Fragment.Sums(
                cohort, cohort.filters().isEmpty() ? counted : RowExpr.concat(List.of(counted, RowExpr.ONE)));
    }

    /** Whether the answer to a {@link #count} confirms its bound. */
    public static boolean isConfirmedBy(Matrix count, long rowsOfDataset) {
        return count.get(0, 0) == (count.cols() == 1 ? (double) rowsOfDataset : count.get(0, 1));
    }

    /** The bound of which the fragment is the {@link #count}, if it is one. */
    public static Optional<Bound> countedBy(Fragment fragment) {
        if (!(fragment instanceof Fragment.Sums(Cohort cohort, RowExpr input))) {
            return Optional.empty();
        }
        RowExpr counted = input.op() instanceof RowOp.Concat ? input.input(0) : input;
        if (!counted.op().equals(new RowOp.Fold(RowFold.MIN))
                || !counting(cohort, counted).equals(fragment)) {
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
